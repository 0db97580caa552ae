"""What it costs a sharded pool to get its state back, from a checkpoint or from leavers."""

from collections import Counter
from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from samestep.core.entries import StateSource
from samestep.core.messages.blocks import BlockRequest
from samestep.core.messages.shards import Declared
from samestep.core.shards.placement import holders
from samestep.protocol.member.shards import moves

from .departures import give_notice
from .roles import Arena
from .shards import LENGTHS, PIECE_BYTES, ShardDisk, with_pieces
from .test_long_step_stories import GRADIENT, Pool, SizedAgent

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def disks():
    with with_pieces(is_shared=True):
        yield


@pytest.fixture
def reads():
    """For each block that a checkpoint gives, whether it is a piece, and who reads it."""

    def note(disk, step, digest, block, *rest):
        seen.append((block.size == PIECE_BYTES, block, disk.member.context))
        get(disk, step, digest, block, *rest)

    seen, get = [], ShardDisk.get
    with patch.object(ShardDisk, "get", note):
        yield seen


def saved_pool(machines, **options):
    """It is in step 2, whose checkpoint is in the ledger."""
    job = Pool(machines, machines, every_s=1e9, **options)
    job.reach(1)
    job.ledger.leaders()[0].leader.term.checkpoint_schedule.hasten()
    job.reach(2)
    return job


def copyset(job, piece):
    places = holders(job.agents()[0].member.context.pieces.placement)[piece]
    by_machine = {agent.machine: int(agent.address[1:]) for agent in job.agents()}
    return [by_machine[job.history.view.machines[place]] for place in places]


def restarted(machines):
    job = saved_pool(machines)
    job.reach(4)
    for agent in job.take(*range(machines)):
        agent.die()
    job.world.run(60)
    job.add(*range(machines))
    job.until(lambda: job.history.view.source is StateSource.CHECKPOINT)
    return job


def test_a_resume_reads_each_piece_once(reads):
    job = restarted(6)
    job.reach(5)
    pieces = Counter(block for is_piece, block, _ in reads if is_piece)
    assert [*pieces.values()] == [1] * len(LENGTHS) and len(job.faults) == 1


def test_a_resume_reads_no_piece_before_its_machine_has_the_weights():
    def slowly(disk, step, digest, block, *rest):
        if block.size == PIECE_BYTES:
            had_weights.append(disk.member.context.transfer._state is not None)
        disk.after(1, get, disk, step, digest, block, *rest)

    get, had_weights = ShardDisk.get, []
    with patch.object(ShardDisk, "get", slowly):
        restarted(6).reach(5)
    assert had_weights and all(had_weights)


def test_a_resume_passes_pieces_on_while_it_reads_others():
    def slowly(disk, step, digest, block, *rest):
        def read():
            own = disk.member.context.moves
            waiting.append(bool(own.reading and own.asked))
            get(disk, step, digest, block, *rest)

        disk.after(5, read) if block.size == PIECE_BYTES else get(disk, step, digest, block, *rest)

    get, waiting = ShardDisk.get, []
    with patch.object(ShardDisk, "get", slowly), patch.object(moves, "AT_ONCE", 1):
        restarted(3).reach(5)
    assert waiting and waiting[0]


@pytest.mark.parametrize("change", ["join", "leave"])
def test_a_checkpoint_can_be_used_though_machines_change_after_its_step(change):
    job = Pool(5, 6, every_s=1e9)
    job.reach(3)
    job.ledger.leaders()[0].leader.term.checkpoint_schedule.hasten()
    job.until(lambda: 4 in job.history.checkpoints)
    job.add(5) if change == "join" else give_notice(job, job.take(4)[0], 150)
    job.until(lambda: job.history.view.start == 5)
    job.world.run(10)
    for agent in job.take(*(int(each.address[1:]) for each in job.agents())):
        agent.die()
    job.world.run(60)
    job.add(0, 1, 2, 3)
    job.until(lambda: job.history.view.source is StateSource.CHECKPOINT)
    assert (job.history.view.start, job.history.cursor) == (4, 5)


