"""Every kind of victim, at every phase of a step and of a recovery.

A phase is a generator: it brings the job there, yields the rank that is in that phase, and lets
the job go on. So each fault is known to strike where it was meant to.
"""

import subprocess

import pytest

STEP, LAST = 5, 12  # program.py runs 12 steps.
RANK, NEIGHBOUR, FAR = 2, 3, 0  # Two machines of two workers.


def held_at(point, step=STEP):
    def phase(job):
        trap = job.hold(point, step, RANK)
        yield RANK
        trap.release()

    return phase


def mid_transfer(job):
    """The rank has contributed. Its agent is paused, and the other's chunks fill its sockets."""
    job.program["floats"] = 3_000_017
    far = job.hold("between", STEP, FAR)
    job.until(lambda: all(job.passed("contributed", STEP, rank) for rank in (RANK, NEIGHBOUR)))
    agent = job.agent_of(RANK)
    port = job.address_of(agent).split(":")[1]
    job.pause(agent)
    far.release()

    def unread_bytes():
        sockets = subprocess.check_output(["ss", "-Htn", f"sport = :{port}"], text=True)
        return sum(int(line.split()[1]) for line in sockets.splitlines())

    job.until(lambda: unread_bytes() > 32_000, "chunks in flight")
    yield RANK
    if job.alive(agent):
        job.resume(agent)


def voted(job):
    """The rank's machine has voted, and the step waits only for a rank on the other."""
    trap = job.hold("returning", STEP, FAR)
    job.until(lambda: all(job.passed("returning", STEP, rank) for rank in (RANK, NEIGHBOUR)))
    job.waits_for(f"ranks {FAR},")
    yield RANK
    trap.release()


def awaiting_state(point, rank):
    def phase(job):
        first, trap = job.hold("computing", STEP, RANK), job.trap(point, STEP, rank)
        job.kill(first.pid)
        job.caught(trap)
        yield rank
        trap.release()

    return phase


def supplying(job):
    """The rank's machine was asked for the state by another, which has lost it."""
    first = job.hold("returning", STEP, FAR)
    traps = {rank: job.trap("donating", STEP, rank) for rank in (RANK, NEIGHBOUR)}
    job.restart(job.parent_of(first.pid))
    job.until(lambda: any(trap.pid for trap in traps.values()), "a donor")
    yield next(rank for rank, trap in traps.items() if trap.pid)
    for trap in traps.values():
        trap.release()


def writing(step):
    def phase(job):
        job.options["checkpoint_every"] = 0 if step < LAST else 300
        # A background checkpoint is begun only when the last is done, so its step is not known.
        traps = [job.trap("writing", each, "agent-1") for each in range(step, LAST + 1)]
        job.start()
        job.until(lambda: any(trap.pid for trap in traps), "a checkpoint's draft")
        yield RANK
        for trap in traps:
            trap.release()

    return phase


def replaying(job):
    first, trap = job.hold("computing", STEP, RANK), job.trap("replayed", 2, RANK)
    job.restart(*job.agents)
    first.release()
    job.caught(trap)
    yield RANK
    trap.release()


PHASES = {
    "starting": held_at("starting", 0),
    "first restore": held_at("restoring", 0),
    "computing": held_at("computing"),
    "mid-transfer": mid_transfer,
    "between reductions": held_at("between"),
    "voted": voted,
    "committed": held_at("committed"),
    "donating": awaiting_state("donating", NEIGHBOUR),
    "restoring": awaiting_state("restoring", RANK),
    "supplying": supplying,
    "checkpointing": writing(1),
    "replaying": replaying,
    "last commit": held_at("committed", LAST - 1),
    "final checkpoint": writing(LAST),
    "finished": held_at("finished", LAST),
}
FAULTS = {
    "worker": lambda job, rank: job.kill(job.pid_of(rank)),
    "machine": lambda job, rank: job.restart(job.agent_of(rank)),
    "leader": lambda job, rank: job.restart(job.leader()),
    "every machine": lambda job, rank: job.restart(*job.agents),
    "everything": lambda job, rank: job.restart(*job.processes),
}
QUICK = {
    ("between reductions", "worker"),
    ("committed", "machine"),
    ("voted", "leader"),
}


@pytest.mark.parametrize(
    ("phase", "fault"),
    [
        pytest.param(phase, fault, marks=() if (phase, fault) in QUICK else pytest.mark.slow)
        for phase in PHASES
        for fault in FAULTS
    ],
)
def test_a_fault_changes_no_bit(make, fault_free, phase, fault):
    job = make(machines=2, workers=2)
    for rank in PHASES[phase](job):
        FAULTS[fault](job, rank)
    assert job.result() == fault_free(job)
