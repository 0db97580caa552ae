"""With `balance` the job goes on without a late machine, which follows and then takes slots again.

Every time-out here is far longer than the test, so none of them can be what moves the job on.
"""

import time

import pytest

from samestep.core.entries import Checkpoint, Commit, View
from samestep.core.errors import Exit
from samestep.postmortem.series import rows_of

from .cluster import HERE, Cluster

slow = pytest.mark.slow
STEPS, STRUCK = 60, 10
PROGRAM = {"balance": True, "slots": 12, "steps": STEPS, "slot_ms": 5}
PATIENT = {"workers": 2, "machine_timeout": 600, "deadline": 600}


class EvenCounts(Cluster):
    """A machine that seems slow keeps its slots, so each worker of a contributor has a part."""

    hook = """
import sys
if "coordinator" in sys.argv:
    from samestep.protocol.leader.steps.pace import Pace
    Pace._rebalance = lambda *_: None
"""


class Starved(Cluster):
    """The last machine seems so slow that it is best given no slot."""

    hook = """
import sys
if "coordinator" in sys.argv:
    import numpy as np
    from samestep.protocol.leader.steps import pace
    pace.Forecast.best_counts = lambda _, slots: np.array([slots, 0])
    pace.Forecast.step_s = lambda _, counts: float(counts[-1])
    def learn(self, *_, **__):
        self._rebalance(np.array(self.counts or (6, 6)), pace._Usual(1, 1, 0, 1), ())
    pace.Pace.learn = learn
"""


class Crowded(Cluster):
    """Each machine has one core, so workers sit out a step that would end no sooner with them."""

    hook = """
import sys
if "agent" in sys.argv:
    from samestep.system import cores
    cores.CORES = cores.CORES[:1]
"""


def balancing(make, kind=Cluster, *, program=None, **options):
    return make(kind, program=PROGRAM | (program or {}), **PATIENT | options)


def goes_on_to(job, step):
    """Waits until some rank has the pass of that step behind it."""
    job.until(lambda: job.passed("committed", step), f"step {step}")


def ran_each_pass_once(job, rank):
    (pid,) = job.passed("starting", who=rank)
    return job.passed("committed", who=rank) == [pid] * STEPS


def ends_as_without_faults(job, fault_free):
    result = job.result()
    job.program["slot_ms"] = 0
    return result == fault_free(job)


def restarted(job):
    return {rank for rank in range(6) if len(job.passed("starting", who=rank)) > 1}


@pytest.mark.parametrize(
    "point",
    ["computing", *(pytest.param(x, marks=slow) for x in ("between", "returning", "committed"))],
)
def test_a_hung_worker_is_covered_and_catches_up(make, fault_free, point):
    job = balancing(make)
    trap = job.hold(point, STRUCK, 3)
    goes_on_to(job, STRUCK + 10)
    assert job.status().following == [job.address_of(job.agent_of(3))]
    trap.release()
    assert ends_as_without_faults(job, fault_free)
    assert all(ran_each_pass_once(job, rank) for rank in range(6))


@slow
def test_the_others_add_a_late_machines_slots_to_what_they_have_computed(make, fault_free):
    job = balancing(make, program={"slot_ms": 30, "steps": 25})
    trap = job.hold("computing", STRUCK, 3)
    goes_on_to(job, STRUCK + 3)
    assert [len(job.passed("computing", STRUCK, rank)) for rank in (0, 1, 4, 5)] == [1] * 4
    trap.release()
    assert ends_as_without_faults(job, fault_free)


