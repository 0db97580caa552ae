"""Disks that are full or damaged, data that goes away, and memory that runs out.

Each gives a fallback or a clear error, and none loses a commit.
"""

import os
import resource
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from samestep.core.errors import Exit

from .cluster import SAMESTEP, Cluster, stat

pytestmark = pytest.mark.slow


class SmallDisk:
    def __init__(self, job, name):
        self._filler = job.folder / name / "filler"
        folder = self._filler.parent
        folder.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", folder]).returncode:
            pytest.skip("mounting a small disk needs root")
        job.cleanup.callback(subprocess.run, ["umount", "--lazy", folder], check=True)
        self._cleanup, self._held = job.cleanup, set()

    def fill(self):
        """It stays full: the checkpoints are held open, so pruning one frees no room."""
        while self._has_room() or self._holds_more() or self._has_room():
            with suppress(OSError), self._filler.open("ab", buffering=0) as filler:
                filler.write(bytes(8 << 20))

    def _has_room(self):
        return os.statvfs(self._filler.parent).f_bavail > 0

    def _holds_more(self):
        new = set(filter(Path.is_file, self._filler.parent.glob("checkpoints/**/*"))) - self._held
        for path in new:
            with suppress(FileNotFoundError):
                self._cleanup.enter_context(path.open("rb"))
        self._held |= new
        return bool(new)

    def make_room(self):
        self._filler.unlink()


def test_one_machines_full_disk_costs_only_its_copy(make, fault_free):
    job = make(machines=2, checkpoint_every=0)
    SmallDisk(job, "agent-0").fill()
    job.hold("computing", 5, 0)
    job.restart(*job.agents)
    assert job.result() == fault_free(job)
    assert "No space left on device" in job.log("agent-0")


def test_with_every_disk_full_the_job_goes_on_but_cannot_finish(make, fault_free):
    job = make(machines=2, checkpoint_every=0, program={"steps": 100})
    disks = [SmallDisk(job, name) for name in ("agent-0", "agent-1")]
    trap = job.hold("computing", 5, 0)
    for disk in disks:
        disk.fill()
    trap.release()
    assert job.ends(Exit.FAILED, "No space left on device").committed_steps == 100
    assert not list(job.folder.glob("agent-*/checkpoints/*.draft"))
    disks[1].make_room()
    assert job.start().result() == fault_free(job)


def test_a_leader_with_a_full_disk_gives_way(make, fault_free):
    job = make(machines=2, program={"steps": 100})
    disks = {name: SmallDisk(job, name) for name in job.coordinators}
    trap = job.hold("computing", 5, 0)
    leader = job.leader()
    disks[leader].fill()
    trap.release()
    assert job.result() == fault_free(job)
    assert "full" in job.log(leader)


def test_with_every_ledger_disk_full_the_job_waits_for_room(make, fault_free):
    job = make(machines=2, program={"steps": 100})
    disks = {name: SmallDisk(job, name) for name in job.coordinators}
    trap = job.hold("computing", 5, 0)
    for disk in disks.values():
        disk.fill()
    trap.release()
    job.logs("full", "coordinator-*")
    job.until(lambda: job.poll() is None)
    for disk in disks.values():
        disk.make_room()
    assert job.result() == fault_free(job)


@pytest.mark.parametrize("step", [0, 12])
def test_one_machines_hung_disk_delays_a_checkpoint_by_a_deadline(make, fault_free, step):
    job = make(machines=2, deadline=2)
    trap = job.hold("writing", step, "agent-1")
    assert job.status(lambda status: status.state == "finished").checkpoints == [0, 12]
    trap.release()
    assert job.result() == fault_free(job)


def test_an_agent_exits_though_its_disk_hangs(make, fault_free):
    job = make(machines=2, deadline=2)
    job.hold("writing", 12, "agent-1")
    assert job.result() == fault_free(job)
    assert "the checkpoint folder does not answer" in job.log("agent-1")


def test_a_full_disk_beside_a_hung_one_is_named(make, fault_free):
    job = make(machines=2, deadline=1)
    (disk := SmallDisk(job, "agent-0")).fill()
    trap = job.hold("writing", 12, "agent-1")
    assert job.ends(Exit.FAILED, "No space left on device").committed_steps == 12
    trap.release()
    disk.make_room()
    assert job.start().result() == fault_free(job)


class SmallShm(Cluster):
    def prefix_for(self, name):
        mount = 'mount -t tmpfs -o size=64k tmpfs /dev/shm && exec "$@"'
        return ["unshare", "--mount", "sh", "-c", mount, "sh"]


