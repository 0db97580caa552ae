"""A job whose seats have moved is launched again, on other hosts and disks, and stays one job."""

import shutil
from contextlib import suppress

import pytest

from samestep.client import Target
from samestep.core.errors import Exit, Unavailable, UsageError
from samestep.storage.rollback_guard import remove_note

from .cluster import PATIENCE_S, SECRET
from .test_replaced_coordinators import Changing, Launched, command, goes_on

pytestmark = pytest.mark.slow


class Moved(Launched):
    """It begins by moving its seats to the hosts `seated`, and stopping."""

    def __init__(self, folder, *, seated, **options):
        super().__init__(folder, machine_timeout=60, **options)
        self._seated = seated

    def begin(self):
        self.launch().status(lambda now: len(now.agents) == len(self.hosts) and now.committed_steps)
        for place, host in enumerate(self._seated):
            old, new = (f"{self.host(each)}:{29610 + place}" for each in (place + 1, host))
            if old != new:
                self._target.replace_coordinator(old, new)
        self.seats(lambda seats: seats == self._seated)
        self.before = self.status()
        self.stop()
        assert {self.code(host) for host in self.hosts} == {Exit.STOPPED}
        return self

    def resumes(self):
        now = self.status(lambda now: len(now.agents) == len(self.hosts))
        assert now.job == self.before.job and now.committed_steps >= self.before.committed_steps
        goes_on(self)

    def wipe(self, *hosts):
        for host in hosts:
            shutil.rmtree(self.folder / f"agent-{host}")


def test_ledgers_follow_their_machines_to_the_first_addresses(make):
    job = make(Moved, hosts=5, spares=3, seated=[1, 4, 5]).begin()
    for one, other in (2, 4), (3, 5):
        for old, new in (one, 0), (other, one), (0, other):
            (job.folder / f"agent-{old}").rename(job.folder / f"agent-{new}")
    for coordinator in job.before.coordinators:
        remove_note(coordinator.address)
    job.launch().ask_through([1, 2, 3])
    job.resumes()


def test_a_new_host_finds_the_seats(make):
    job = make(Moved, hosts=4, spares=1, seated=[4, 2, 3]).begin()
    job.hosts = [2, 3, 4, 5]
    job.launch().resumes()


def test_a_resume_may_drop_one_host_that_a_seat_has_moved_to(make):
    job = make(Moved, hosts=5, spares=3, seated=[1, 4, 5]).begin()
    job.hosts.remove(5)
    for _ in range(2):
        job.launch(spares=2).ask_through([1, 4, 2])
        job.resumes()
        job.before = job.status()
        job.stop()
        assert {job.code(host) for host in job.hosts} == {Exit.STOPPED}


def test_a_refused_start_keeps_the_seats(make):
    job = make(Moved, hosts=5, spares=3, seated=[1, 4, 5]).begin()
    job.launch(5, 4, 3, 2, 1, port=29620)
    assert [job.code(host) for host in (1, 2, 3)] == [Exit.USAGE] * 3
    for host in 4, 5:  # They may have missed the refusal.
        job.processes[f"agent-{host}"].kill()
        job.code(host)
    job.launch().resumes()


def test_a_new_first_host_that_comes_early_does_not_lock_the_job_out(make, tmp_path):
    job = make(Moved, hosts=4, spares=1, seated=[4, 2, 3], checkpoint_dir=tmp_path / "shared")
    job.begin().hosts[0] = 7
    job.launch(7).logs("waits:", "agent-7")
    job.launch(2, 3, 4).resumes()


def test_the_shared_folder_stands_in_for_all_the_seats_disks(make, tmp_path):
    job = make(Moved, hosts=4, spares=1, seated=[4, 2, 3], checkpoint_dir=tmp_path / "shared")
    job.begin().wipe(2, 3, 4)
    job.launch().resumes()


def test_empty_first_hosts_wait_for_those_that_may_have_all_the_seats(make):
    job = make(Moved, hosts=6, spares=3, seated=[4, 5, 6]).begin()
    job.wipe(1, 2, 3)
    job.launch(1, 2, 3).ask_through([1, 2, 3])
    assert not job.status(lambda now: now.job or "waits for 5 of its hosts" in job.log()).job
    job.launch(4, 5, 6).ask_through([4, 5, 6])
    job.resumes()


def test_a_new_job_that_waits_for_its_spares_can_be_stopped(make):
    job = make(Launched, hosts=5, spares=2).launch(1, 2, 3)
    job.logs("waits for 4 of its hosts", "agent-1")
    job.stop()
    assert {job.code(host) for host in (1, 2, 3)} == {Exit.STOPPED}
    goes_on(job.launch(1, 2, 3, 4))


def test_a_dropped_host_does_not_say_that_it_has_stopped_the_job(make):
    job = make(Launched, hosts=3).launch(until=3)
    assert {job.code(host) for host in job.hosts} == {Exit.STOPPED}
    refused = command("stop", "--dir", job.folder / "agent-3")
    assert refused.returncode == Exit.USAGE and "whether others have resumed it" in refused.stderr
    assert "this host last saw" in command("status", "--dir", job.folder / "agent-3").stderr


