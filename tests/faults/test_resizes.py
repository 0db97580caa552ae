"""Resizes, with faults during them."""

import re
import subprocess
import sys

import pytest

from samestep.core.entries import Commit
from samestep.core.errors import Exit

from .cluster import HERE, SAMESTEP

pytestmark = pytest.mark.slow
EXAMPLES = HERE.parents[1] / "examples"


def ask_for(job, machines):
    """Returns once the next commit is sure to carry the resize. A rank must be held."""
    job.resize(machines)
    idle = (name for number in range(99) if not job.alive(name := f"agent-{number}"))
    started = len(job.passed("starting"))
    for _ in range(added := machines - len(job.agents)):
        job.start(next(idle))
    job.status(lambda status: len(status.agents) >= machines)
    if job.script.parent == HERE:  # Or the job would go on at its old size while they start.
        job.until(lambda: len(job.passed("starting")) >= started + added, "the new workers")
    job.reviewed()


def resize_3_2_5(job):
    """211 records make nine steps, so the first resize comes in an epoch's short last step."""
    traps = [job.trap("computing", step, 0) for step in (7, 11, 15)]
    job.start()
    for trap, machines in zip(traps, (2, 5), strict=False):
        job.caught(trap)
        job.until(lambda: len(job.agents) == job.status().machines, "the leavers to exit")
        ask_for(job, machines)
        trap.release()
    job.caught(traps[-1])
    return traps[-1]


def test_resizes_consume_each_record_once_and_replay_on_fewer_machines(make):
    calm, struck = make(program={"steps": 18}), make(program={"steps": 18})
    resize_3_2_5(calm).release()
    expected = calm.result()
    assert expected.model["seen"] == [2] * 211
    calm.close()
    assert [each.slots for each in calm.ledger(Commit)] == [3] * 8 + [2] * 4 + [5] * 6

    resize_3_2_5(struck)
    struck.kill(*struck.agents)
    struck.machines = 1
    result = struck.start().result()
    assert len(struck.passed("replayed")) == 15
    assert result.model["seen"] == [2] * 211
    struck.close()
    commits = struck.ledger(Commit)
    assert [each.slots for each in commits[15:]] == [5, 1, 1]
    assert commits[15].chain == calm.ledger(Commit)[15].chain


@pytest.mark.parametrize("victim", ["worker", "machine", "leader", "every machine"])
@pytest.mark.parametrize(
    ("machines", "point", "step", "rank"),
    [
        (4, "returning", 5, 1),
        (4, "starting", 0, 3),
        (4, "restoring", 6, 3),
        (4, "donating", 6, 0),
        (2, "returning", 5, 2),
        (2, "committed", 5, 1),
    ],
)
def test_a_fault_during_a_resize(make, fault_free, machines, point, step, rank, victim):
    job = make(program={"slots": 7})
    first, last = job.hold("computing", 5, 0), job.trap("computing", 9, 0)
    trap = job.trap(point, step, rank)
    ask_for(job, machines)
    first.release()
    job.caught(trap)
    if victim == "worker":
        job.kill(trap.pid)
    elif victim == "every machine":
        job.until(lambda: point != "committed" or len(job.agents) == 2, "the leaver to exit")
        job.restart(*job.agents)
    else:
        job.restart(job.leader() if victim == "leader" else job.parent_of(trap.pid))
    trap.release()
    job.caught(last)
    job.reviewed()
    last.release()
    assert job.result() == fault_free(job)
    assert job.status().world_size == machines


@pytest.mark.parametrize("balance", [None, True])
def test_the_job_goes_on_while_a_machine_that_a_resize_adds_starts(make, balance):
    job = make(machines=2, program={"slots": 6, "steps": 10**6, "balance": balance})
    job.start().status(lambda status: status.committed_steps > 5)
    trap = job.trap("starting", 0, 2)
    job.resize(3)
    job.start("agent-2").caught(trap)
    then = job.status()
    assert (
        job.status(lambda status: status.committed_steps > then.committed_steps + 20).machines == 2
    )
    pid = trap.pid
    trap.release()
    job.until(lambda: job.passed("committed", who=2))
    assert job.passed("starting", who=2) == [pid] == job.passed("committed", who=2)[:1]


@pytest.mark.parametrize("balance", [None, True])
@pytest.mark.parametrize("script", ["program.py", "training_program.py"])
def test_a_machine_that_a_resize_adds_proves_itself_on_one_slot(make, script, balance):
    style = {"map_reduce": True} if script == "program.py" else {}
    program = {"slots": 12, "steps": 10**6, "balance": balance} | style
    job = make(machines=2, workers=1, program=program)
    job.script = HERE / script
    job.start().status(lambda status: status.committed_steps > 5)
    job.resize(3)
    job.start("agent-2").until(lambda: job.passed("committed", who=2))
    back = job.status(lambda status: not status.following).committed_steps
    job.status(lambda status: status.committed_steps > back + 3)
    assert job.passed("proving") == job.passed("starting", who=2)
    assert "in doubt" not in job.log()


def test_the_example_gives_one_model_at_any_size_and_through_resizes(make, tmp_path):
    corpus, manifest = tmp_path / "corpus", tmp_path / "corpus.json"
    subprocess.run([sys.executable, EXAMPLES / "prepare_corpus.py", corpus], check=True)
    subprocess.run([*SAMESTEP, "index", corpus, "-o", manifest], check=True)

    def start(machines, workers, **options):
        program = {"manifest": manifest, "slots": 48, "steps": 120} | options
        job = make(machines=machines, workers=workers, program=program)
        job.script = EXAMPLES / "language_model.py"
        return job.start()

    def outcome(job):
        digest = job.ends(Exit.FINISHED, "finished").digest
        job.close()
        return digest, re.findall(r"weights (\w+)", job.log())

    outcomes = [outcome(start(*size)) for size in [(1, 1), (1, 5), (4, 4), (8, 6)]]

    job = start(16, 1, no_balance=True)  # Otherwise a paused rank would not hold the job.
    for step, machines in (20, 5), (40, 23):
        job.status(lambda status, step=step: status.committed_steps >= step)
        job.until(lambda job=job: len(job.agents) == job.status().machines, "the leavers to exit")
        victim = job.pid_of(1)
        job.pause(victim)  # So the resize is still to come, and then under way, at each fault.
        ask_for(job, machines)
        job.restart(job.leader())
        job.restart(job.agent_of(2))
        job.kill(victim)
        job.status(lambda status, machines=machines: status.world_size == machines)
        job.kill(job.pid_of(machines - 1))
    outcomes.append(outcome(job))
    assert outcomes == [outcomes[0]] * 5
    assert len(outcomes[0][1]) == 1