def test_a_resume_keeps_its_workers_through_a_loss_while_it_reads():
    def slowly(disk, step, digest, block, *rest):
        disk.after(40 * (block.size == PIECE_BYTES), get, disk, step, digest, block, *rest)

    get = ShardDisk.get
    with patch.object(ShardDisk, "get", slowly):
        job = restarted(6)
        job.until(lambda: all(x.member.context.local_workers.holds for x in job.agents()))
        job.take(int(job.history.view.machines[1].address.partition(":")[0][1:]))[0].die()
        workers = [agent.local_workers[0] for agent in job.agents()]
        job.reach(5)
    assert workers == [agent.local_workers[0] for agent in job.agents()]


def test_a_lost_piece_comes_from_the_checkpoint_of_its_step(reads):
    job = saved_pool(9)
    job.until(lambda: 2 in job.history.checkpoints)
    assert job.history.cursor == 2
    lost = [x for x in range(len(LENGTHS)) if {*copyset(job, x)} == {*copyset(job, 3)}]
    for agent in job.take(*copyset(job, 3)):
        agent.die()
    job.reach(4)
    assert all(each.source is StateSource.LIVE for each in [*job.history.recent_views][1:])
    assert len(reads) == len(lost) and len(job.faults) == 1


def test_a_lost_piece_whose_block_is_damaged_costs_only_a_replay():
    job = saved_pool(9)
    job.until(lambda: 2 in job.history.checkpoints)
    for name in [each for each in job.keeper.folder if "/blocks/" in each and ".2." in each]:
        job.keeper.harmed.add(name.partition("/blocks/")[2][:32])
        job.keeper.folder[name] = None
    for agent in job.take(*copyset(job, 3)):
        agent.die()
    job.reach(4)
    assert any(each.start < 2 for each in [*job.history.recent_views][1:])


def test_a_machine_that_goes_back_resizes_its_arena_before_it_reads(reads):
    limits = {}
    with patch.object(Arena, "resize", lambda arena, limit: limits.update({arena: limit})):
        job = saved_pool(9, memory=6 * GRADIENT)
        job.reach(4)
        before = dict(limits)
        for agent in job.take(*copyset(job, 2), *copyset(job, 0)):
            agent.die()
        job.until(lambda: any(is_piece for is_piece, *_ in reads))
    context = reads[-1][-1]
    assert context.view.source is StateSource.CHECKPOINT and context.local_workers.holds is None
    arena, budget = context.port.data.arena, context.directive.budget
    assert limits[arena] == budget.sending + budget.owning != before[arena]


class BusyAgent(SizedAgent):
    """A piece takes it `PIECE_S` to send, as if its pieces had the size that it declares."""

    PIECE_S, STATE = 2, 10**9
    _free_at = 0

    def __init__(self, job, home):
        super().__init__(job, home)
        swarm = self.member.context.swarm
        swarm.receive = partial(self._in_turn, swarm.receive)

    def from_worker(self, worker, message, *data):
        if isinstance(message, Declared):
            sizes = replace(message.footprint, state=self.STATE, thawed=self.STATE)
            message = replace(message, footprint=sizes)
        super().from_worker(worker, message, *data)

    def _in_turn(self, receive, message, payload):
        if message.label.kind != moves.TO_HOLD or isinstance(message, BlockRequest) or len(payload):
            return receive(message, payload)
        self._free_at = max(self._free_at, self.world.now) + self.PIECE_S
        return self.after(self._free_at - self.world.now, receive, message, payload)


class BusyPool(Pool):
    AGENT = BusyAgent


@pytest.mark.parametrize("into_s", [4, 12, 14, 16])
def test_a_short_notice_to_half_of_a_pool_loses_no_piece(into_s):
    job = BusyPool(6, 6, every_s=1e9)
    job.compute_s = 1.25
    job.reach(6)
    job.world.run(into_s)
    for agent in job.take(*copyset(job, 0)):
        give_notice(job, agent, 12)
    job.reach(9)
    assert not job.faults
    assert all(each.source is StateSource.LIVE for each in [*job.history.recent_views][1:])