@slow
@pytest.mark.parametrize(
    "habit", [{"evaluate": "named"}, {"evaluate": "alone"}, {"name_at": 25}, {"break_at": 25}]
)
def test_a_follower_does_in_its_passes_what_the_others_did(make, habit):
    job = balancing(make, program=habit)
    trap = job.hold("computing", STRUCK, 0)
    goes_on_to(job, 25)
    if "evaluate" not in habit:
        assert job.status(lambda status: not status.following).committed_steps == 26
    trap.release()
    status, model = job.ends(Exit.FINISHED), job.model(6)
    calm = balancing(make, machines=1, coordinators=1, program=habit | {"slot_ms": 0}).start()
    assert (status.digest, model) == (calm.ends(Exit.FINISHED).digest, calm.model(2))
    assert status.named == ({"best": 26} if "name_at" in habit else {})
    assert not restarted(job)


@slow
def test_a_body_that_fails_without_a_part_makes_the_job_wait_instead(make, fault_free):
    job = balancing(make, EvenCounts, program={"needs_parts": True})
    trap = job.hold("committed", STRUCK, 3)
    later = [job.trap("committed", STEPS - 10, rank) for rank in (0, 1, 4, 5)]
    goes_on_to(job, STRUCK + 3)
    trap.release()
    job.logs("from now on the job waits")
    for each in later:
        each.release()
    assert ends_as_without_faults(job, fault_free)


@slow
@pytest.mark.parametrize(
    ("kind", "machines", "workers"), [(Starved, 2, 2), (Crowded, 1, 5), (Crowded, 2, 4)]
)
def test_a_body_that_fails_without_a_part_gets_one(make, fault_free, kind, machines, workers):
    job = balancing(make, kind, program={"needs_parts": True}, machines=machines, workers=workers)
    assert ends_as_without_faults(job.start(), fault_free)
    assert len(job.passed("starting")) > machines * workers


@slow
@pytest.mark.parametrize("back_by", [STRUCK + 5, STEPS - 1])
def test_a_followers_metrics_are_recorded_when_it_is_back(make, back_by):
    job = balancing(make)
    trap = job.hold("committed", STRUCK, 0)
    goes_on_to(job, back_by)
    trap.release()
    job.result()
    job.close()
    rows = rows_of(job.ledger(Commit | Checkpoint))
    assert [rows[step]["rank"] for step in range(STEPS)] == [0] * STEPS  # The largest is rank 0's.


@slow
def test_a_stop_waits_for_a_follower_and_the_job_resumes(make, fault_free):
    job = balancing(make, until=30)
    trap = job.hold("committed", STRUCK, 0)
    goes_on_to(job, 28)
    trap.release()
    job.ends(Exit.STOPPED, "step 30")
    assert len(job.passed("committed", who=0)) == 30
    job.options["until"] = None
    assert ends_as_without_faults(job.start(), fault_free)


@slow
def test_a_follower_takes_slots_again_with_no_new_view(make):
    job = balancing(make, program={"steps": 100_000})
    trap = job.hold("computing", STRUCK, 3)
    view = job.status(lambda status: status.following).view
    trap.release()
    assert job.status(lambda status: not status.following).view == view


@slow
@pytest.mark.parametrize("program", [{}, {"map_reduce": True}, {"floats": 700_001}])
def test_a_paused_machine_is_covered_and_catches_up(make, fault_free, program):
    job = balancing(make, program=program)
    trap = job.hold("committed", STRUCK, 0)
    job.pause(agent := job.parent_of(trap.pid))
    trap.release()
    goes_on_to(job, STRUCK + 10)
    job.resume(agent)
    assert ends_as_without_faults(job, fault_free)
    assert all(ran_each_pass_once(job, rank) for rank in range(6))


@slow
@pytest.mark.parametrize("machines", [1, 3])
@pytest.mark.parametrize("point", ["computing", "between", "committed"])
def test_the_job_does_not_wait_for_a_killed_workers_successor(make, fault_free, point, machines):
    job = balancing(make, machines=machines)
    trap = job.hold(point, STRUCK, 1)
    start = job.trap("starting", 0, 1)
    job.kill(trap.pid)
    job.caught(start)
    goes_on_to(job, STEPS - 10)
    start.release()
    assert ends_as_without_faults(job, fault_free)
    assert restarted(job) == {1}
    assert "They run no pass until they have the state" in job.log()