def test_a_tiny_dev_shm_limits_nothing(make, fault_free):
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("mounting a small /dev/shm needs root")
    job = make(SmallShm, machines=2, program={"floats": 3_000_017})
    job.kill(job.hold("between", 5, 1).pid)
    assert job.result() == fault_free(job)


def flip(path):
    content = bytearray(path.read_bytes())
    content[-9] ^= 1
    path.write_bytes(content)


DAMAGES = {
    "torn": lambda path: os.truncate(path, path.stat().st_size // 2),
    "empty": lambda path: os.truncate(path, 0),
    "flipped": flip,
    "missing": lambda path: path.unlink(),
}


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize(
    ("shared", "spoiled", "replayed"),
    [(False, 1, 1), (False, 2, 4), (True, 1, 4), (False, 6, 0), (False, 8, 8)],
)
def test_a_bad_checkpoint_falls_back(make, fault_free, damage, shared, spoiled, replayed):
    """To another copy, an older checkpoint, the one at the cursor, or the initial state."""
    job = make(machines=2)
    job.options["checkpoint_dir"] = job.folder / "shared" if shared else None
    for until in 4, 8:
        job.options["until"] = until
        job.start().ends(Exit.STOPPED)
    paths = [path for step in (7, 4, 0, 8) for path in job.checkpoints(step)]
    assert len(paths) == (4 if shared else 8)
    for path in paths[:spoiled]:
        DAMAGES[damage](path)
    del job.options["until"]
    before = len(job.passed("replayed", who=0))
    assert job.start().result() == fault_free(job)
    assert len(job.passed("replayed", who=0)) - before == replayed


def test_the_final_checkpoint_is_rebuilt_if_it_is_lost(make, fault_free):
    job = make(machines=2)
    job.start().result()
    for path in job.checkpoints(12):
        flip(path)
    assert job.start().result() == fault_free(job)
    assert job.start().result() == fault_free(job)
    assert len(job.passed("replayed", who=0)) == 12


def rewrite(path):
    path.write_bytes(path.read_bytes().replace(b"record", b"RECORD"))


@pytest.mark.parametrize("change", [DAMAGES["missing"], DAMAGES["torn"], rewrite])
@pytest.mark.parametrize("restart", [False, True])
def test_a_data_file_that_goes_away_or_changes_is_named(make, fault_free, change, restart):
    job = make(machines=2)
    paths = [job.folder / f"part-{number}.txt" for number in range(3)]
    for number, path in enumerate(paths):
        path.write_text("".join(f"record {number} {line}\n" for line in range(70)))
    manifest = job.folder / "corpus.json"
    subprocess.run([*SAMESTEP, "index", *paths, "-o", manifest], check=True)
    job.program = {"manifest": manifest, "records": 210, "steps": 400}
    expected, content, times = fault_free(job), paths[1].read_bytes(), paths[1].stat()
    trap = job.hold("computing", 5, 0)
    change(paths[1])
    job.restart(*job.agents) if restart else trap.release()
    if not restart and not paths[1].exists():
        assert job.result() == expected  # An open file outlives its name.
        return
    assert job.ends(Exit.FAILED, "part-1.txt").committed_steps >= 5
    paths[1].write_bytes(content)
    os.utime(paths[1], ns=(times.st_atime_ns, times.st_mtime_ns))
    assert job.start().result() == expected


def forbid_growth(pid):
    """Its stack may grow, since no process survives a refusal of that. No vector fits."""
    size = int(stat(pid)[20]) + (1 << 20)
    resource.prlimit(pid, resource.RLIMIT_AS, (size, size))


def test_a_worker_that_runs_out_of_memory_is_replaced(make, fault_free):
    job = make(machines=2, program={"floats": 3_000_017})
    trap = job.hold("computing", 0, 1)
    forbid_growth(trap.pid)
    trap.release()
    assert job.result() == fault_free(job)
    assert "MemoryError" in job.log()


def test_an_agent_that_runs_out_of_memory_says_so(make, fault_free):
    job = make(machines=2, program={"floats": 3_000_017})
    trap = job.hold("computing", 0, 1)
    agent = job.agent_of(1)
    forbid_growth(job.processes[agent].pid)
    trap.release()
    job.until(lambda: not job.alive(agent))
    assert job.processes[agent].returncode == Exit.FAILED
    assert "too little memory" in job.log(agent)
    assert job.start(agent).result() == fault_free(job)
