"""Heartbeats and votes do not grow with a step's keys, and wait for no work that does."""

import json

import pytest

from samestep.core.entries import Commit
from samestep.core.errors import Exit

from .cluster import HERE, Cluster

pytestmark = pytest.mark.slow


class Measured(Cluster):
    """Its agents note the size of what they tell the leader, and their work in each loop's turn."""

    hook = """
import sys
if sys.orig_argv[1].endswith("trapped_agent.py"):
    import asyncio, gc, json, os
    from samestep.agent.network import TcpNetwork
    from samestep.core.entries import encode
    from samestep.protocol.member.exchange import Exchange
    from samestep.protocol.member.reduction import Reduction

    close, begun = Exchange.close, []
    to_leader, contribute, turn = TcpNetwork.to_leader, Exchange.contribute, []

    def note(what, size):
        with open(os.environ["FAULT_FOLDER"] + "/measured", "a") as file:
            file.write(json.dumps([what, size]) + "\\n")

    def closed(exchange):
        note("reductions", sum(type(each) is Reduction for each in gc.get_objects()))
        begun.clear()
        close(exchange)

    def collecting(phase, info):
        if phase == "start" and info["generation"] == 2:
            note("collected within a step", len(begun))

    def sized(network, message):
        note(type(message).__name__, len(encode(message)))
        if getattr(message, "vote", None):
            note("repeated vote", 1)
        to_leader(network, message)

    def end_turn():
        note("turn", len(turn))
        turn.clear()

    def counted(exchange, *arguments):
        if os.path.exists(os.environ["FAULT_FOLDER"] + "/counting"):
            if not turn:
                asyncio.get_running_loop().call_soon(end_turn)
            turn.append(None)
        begun.append(None)
        contribute(exchange, *arguments)

    TcpNetwork.to_leader, Exchange.contribute, Exchange.close = sized, counted, closed
    gc.callbacks.append(collecting)
"""

    def __init__(self, folder, **options):
        super().__init__(folder, **options)
        self.script = HERE / "many_keys.py"
        (folder / "measured").touch()

    def most(self, *kinds):
        lines = (self.folder / "measured").read_text().split("\n")[:-1]
        return max((size for what, size in map(json.loads, lines) if what in kinds), default=0)


def test_a_retry_takes_many_turns_and_votes_stay_small(make):
    job = make(Measured, machines=2)
    trap = job.hold("returning", 0, 0)
    job.until(lambda: job.most("repeated vote"))
    view = job.status().view
    (job.folder / "counting").touch()
    job.kill(job.leader())
    job.status(lambda status: status.view > view)
    job.until(lambda: job.most("turn"))
    trap.release()
    assert job.ends(Exit.FINISHED).committed_steps == 1
    assert job.most("turn") < 500
    assert job.most("Heartbeat", "Vote") < 8000


def test_a_finished_reduction_leaves_no_work_for_the_collector_or_the_steps_end(make):
    job = make(Measured, machines=2, coordinators=1, program={"keys": 5000})
    job.start().ends(Exit.FINISHED)
    job.close()
    assert "reductions" in (job.folder / "measured").read_text()
    assert job.most("reductions") == 0
    assert job.most("collected within a step") == 0


@pytest.mark.parametrize(
    ("mistake", "words"),
    [
        ("skip", "key '1' came from rank 0, but not from every slot of rank 1"),
        ("reshape", "shape of key '1999': (1,) on rank 0, but (2,) on rank 1"),
        ("two-groups", "membership of key 'g/k': slots [0] on rank 0, but slots [1] on rank 1"),
    ],
)
def test_a_mistake_among_them_is_named_in_small_heartbeats(make, mistake, words):
    job = make(Measured, machines=2, coordinators=1, program={"mistake": mistake})
    job.start().ends(Exit.MISMATCH, words)
    assert job.most("Heartbeat", "Vote") < 8000


def test_a_step_commits_though_its_keys_names_take_68_megabytes(make):
    job = make(Measured, machines=1, program={"keys": 17_000, "long": True})
    job.start().ends(Exit.FINISHED)
    job.close()
    (commit,) = job.ledger(Commit)
    assert len(set(commit.keys)) == 17_000 and {len(key) for key in commit.keys} == {1000}
