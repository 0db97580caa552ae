"""Workers that die, lag, freeze or keep crashing."""

import re

import pytest

from samestep import Manifest, Order
from samestep.core.errors import Exit

slow = pytest.mark.slow


@slow
def test_survivors_keep_running_and_compute_nothing_twice(make, fault_free):
    job = make(machines=2, workers=2)
    trap = job.hold("between", 5, 3)
    job.kill(trap.pid)
    assert "rank 3 was killed" in job.recovers_from("at step 5").faults[0].reason
    assert job.result() == fault_free(job)
    for rank in range(3):
        assert job.passed("computing", who=rank) == [job.passed("starting", who=rank)[0]] * 12
    assert job.passed("computing-for-another") == job.passed("starting", who=3)[1:]
    assert len(job.passed("computing", 5, 3)) == 2
    assert len(job.passed("committed")) == 4 * 12


@slow
@pytest.mark.parametrize("point", ["computing", "committed"])
def test_a_late_rank_is_named_and_then_given_more_time(make, fault_free, point):
    job = make(machines=2, workers=2, deadline=3)
    trap = job.hold(point, 5, 3)
    job.recovers_from("ranks 3 missed the deadline")
    trap.release()
    assert job.result() == fault_free(job)
    assert len(job.passed("computing", 5, 0)) == 1


@pytest.mark.parametrize("frozen", [pytest.param(False, marks=slow), True])
def test_a_rank_that_stays_late_is_replaced_and_its_stack_logged(make, fault_free, frozen):
    job = make(machines=1, workers=2, deadline=0.5)
    trap = job.hold("computing", 5, 1)
    if frozen:
        job.pause(trap.pid)
    assert job.result() == fault_free(job)
    assert job.passed("computing", 5, 1)[-1] != trap.pid
    assert re.search(r'\[rank 1\] +File ".*program.py", line \d+ in body', job.log("agent-0"))


@slow
def test_a_worker_frozen_inside_the_library_is_replaced(make, fault_free):
    """Its agent last saw it waiting, and only the next step shows that it does not move."""
    job = make(machines=2, workers=2, deadline=0.5)
    trap = job.hold("returning", 5, 0)
    job.until(lambda: job.passed("returning", 5, 3))
    frozen = job.pid_of(3)
    job.pause(frozen)
    trap.release()
    assert job.result() == fault_free(job)
    assert job.passed("finished", who=3) != [frozen]


@slow
@pytest.mark.parametrize("point", ["computing", "committed"])
def test_a_worker_that_a_signal_has_stopped_gets_a_time_out_and_no_deadline(
    make, fault_free, point
):
    job = make(machines=2, workers=2, deadline=600, machine_timeout=3)
    trap = job.hold(point, 5, 3)
    job.pause(trap.pid)
    job.recovers_from("ranks 3 were paused for 3 s")
    assert job.result() == fault_free(job)
    assert len(job.passed("computing", 5, 0)) == 1


@slow
def test_a_frozen_donor_is_replaced(make, fault_free):
    job = make(machines=2, workers=2, deadline=0.5)
    first, donor = job.hold("computing", 5, 2), job.trap("donating", 5, 3)
    job.kill(first.pid)
    job.pause(job.caught(donor))
    assert job.result() == fault_free(job)
    assert donor.pid not in job.passed("finished")


@slow
def test_a_worker_that_hangs_before_it_joins_is_replaced(make, fault_free):
    job = make(machines=2, deadline=0.5)
    trap = job.hold("starting", 0, 1)
    assert job.result() == fault_free(job)
    assert trap.pid not in job.passed("finished")


@slow
@pytest.mark.parametrize("machines", [1, 2])
def test_losing_every_worker_replays_and_commits_nothing_twice(make, fault_free, machines):
    job = make(machines=machines, workers=2)
    job.hold("computing", 5, 0)
    job.until(lambda: len(job.passed("computing", 5)) == 2 * machines)
    pids = job.passed("computing", 5)
    job.pause(*pids)
    job.kill(*pids)
    assert job.result() == fault_free(job)
    assert len(job.passed("replayed", who=0)) == 5
    assert len(job.passed("committed", who=0)) == 12


@slow
@pytest.mark.parametrize("records", [2**31 + 1, 2**32 - 1, 2**33 + 1])
def test_ids_past_32_bits_survive_a_replay(make, fault_free, records):
    job = make(machines=2, program={"records": records})
    job.hold("computing", 5, 0)
    job.restart(*job.agents)
    assert job.result() == fault_free(job)


@slow
def test_a_stateless_job_replays_only_its_last_step(make, fault_free):
    job = make(machines=2, program={"stateless": True})
    job.hold("computing", 5, 0)
    job.restart(*job.agents)
    assert job.result() == fault_free(job)
    assert len(job.passed("replayed")) == len(job.passed("replayed", 4)) == 2


@slow
@pytest.mark.parametrize(("records", "batch", "machines"), [(5, 2, 2), (3, 8, 4), (5, 5, 2)])
def test_ranks_without_records_recover_too(make, fault_free, records, batch, machines):
    program = {"records": records, "batch": batch, "map_reduce": True}
    job = make(machines=machines, program=program)
    later = job.trap("committed", 7, 0)
    job.kill(job.hold("committed", 1, machines - 1).pid)
    job.caught(later)
    job.restart(*job.agents)
    result = job.result()
    assert result == fault_free(job)
    assert result.model["seen"] == [12 // -(-records // batch)] * records


@slow
@pytest.mark.parametrize(
    ("flaw", "words"),
    [("crash", "a poisoned record"), ("glutton", "MemoryError"), ("abort", "Aborted")],
)
def test_a_step_that_keeps_crashing_stops_the_job_until_it_is_fixed(make, fault_free, flaw, words):
    job = make(machines=2, workers=2, program={"flaw": flaw})
    status = job.start().ends(Exit.FAILED, words)
    assert status.committed_steps == 5
    assert re.match(r"rank 1 .* at step 5, 3 times", status.last_halt.reason)
    assert "in misbehave" in job.log("agent-0")
    if flaw != "abort":
        ids = Order(Manifest.from_counts([211]), seed=7, global_batch=24).ids(5, 1, 4)
        assert str(ids.tolist()) in re.sub(r"(?<=[ \[]) +", "", status.last_halt.reason)
    del job.program["flaw"]
    assert job.start().result() == fault_free(job)


@slow
def test_a_rank_that_is_always_killed_suggests_too_little_memory(make, fault_free):
    """The kernel's answer to a lack of memory is SIGKILL."""
    job = make(machines=1, workers=2)
    trap = job.hold("computing", 5, 1)
    for _ in range(19):
        pid = trap.pid
        job.pause(pid)
        trap.release()
        trap.arm()
        job.kill(pid)
        job.caught(trap)
    job.kill(trap.pid)
    assert job.ends(Exit.FAILED, "too little memory").committed_steps == 5
    assert job.start().result() == fault_free(job)