@slow
@pytest.mark.parametrize("phase", ["starting", "restoring"])
def test_a_restarted_machine_starts_in_the_background(make, fault_free, phase):
    job = balancing(make, program={"steps": 200})
    trap = job.hold("between", STRUCK, 2)
    agent = job.parent_of(trap.pid)
    held = [job.trap(phase, step, 2) for step in range(200 if phase == "restoring" else 1)]
    job.restart(agent)
    job.until(lambda: any(each.pid for each in held))
    goes_on_to(job, job.status().committed_steps + 10)
    for each in held:
        each.release()
    assert ends_as_without_faults(job, fault_free)
    assert restarted(job) == {2, 3}


@slow
@pytest.mark.parametrize(
    "victim", ["follower", "its other worker", "stand-in", "machine", "leader"]
)
def test_a_second_fault_while_a_machine_follows(make, fault_free, victim):
    job = balancing(make, program={"steps": 150})
    first, second = job.hold("computing", STRUCK, 2), job.trap("between", STRUCK + 5, 2)
    goes_on_to(job, STRUCK + 10)
    first.release()
    job.caught(second)  # It is in the middle of catching up.
    if victim in ("machine", "leader"):
        job.restart(job.leader() if victim == "leader" else job.agent_of(0))
    else:
        job.kill(job.pid_of({"follower": 2, "its other worker": 3, "stand-in": 0}[victim]))
    second.release()
    assert ends_as_without_faults(job, fault_free)
    assert not job.passed("replayed", STRUCK)


@slow
@pytest.mark.parametrize("victim", ["worker", "machine"])
def test_a_donor_dies_while_it_copies_the_state_for_a_newcomer(make, fault_free, victim):
    job = balancing(make, program={"steps": 200})
    trap = job.hold("between", STRUCK, 2)
    held = [job.trap("donating", step, rank) for step in range(1, 200) for rank in (0, 1, 4, 5)]
    job.restart(job.parent_of(trap.pid))
    donor = job.until(lambda: next((each.pid for each in held if each.pid), None))
    job.kill(donor) if victim == "worker" else job.restart(job.parent_of(donor))
    for each in held:
        each.release()
    assert ends_as_without_faults(job, fault_free)


def kill_and_hold_the_successor(job, rank, point):
    trap = job.hold("committed", STRUCK, rank)
    held = job.trap(point, 0, rank)
    job.kill(trap.pid)
    job.caught(held)
    return held


@slow
@pytest.mark.parametrize("machines", [1, 3])
@pytest.mark.parametrize("victim", ["nobody", "newcomer", "leader"])
def test_a_newcomer_proves_itself_while_the_job_goes_on(make, fault_free, victim, machines):
    job = balancing(make, machines=machines, program={"map_reduce": True, "steps": 200})
    trap = kill_and_hold_the_successor(job, 1, "proving")
    goes_on_to(job, job.status().committed_steps + 10)
    if victim != "nobody":
        job.kill(trap.pid) if victim == "newcomer" else job.restart(job.leader())
    trap.release()
    assert ends_as_without_faults(job, fault_free)
    newcomers = job.passed("starting", who=1)[1:]
    if machines == 1:  # Rank 0 was left alone, so one more worker has replayed all its passes.
        assert job.passed("committed", who=1).count(newcomers.pop()) == 200 - STRUCK
    assert job.passed("proving") == newcomers
    assert restarted(job) == {1}


