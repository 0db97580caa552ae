"""Machines that die, fall silent and come back."""

import re
import shutil
import subprocess

import pytest

from samestep.core.entries import Commit

from .cluster import Cluster

slow = pytest.mark.slow


def fall_silent(job, how, rank):
    agent = job.agent_of(rank)
    {"killed": job.kill, "paused": job.pause}[how](agent)
    return agent


@pytest.mark.parametrize("how", [pytest.param("killed", marks=slow), "paused"])
def test_a_spare_takes_a_silent_machines_ranks(make, fault_free, how):
    job = make(machines=2, machine_timeout=2)
    trap, later = job.hold("between", 5, 0), job.trap("computing", 8, 0)
    job.start("agent-2").status(lambda status: len(status.agents) == 3)
    silent = fall_silent(job, how, 1)
    trap.release()
    job.caught(later)
    assert job.agent_of(1) != silent
    if how == "paused":  # It wakes with step 5's frames unsent and unread.
        job.resume(silent)
        job.status(lambda status: [each.spare for each in status.agents].count(True) == 1)
    later.release()
    assert job.result() == fault_free(job)


@slow
@pytest.mark.parametrize("how", ["killed", "paused"])
def test_with_no_spare_the_job_waits_and_says_so(make, fault_free, how):
    job = make(machine_timeout=2)
    trap = job.hold("between", 5, 0)
    silent = fall_silent(job, how, 1)
    trap.release()
    assert job.waits_for("1 more of 3 machines").committed_steps == 5
    job.resume(silent) if how == "paused" else job.start("agent-7")
    assert job.result() == fault_free(job)
    assert not job.passed("replayed")


@slow
@pytest.mark.parametrize("other", ["a spare", "the same machine"])
def test_a_machine_of_another_size_does_not_change_the_bits(make, fault_free, other):
    job = make(machines=2, workers=2, machine_timeout=2)
    trap = job.hold("between", 5, 0)
    lost = fall_silent(job, "killed", 2)
    job.options["workers"] = 1
    job.start("agent-7" if other == "a spare" else lost)
    trap.release()
    assert job.waits_for("1 more of 2 machines, with --workers 2").committed_steps == 5
    job.options["workers"] = 2
    assert job.start("agent-8").result() == fault_free(job)


@slow
@pytest.mark.parametrize("slots", [None, 7])
def test_the_job_shrinks_to_its_minimum_and_grows_back(make, fault_free, slots):
    job = make(min_machines=2, machine_timeout=2, program={"slots": slots, "steps": 18})
    trap, later = job.hold("between", 5, 0), job.trap("computing", 9, 0)
    job.status(lambda status: status.world_size == 3)
    fall_silent(job, "killed", 2)
    trap.release()
    job.caught(later)
    assert job.status().world_size == 2
    job.start("agent-7").status(lambda status: len(status.agents) == 3)
    job.reviewed()
    later.release()
    result = job.result()
    assert job.status().world_size == 3
    assert result.model["seen"] == [2] * 211
    if slots:
        assert result == fault_free(job)
    else:  # The step that lost a machine keeps its slots.
        job.close()
        assert [each.slots for each in job.ledger(Commit)] == [3] * 6 + [2] * 4 + [3] * 8


@slow
def test_below_its_minimum_the_job_waits(make, fault_free):
    job = make(min_machines=2, machine_timeout=2, program={"slots": 3})
    trap = job.hold("between", 5, 0)
    job.status(lambda status: len(status.agents) == 3)
    job.kill(*set(job.agents) - {job.agent_of(0)})
    trap.release()
    # If the leader hears of one kill before the other, it first makes a view of two.
    lacks_two = re.compile("2 more of 3 machines|1 more of 2 machines").search
    assert job.status(lambda status: lacks_two(status.waiting_for)).committed_steps == 5
    assert job.start("agent-7").result() == fault_free(job)


@slow
def test_a_machine_and_its_disk_are_lost_just_after_a_commit(make, fault_free):
    job = make(checkpoint_every=0)
    job.hold("committed", 5, 0)
    agent = job.agent_of(0)
    job.kill(agent)
    shutil.rmtree(job.folder / agent)
    assert job.start(agent).result() == fault_free(job)


@slow
def test_a_silent_parent_in_the_tree_of_votes_does_not_condemn_its_children(make, fault_free):
    job = make(machines=34)
    trap = job.hold("returning", 5, 33)
    job.start("agent-34").status(lambda status: len(status.agents) == 35)
    parent = fall_silent(job, "paused", 32)
    trap.release()
    job.until(lambda: job.passed("committed", 6))
    job.resume(parent)
    assert job.result() == fault_free(job)
    assert job.passed("finished", who=33) == job.passed("starting", who=33)


@slow
@pytest.mark.parametrize("until", [8, None])
def test_a_replaced_machine_that_wakes_after_the_end_does_not_resume_the_job(make, until):
    job = make(machines=1, machine_timeout=2, until=until)
    job.hold("between", 5, 0)
    job.pause("agent-0")
    job.start("agent-1").until(lambda: not job.alive("agent-1"))
    halt = job.status().last_halt
    job.resume("agent-0")
    job.until(lambda: not job.agents)
    assert job.processes["agent-0"].returncode == halt.code
    assert job.status().last_halt == halt


@slow
def test_machines_that_were_all_paused_lose_nothing(make, fault_free):
    job = make(machine_timeout=1)
    trap = job.hold("between", 5, 0)
    job.pause(*job.agents)
    job.waits_for("agents")
    job.resume(*job.agents)
    trap.release()
    assert job.result() == fault_free(job)
    assert not job.passed("replayed")


@slow
def test_an_agent_of_another_job_on_a_dead_agents_port_is_not_mistaken_for_it(make, fault_free):
    job, other = make(machines=2, machine_timeout=30), make(machines=1, program={"seed": 8})
    trap, others_trap = job.hold("computing", 5, 0), other.trap("computing", 5, 0)
    victim, address = job.agent_of(1), job.address_of(job.agent_of(1))
    job.pause(job.agent_of(0))
    job.kill(victim)
    other.options["listen"] = address
    other.start().caught(others_trap)
    job.resume(*job.agents)
    trap.release()
    job.start(victim)
    assert job.result() == fault_free(job)
    others_trap.release()
    assert other.result() == fault_free(other)


class Containers(Cluster):
    """Each agent has a folder of its own, and sees it at the same path as the others do."""

    def spawn(self, name, command):
        if name not in self.coordinators:
            own, path = self.folder / name, self.folder / "volume"
            own.mkdir()
            path.mkdir(exist_ok=True)
            mount = "unshare", "--mount", "sh", "-c", 'mount --bind "$0" volume && exec "$@"', own
            command = [*mount, *(path if each == str(own) else each for each in command)]
        super().spawn(name, command)


@slow
def test_two_agents_may_have_their_folders_at_one_path(make, fault_free):
    if not shutil.which("unshare") or subprocess.call(["unshare", "--mount", "true"]):
        pytest.skip("mount namespaces need root")
    job = make(Containers, machines=2, coordinators=1).start()
    assert job.result() == fault_free(job)
