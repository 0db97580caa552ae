"""Stopping, resuming, extending and finishing, with faults at each."""

import signal
import time
from pathlib import Path

import pytest

from samestep.core.entries import Commit
from samestep.core.errors import Exit

from .cluster import SAMESTEP, stat

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("how", ["stop", "SIGTERM to one agent", "SIGTERM to all processes"])
def test_a_stop_saves_a_checkpoint_so_that_resuming_replays_one_step(make, fault_free, how):
    job = make(machines=2, workers=2)
    trap = job.hold("between", 5, 0)
    if how == "stop":
        job.stop()
    else:
        job.signal(signal.SIGTERM, *(job.descendants() if "all" in how else ["agent-1"]))
    job.reviewed()
    trap.release()
    if "all" in how:  # The coordinators leave after the last agent.
        job.until(lambda: not job.descendants())
        job.start(*job.coordinators)
    job.ends(Exit.STOPPED, "with a checkpoint")
    assert [job.processes[f"agent-{each}"].returncode for each in (0, 1)] == [Exit.STOPPED] * 2
    assert job.checkpoints(6)
    assert not job.passed("finished")
    assert job.start().result() == fault_free(job)
    assert len(job.passed("replayed")) == len(job.passed("replayed", 5)) == 4


@pytest.mark.parametrize("victim", ["worker", "machine", "leader"])
def test_a_stop_survives_a_fault_during_its_checkpoint(make, fault_free, victim):
    job = make(machines=2)
    trap, donor = job.hold("between", 5, 0), job.trap("donating", 6, 1)
    job.signal(signal.SIGTERM, job.agent_of(0))
    job.reviewed()
    trap.release()
    job.caught(donor)
    if victim == "worker":
        job.kill(donor.pid)
    else:
        job.restart(job.leader() if victim == "leader" else job.agent_of(1))
    donor.release()
    assert job.ends(Exit.STOPPED, "with a checkpoint").committed_steps == 6
    assert job.start().result() == fault_free(job)


def test_a_job_that_waits_for_a_machine_can_be_stopped(make, fault_free):
    job = make(machines=2, machine_timeout=2)
    trap = job.hold("between", 5, 0)
    job.kill(job.agent_of(1))
    trap.release()
    job.waits_for("1 more of 2 machines")
    job.stop()
    assert job.ends(Exit.STOPPED).committed_steps == 5
    assert job.start().result() == fault_free(job)


def test_a_replay_can_be_stopped(make, fault_free):
    job = make(machines=2)
    job.hold("computing", 8, 0)
    trap = job.trap("between", 3, 0)
    job.restart(*job.agents)
    job.caught(trap)
    job.stop()
    trap.release()
    assert job.ends(Exit.STOPPED).committed_steps == 8
    assert job.start().result() == fault_free(job)


def test_resuming_twice_in_one_epoch_on_other_machines(make, fault_free):
    job = make(program={"slots": 6})
    for machines, workers, until in (3, 1, 3), (1, 4, 6):
        job.machines, job.options = machines, {"workers": workers, "until": until}
        assert job.start().ends(Exit.STOPPED).committed_steps == until
    job.machines, job.options = 4, {"workers": 2}
    assert job.start().result() == fault_free(job)
    assert len(job.passed("committed", who=0)) == 12
    assert [len(job.passed("replayed", step)) for step in range(12)] == [0, 0, 4, 0, 0, 8] + [0] * 6


def test_samestep_run_heals_itself_and_resumes_after_its_own_death(make, fault_free):
    job = make(machines=2, workers=2)
    command = [*SAMESTEP, "run", "--dir", job.folder / "run", "--spares=1", *job.job_arguments()]
    first, second = job.trap("between", 3, 0), job.trap("committed", 7, 3)
    job.spawn("run", command)
    job.kill(int(stat(job.caught(first))[1]))
    job.caught(second)
    job.kill("run")
    job.until(lambda: not job.descendants(), "the run's processes to die with it")
    job.spawn("run", command)
    job.until(lambda: not job.alive("run"))
    assert job.processes["run"].returncode == 0
    digest, model = fault_free(job)
    assert f"finished after 12 steps, digest {digest}" in job.log("run")
    assert job.model(4) == model


def test_a_finished_job_can_be_run_again_and_extended(make, fault_free):
    job = make(machines=2)
    assert job.start().result() == job.start().result() == fault_free(job)
    assert len(job.passed("finished")) == 4
    job.program["steps"] = 20
    job.kill(job.hold("computing", 12, 1).pid)
    assert job.result() == fault_free(job)
    job.close()
    assert [each.step for each in job.ledger(Commit)] == list(range(20))


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"seed": 8}, "seed was 7"),
        ({"batch": 25}, "global_batch was"),
        ({"records": 212}, "manifest was"),
        ({"steps": 11}, "the limit in steps was 12"),
        ({"floats": 5}, "'weights'"),
    ],
)
def test_a_resume_with_other_settings_is_refused_and_harms_nothing(make, fault_free, change, words):
    job = make(machines=2)
    job.hold("computing", 5, 0)
    job.kill(*job.agents)
    job.program = change
    assert job.start().ends(Exit.USAGE, words).committed_steps == 5
    job.program = {}
    assert job.start().result() == fault_free(job)


def test_a_rank_that_dies_after_all_others_have_exited_gets_the_final_state(make, fault_free):
    job = make(machines=2, workers=2)
    trap = job.hold("finished", 12, 3)
    job.status(lambda status: [each.rank for each in status.workers if each.pid] == [3])
    job.kill(trap.pid)
    assert job.result() == fault_free(job)
    assert [len(job.passed("finished", who=rank)) for rank in range(4)] == [1, 1, 1, 2]
    assert not job.passed("replayed")


def test_a_spare_that_sleeps_through_the_finish_leaves_when_it_wakes(make, fault_free):
    job = make(machines=1, machine_timeout=2)
    trap = job.hold("between", 5, 0)
    job.start("agent-1").status(lambda status: len(status.agents) == 2)
    job.pause("agent-1")
    job.status(lambda status: len(status.agents) == 1)
    trap.release()
    job.status(lambda status: status.state == "finished")
    job.resume("agent-1")
    assert job.result() == fault_free(job)
    assert len(job.passed("finished")) == 1


def test_a_spare_that_is_first_heard_after_the_finish_does_not_run_the_job_again(make, fault_free):
    job = make(machines=1)
    trap = job.hold("between", 5, 0)
    job.start("agent-1")
    maps = Path(f"/proc/{job.processes['agent-1'].pid}/maps")
    while "/msgspec/" not in maps.read_text():  # It has begun, but has most imports before it.
        time.sleep(0.001)
    job.pause("agent-1")
    trap.release()
    job.status(lambda status: status.state == "finished")
    job.resume("agent-1")
    assert job.result() == fault_free(job)
    assert len(job.passed("finished")) == 1


def test_a_machine_that_dies_once_its_ranks_have_exited_is_not_waited_for(make, fault_free):
    job = make(machines=2, machine_timeout=2)
    trap = job.hold("finished", 12, 0)
    job.status(lambda status: not status.workers[1].pid)
    job.kill(*set(job.agents) - {job.agent_of(0)})
    job.status(lambda status: len(status.agents) == 1)
    trap.release()
    assert job.result() == fault_free(job)