@slow
@pytest.mark.parametrize("habit", [{"evaluate": "named"}, {"name_at": 120}, {"break_at": 120}])
def test_a_worker_that_follows_alone_does_in_its_passes_what_the_others_did(make, habit):
    program = habit | {"map_reduce": True, "steps": 130}
    job = balancing(make, machines=1, program=program)
    trap = kill_and_hold_the_successor(job, 1, "proving")
    goes_on_to(job, 120)
    time.sleep(2)  # The others are idle for long enough that the leader asks why.
    assert not job.status().named
    trap.release()
    status, model = job.ends(Exit.FINISHED), job.model(2)
    calm = balancing(make, machines=1, coordinators=1, program=program | {"slot_ms": 0}).start()
    assert (status.digest, model) == (calm.ends(Exit.FINISHED).digest, calm.model(2))
    assert status.named == ({"best": 121} if "name_at" in habit else {})
    assert len(job.passed("starting")) == 4  # The last replays what rank 0 ran alone.
    assert restarted(job) == {1}


@slow
def test_a_body_that_fails_without_a_part_cannot_follow_alone(make, fault_free):
    job = balancing(make, machines=1, program={"needs_parts": True, "steps": 200})
    job.kill(job.hold("committed", STRUCK, 1).pid)
    assert ends_as_without_faults(job, fault_free)
    assert "from now on the job waits" in job.log()


@slow
@pytest.mark.parametrize("machines", [1, 3])
def test_a_newcomer_that_computes_other_bits_stops_the_job(make, fault_free, machines):
    job = balancing(make, machines=machines, program={"map_reduce": True, "steps": 200})
    trap = job.hold("committed", STRUCK, 1)
    (unlike := job.folder / "unlike-1").touch()
    job.kill(trap.pid)
    job.ends(Exit.NOT_REPRODUCIBLE)
    assert "a restored worker is in doubt" in job.log()
    unlike.unlink()
    assert ends_as_without_faults(job.start(), fault_free)


@slow
def test_a_follower_whose_state_has_drifted_never_contributes(make):
    job = balancing(make, workers=1, program={"flaw": "drift", "flaw_step": STRUCK})
    trap = job.hold("computing", STRUCK, 1)
    goes_on_to(job, STRUCK + 10)
    trap.release()
    job.ends(Exit.NOT_REPRODUCIBLE, "the state's key 'weights' differs")


@slow
def test_no_checkpoint_passes_a_rank_that_is_behind(make, fault_free):
    job = balancing(make, keep_every=30)
    trap = job.hold("committed", STRUCK, 3)
    goes_on_to(job, 29)
    job.status(lambda status: not status.following)
    assert not job.checkpoints(30)
    trap.release()
    assert ends_as_without_faults(job, fault_free)
    assert not restarted(job)
    job.close()
    assert 30 in [each.step for each in job.ledger(Checkpoint)]


@slow
@pytest.mark.parametrize(("point", "restarts"), [("committed", set()), ("computing", {2, 3})])
def test_past_the_limit_a_long_pass_is_awaited_and_a_hung_body_is_not(
    make, fault_free, point, restarts
):
    job = balancing(
        make, machine_timeout=30, program={"floats": 8_000_000, "steps": 45, "slots": 3}
    )
    trap = job.hold(point, 5, 3)
    if restarts:
        goes_on_to(job, 42)
    else:
        goes_on_to(job, 15)
        assert job.waits_for("ranks 3").committed_steps < 42
    trap.release()
    assert ends_as_without_faults(job, fault_free)
    assert restarted(job) == restarts


@slow
def test_a_time_out_gives_a_dead_followers_place_to_a_spare(make, fault_free):
    job = balancing(make, machine_timeout=2, program={"steps": 250})
    trap = job.hold("between", STRUCK, 2)
    job.start("agent-3").status(lambda status: len(status.agents) == 4)
    job.kill(job.parent_of(trap.pid))
    assert ends_as_without_faults(job, fault_free)
    job.close()
    assert any("went silent" in view.reason and view.behind for view in job.ledger(View))


@pytest.fixture
def trained(tmp_path, cached):
    @cached
    def run():
        job = Cluster(tmp_path / "trained", machines=1, coordinators=1, program=PROGRAM)
        job.script = HERE / "training_program.py"
        try:
            return job.start().result()
        finally:
            job.close()

    return run()


