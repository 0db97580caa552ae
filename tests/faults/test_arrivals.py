"""An agent that is started by hand, and turns up late or wiped, changes nothing."""

import pytest

from samestep.core.errors import Exit

from .cluster import Cluster

pytestmark = pytest.mark.slow
# Holds the agent before it has called anyone, until the test releases it.
HELD_AT_BIRTH = """
import os, sys, time
if any(each.endswith("agent-9") for each in sys.orig_argv):
    sys.path.insert(0, os.path.dirname(sys.orig_argv[1]))
    import samestep.cli, traps
    traps.passing("born", 0, "late")
"""


def test_a_spare_that_only_a_later_leader_hears_does_not_resume_a_stopped_job(make):
    class HeldAtBirth(Cluster):
        hook = HELD_AT_BIRTH

    job = make(HeldAtBirth, machines=1)
    running, born = job.hold("computing", 5, 0), job.trap("born", 0, "late")
    job.start("agent-9").caught(born)
    job.stop()
    running.release()
    before = job.status(lambda status: status.state == "stopped")
    job.kill(job.leader())
    job.status()
    born.release()
    job.until(lambda: not job.agents, "the agents to exit")
    assert job.processes["agent-9"].returncode == Exit.STOPPED
    assert (job.status().state, job.status().view) == ("stopped", before.view)


def test_an_empty_folder_of_another_size_waits_for_the_member(make, fault_free):
    job = make(machines=1, workers=2, machine_timeout=2)
    trap = job.hold("computing", 5, 0)
    job.kill("agent-0")
    trap.release()
    job.status(lambda status: not status.agents)
    job.options["workers"] = 3
    job.start("agent-1")
    job.waits_for("with --workers 2 so that no bit changes (--min-machines 1 allows other sizes)")
    job.options["workers"] = 2
    job.start("agent-0")
    assert job.result() == fault_free(job)


# A coordinator's date is ahead once the file exists.
WRONG_CLOCK = """
if "coordinator" in sys.orig_argv and os.path.exists("wrong-clock"):
    date = time.time
    time.time = lambda: date() + int(open("wrong-clock").read())
"""


class HeldWithAWrongClock(Cluster):
    hook = HELD_AT_BIRTH + WRONG_CLOCK


def start_unheard(job):
    born = job.trap("born", 0, "late")
    job.start("agent-9").caught(born)
    return born


def stop_before_a_spare_is_heard(job):
    running, born = job.hold("computing", 5, 0), start_unheard(job)
    job.stop()
    running.release()
    before = job.status(lambda status: status.state == "stopped")
    job.until(lambda: job.agents == ["agent-9"], "the member to exit")
    return born, before


@pytest.mark.parametrize("clock_s", [-1000, 1000])
def test_a_late_spare_does_not_resume_once_coordinators_restart_with_a_wrong_clock(
    make, fault_free, clock_s
):
    job = make(HeldWithAWrongClock, machines=1, coordinators=1)
    born, before = stop_before_a_spare_is_heard(job)
    (job.folder / "wrong-clock").write_text(str(clock_s))
    job.restart("coordinator-0")
    born.release()
    job.until(lambda: not job.agents, "the spare to exit")
    assert job.processes["agent-9"].returncode == Exit.STOPPED
    assert job.ends(Exit.STOPPED).view == before.view
    job.open_run()
    job.kill("coordinator-0")
    born = job.trap("born", 0, "late")  # This one is meant, though it is older than its leader.
    job.start("agent-9").caught(born)
    job.start("coordinator-0").status()
    born.release()
    assert job.result() == fault_free(job)


def test_a_stop_reaches_a_resume_whose_agent_has_yet_to_call(make, fault_free):
    job = make(HeldWithAWrongClock, machines=1)
    running = job.hold("computing", 5, 0)
    job.stop()
    running.release()
    before, born = job.ends(Exit.STOPPED), start_unheard(job)
    assert job._target.stop(120).state == "stopped"
    born.release()
    job.until(lambda: not job.agents, "the agent to exit")
    assert job.processes["agent-9"].returncode == Exit.STOPPED
    assert job.ends(Exit.STOPPED).view == before.view
    assert job.start().result() == fault_free(job)


def test_such_a_stop_outlives_a_restart_of_the_coordinators(make):
    job = make(HeldWithAWrongClock, machines=1, coordinators=1)
    running = job.hold("computing", 5, 0)
    job.stop()
    running.release()
    job.ends(Exit.STOPPED)
    born = start_unheard(job)
    job._target.stop(120)
    job.restart("coordinator-0")
    born.release()
    job.until(lambda: not job.agents, "the agent to exit")
    assert job.processes["agent-9"].returncode == Exit.STOPPED
