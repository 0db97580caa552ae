"""Coordinators that die, pause, or return with a disk that has lost something."""

import shutil

import pytest

slow = pytest.mark.slow


def emptied(folder, old):
    shutil.rmtree(folder)


def rolled_back(folder, old):
    shutil.rmtree(folder)
    shutil.copytree(old, folder)


def overwritten(folder, old):
    for path in folder.glob("ledger.sqlite*"):
        path.write_bytes(b"\xa5" * path.stat().st_size)


def flipped(folder, old):
    """One bit in the middle of each file, which may be in a page or a frame of the journal."""
    for path in folder.glob("ledger.sqlite*"):
        if content := bytearray(path.read_bytes()):
            content[len(content) // 2] ^= 1
            path.write_bytes(content)


def truncated(folder, old):
    for path in folder.glob("ledger.sqlite*"):
        path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])


@slow
def test_a_paused_leader_is_replaced_and_wakes_harmlessly(make, fault_free):
    job = make(machines=2)
    trap, later = job.hold("returning", 5, 0), job.trap("returning", 8, 0)
    leader = job.leader()
    job.pause(leader)
    trap.release()  # The votes for step 5 go to the paused leader, who reads them on waking.
    job.caught(later)
    assert job.leader() != leader
    job.resume(leader)
    later.release()
    assert job.result() == fault_free(job)
    assert len(job.passed("computing")) == 2 * 12


@slow
@pytest.mark.parametrize("coordinators", [3, 5])
def test_a_minority_may_stay_dead(make, fault_free, coordinators):
    job = make(machines=2, coordinators=coordinators)
    traps = [job.trap("between", 3 + 3 * turn, 0) for turn in range(coordinators // 2)]
    job.start()
    for trap in traps:
        job.caught(trap)
        job.kill(job.leader())
        trap.release()
    assert job.result() == fault_free(job)


@slow
@pytest.mark.parametrize("coordinators", [1, 3])
def test_nothing_commits_without_a_majority(make, fault_free, coordinators):
    job = make(machines=2, coordinators=coordinators)
    trap = job.hold("returning", 5, 0)
    dead = job.followers() or job.coordinators
    job.kill(*dead)
    trap.release()
    job.until(lambda: job.poll() is None)
    assert not job.passed("committed", 5)
    assert job.start(dead[0]).result() == fault_free(job)
    assert len(job.passed("computing")) == 2 * 12


@pytest.mark.parametrize(
    "damage",
    [rolled_back]
    + [pytest.param(each, marks=slow) for each in (emptied, overwritten, flipped, truncated)],
)
def test_a_damaged_disk_cannot_outvote_the_only_copy_of_a_commit(make, fault_free, damage):
    """Only two coordinators have steps 3 to 7. One loses them, and the other is down."""
    job = make(machines=1)
    first, second = job.hold("computing", 3, 0), job.trap("computing", 8, 0)
    keeper, (behind, victim) = job.leader(), job.followers()
    job.kill(behind)
    job.pause(victim)
    old = shutil.copytree(job.folder / victim, job.folder / "old")
    job.resume(victim)
    first.release()
    job.caught(second)
    job.kill(keeper, victim)
    damage(job.folder / victim, old)
    (job.folder / f"{victim}.log").unlink()
    job.start(behind, victim)
    second.release()
    if damage is not flipped:  # That bit may be one that nothing reads.
        job.logs("no leader can be elected", victim)
        assert job.poll() is None
    assert job.start(keeper).status().committed_steps >= 8
    assert job.result() == fault_free(job)
    assert len(job.passed("computing")) == 12


@slow
def test_every_disk_may_be_emptied_in_turn(make, fault_free):
    job = make(machines=2)
    traps = [job.trap("between", step, 0) for step in (2, 5, 8)]
    job.start()
    for name, trap in zip(job.coordinators, traps, strict=True):
        job.caught(trap)
        job.status(job.all_vote)
        job.kill(name)
        shutil.rmtree(job.folder / name)
        job.start(name).status(job.all_vote)
        trap.release()
    assert job.result() == fault_free(job)