@slow
@pytest.mark.parametrize("fault", ["hang", "kill", "kill while it follows"])
@pytest.mark.parametrize("point", ["computing", "updating", "committed"])
def test_under_train(make, trained, point, fault):
    job = balancing(make)
    job.script = HERE / "training_program.py"
    trap = job.hold(point, STRUCK, 3)
    if fault != "kill":
        goes_on_to(job, STRUCK + 10)
    if fault != "hang":
        job.kill(trap.pid)
    trap.release()
    assert job.result() == trained
    assert restarted(job) <= ({2, 3} if fault != "hang" else set())


@slow
@pytest.mark.parametrize(
    ("point", "victim"),
    [
        *(("donating", each) for each in ("worker", "machine")),
        *(("restoring", "worker"), ("proving", "worker"), ("proving", "machine")),
        *(("computing", each) for each in ("worker", "machine")),
    ],
)
def test_under_train_a_donor_a_newcomer_or_a_stand_in_dies(make, trained, point, victim):
    job = balancing(make, program={"slot_ms": 50})
    job.script = HERE / "training_program.py"
    later = [job.trap("committed", STRUCK + 5, rank) for rank in (0, 1, 4, 5)]
    trap = job.hold("computing", STRUCK, 2)
    ranks = {"donating": (0, 1, 4, 5), "computing": (0,)}.get(point, (2,))
    held = [job.trap(point, STRUCK + 2 if point == "computing" else 0, rank) for rank in ranks]
    job.restart(job.parent_of(trap.pid))
    # Or the others might finish while the new machine is still loading torch.
    job.until(lambda: any(x.pid for x in held) or len(job.passed("starting")) >= 8)
    for each in later:
        each.release()
    pid = job.until(lambda: next((each.pid for each in held if each.pid), None))
    job.kill(pid) if victim == "worker" else job.restart(job.parent_of(pid))
    for each in held:
        each.release()
    assert job.result() == trained


@slow
@pytest.mark.parametrize("point", ["starting", "restoring"])
def test_under_train_one_machine_goes_on_while_a_worker_starts(make, trained, point):
    job = balancing(make, machines=1, workers=3, program={"slot_ms": 30})
    job.script = HERE / "training_program.py"
    trap = job.hold("computing", STRUCK, 0)
    start = job.trap(point, 0, 0)
    job.kill(trap.pid)
    job.caught(start)
    goes_on_to(job, max(job.status().committed_steps + 3, STRUCK + 10))
    start.release()
    assert job.result() == trained
    assert restarted(job) == {0}


class ShortOfDescriptors(Cluster):
    """The manual's formulas give each process about a hundred."""

    hook = "import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))"


@slow
def test_the_results_that_wait_for_a_paused_machine_take_no_descriptors(make, fault_free):
    job = make(ShortOfDescriptors, program=PROGRAM | {"steps": 180, "slot_ms": 0}, **PATIENT)
    trap = job.hold("committed", STRUCK, 0)
    job.pause(agent := job.parent_of(trap.pid))
    trap.release()
    job.until(lambda: job.passed("committed", 170) or len(job.agents) < 3)
    job.resume(agent)
    assert job.result() == fault_free(job)


@slow
def test_nor_do_those_that_wait_for_a_worker_that_follows_alone(make):
    program = PROGRAM | {"steps": 100_000, "slot_ms": 0}
    job = make(ShortOfDescriptors, machines=1, program=program, **PATIENT)
    trap, proving = job.hold("committed", STRUCK, 1), job.trap("proving", 0, 1)
    job.kill(trap.pid)
    successor = job.caught(proving)
    goal = job.status().committed_steps + 150
    goes_on_to(job, goal)
    proving.release()
    job.until(lambda: job.passed("committed", goal, 1) == [successor])
