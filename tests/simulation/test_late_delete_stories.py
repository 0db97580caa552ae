"""An order to delete may be carried out at any later time, as by an agent that was paused."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samestep.core.entries import Policy
from samestep.core.errors import DataError, Exit
from samestep.protocol.leader.checkpoints.checkpoint_schedule import CheckpointSchedule
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.traffic import files_in

from .job import Job
from .planted import plant
from .shards import ShardedJob, with_pieces
from .stores import FOLDER, STORE, in_blocks, opened
from .world import World


def delete_late_what_a_replay_has_written_again(kind):
    policy, orders, deleted = Policy(2, checkpoint_every_s=0.001), [], set()

    def note(store, files, **options):
        orders.append((files, options))
        before = names()
        discard(store, files, **options)
        deleted.update(before - names())

    def names():
        return {x.text for each in (FOLDER, FOLDER / "blocks") for x in files_in(each)}

    discard, disks = Checkpoints.discard, with_pieces if kind is ShardedJob else in_blocks
    with disks(is_shared=True), patch.object(Checkpoints, "discard", note):
        sizes = {"workers": [1, 1], "steps": 30, "slots": 2, "compute_s": 0.2}
        job = kind(World(0), coordinators=1, policy=policy, **sizes)
        assert job.world.run(120, job.ended)
        file = min(each for files, _ in orders for each in files if each[1])
        job.policy, job.referee.ending = replace(policy, until=file[0]), None
        job.referee.excused.add(Exit.STOPPED)
        for agent in job.agents():
            agent.die()
        late, listed = list(orders), set(deleted)
        job.start_agents()
        history = job.referee.history
        assert job.world.run(120, lambda: history.last_halt.code is Exit.STOPPED)
        (again,) = history.retention.kept[file[0]].files
        # One agent was paused after it had chosen its files, and one before.
        with opened({name: x for name, x in job.keeper.folder.items() if name not in listed}):
            for files, options in late:
                assert not discard(STORE, files, **options)
            STORE.open(*again).visit()


@pytest.mark.parametrize("kind", [Job, ShardedJob])
def test_a_late_order_spares_what_a_replay_has_written_again(kind):
    delete_late_what_a_replay_has_written_again(kind)
    bug = plant(CheckpointSchedule.begin, "step < history.cursor", "False")
    with bug, pytest.raises(DataError):
        delete_late_what_a_replay_has_written_again(kind)