def test_a_stop_through_a_host_that_has_lost_its_seat_sees_the_end(make, monkeypatch):
    job = make(Launched, hosts=4, spares=1, machine_timeout=60).launch()
    job.status(lambda now: len(now.agents) == 4 and now.committed_steps)
    job._target.replace_coordinator(f"{job.host(3)}:29612", f"{job.host(4)}:29612")
    target, request = Target.of_run(job.folder / "agent-3"), Target.request
    job.until(lambda: target.folder.note().successors)

    def request_and_stall(*arguments):
        request(*arguments)
        assert {job.code(host) for host in job.hosts} == {Exit.STOPPED}

    monkeypatch.setenv("SAMESTEP_SECRET", SECRET)
    monkeypatch.setattr(Target, "request", request_and_stall)
    assert target.stop(PATIENCE_S).state == "stopped"


def test_an_adopted_ledger_does_not_follow_those_that_went_on_without_it(make):
    job = make(Launched, hosts=3, spares=1).launch()
    goes_on(job)
    for hosts, launched in ([1, 4, 5], [1, 4, 5]), ([1, 2, 3], [2, 3]):
        job.status(job.all_vote)
        job.kill(*job.agents)
        job.until(lambda: not job.descendants())
        assert command("adopt", "--dir", job.folder / "agent-1").returncode == 0
        job.hosts = hosts
        job.launch(*launched).ask_through(hosts)
        goes_on(job)
    job.launch(1).status(lambda now: len(now.agents) == 3 or not job.alive("agent-1"))
    assert "was adopted" in job.log("agent-1") and job.code(1) == Exit.USAGE


class Punctual(Launched):
    """By its own clock, host 4 is launched before any halt, however slow the test is."""

    hook = """
import sys, time
if any(each.endswith("agent-4") for each in sys.orig_argv):
    time.time = lambda now=time.time: now() - 3600
"""


def test_a_spare_that_has_just_missed_a_stop_exits_with_its_code(make, tmp_path):
    job = make(Punctual, hosts=4, spares=1, until=3, checkpoint_dir=tmp_path / "shared")
    job.launch(1, 2, 3)
    assert {job.code(host) for host in (1, 2, 3)} == {Exit.STOPPED}
    assert job.launch(4, machine_timeout=0.5).code(4) == Exit.STOPPED


class Unmoving(Launched):
    hook = """
import sys
if "launch" in sys.orig_argv or "coordinator" in sys.orig_argv:
    from samestep.protocol.consensus import Node
    Node.replace = lambda *_: "not now"
"""


def test_a_host_that_was_summoned_in_vain_speaks_for_the_running_job(make, monkeypatch):
    job = make(Unmoving, hosts=4, spares=1, machine_timeout=60).launch()
    job.status(lambda now: len(now.agents) == 4 and now.committed_steps)

    def is_summoned():
        with suppress(Unavailable, UsageError):  # Its offer may have yet to come.
            job._target.replace_coordinator(f"{job.host(3)}:29612", f"{job.host(4)}:29612", 1)
        return (job.folder / "agent-4/coordinator-2/ledger.sqlite").exists()

    job.until(is_summoned)
    monkeypatch.setenv("SAMESTEP_SECRET", SECRET)
    assert Target.of_run(job.folder / "agent-4").stop(PATIENCE_S).state == "stopped"
    assert {job.code(host) for host in job.hosts} == {Exit.STOPPED}


def start_among(job, *names):
    job.kill(*filter(job.alive, job.processes))
    job.addresses = [job.listens.setdefault(each, job.address_for(each)) for each in names]
    job.coordinators = list(names)
    job.serve(*names).ask_only(*names)
    return job.start()


def test_a_coordinator_that_sat_a_start_out_enters_the_later_epoch(make):
    job = make(Changing, machines=1).serve("d").start()
    a, b, c = job.coordinators
    job.status(job.all_vote)
    assert job.replace(c, "d").returncode == 0
    steps = goes_on(start_among(job, a, b, "e"))
    assert goes_on(start_among(job, a, b, "d")) > steps


def test_coordinators_that_are_started_by_hand_need_most_of_the_last_ledgers(make):
    job = make(Changing, machines=1).start()
    goes_on(job)
    name, kept = job.status().job, job.leader()
    start_among(job, kept, "d", "e")
    job.until(lambda: job.poll() or "may lack commits" in job.log(kept))
    assert not job.poll()
    job.kill(kept)
    assert command("adopt", "--dir", job.folder / kept).returncode == 0
    goes_on(job.serve(kept))
    assert job.status().job == name


def test_a_former_coordinator_that_kept_its_folder_can_be_a_spare_again(make):
    job = make(Changing, machines=1).serve("d", "e", "f").start()
    a, b, c = job.coordinators
    for old, new in (c, "d"), ("d", "e"), (b, "f"):
        job.status(job.all_vote)
        goes_on(job)
        job.kill(old)
        assert job.replace(old, new).returncode == 0
    job.addresses = [job.listens[each] for each in (a, "e", "f")]
    assert job.serve("d").replace(a, "d").returncode == 0
    goes_on(job)
