"""Every folder and checkpoint names its job, and no job touches another's."""

import asyncio
import fcntl
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from samestep import load_state
from samestep.agent.disk import BackgroundDisk
from samestep.agent.shelf import Shelf
from samestep.core.errors import UsageError
from samestep.protocol.ports import SaveOrder
from samestep.state.state import State
from samestep.storage import claims
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.claims import FolderClaim
from samestep.storage.run_files import RunFiles
from samestep.storage.tenancy import Tenancy
from samestep.system.event_loop import run
from samestep.transport.memory import allocate

STATE = State({"w": np.arange(100)}).snapshot(lambda size: np.empty(size, np.uint8))
SHARED = "--checkpoint-dir", "shared"


def job(name, *options):
    return "run", "--dir", name, "--coordinators", 1, *options


def listing(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def save(folder, shared, job, step, discard=()):
    """As a new agent would. Returns the checkpoints that it then lists."""

    async def main():
        loop = asyncio.get_running_loop()
        disk, saved = BackgroundDisk(loop, folder, shared), loop.create_future()
        try:
            disk.claim(job, spare=False)
            disk.discard(discard, (), 1)
            disk.save(SaveOrder(1, step, STATE), saved.set_result)
            assert not (await saved).error
            return [at for at, _ in disk.files()]
        finally:
            await disk.close()

    return run(main())


def test_a_save_that_waits_for_the_runs_token_holds_up_no_other_work(tmp_path, monkeypatch):
    shared = tmp_path / "shared"

    async def main():
        loop, is_back = asyncio.get_running_loop(), asyncio.Event()

        async def find_folder(_run, given, silent, **_):
            silent()
            await is_back.wait()
            return given

        monkeypatch.setattr("samestep.agent.disk.find_folder", find_folder)
        disk, silence = BackgroundDisk(loop, tmp_path / "own", shared), asyncio.Event()
        disk.read_back(None, lambda _: None, silence.set)
        await silence.wait()
        saved, other_work = loop.create_future(), threading.Event()
        disk.claim(7, spare=False)
        disk.save(SaveOrder(1, 3, STATE), saved.set_result)
        disk.in_background(other_work.set)
        assert await asyncio.to_thread(other_work.wait, 60)
        assert not saved.done() and not shared.exists()
        is_back.set()
        assert not (await saved).error and [at for at, _ in disk.files()] == [3]
        await disk.close()

    run(main())


def test_of_many_claims_at_once_one_wins(tmp_path):
    for attempt in range(20):
        claim, together = FolderClaim(tmp_path / str(attempt)), threading.Barrier(8)

        def make(owner, claim=claim, together=together):
            together.wait()
            return claim.make(owner)

        with ThreadPoolExecutor(8) as pool:
            assert set(pool.map(make, range(1, 9))) == {claim.owner()} != {0}


def test_a_claim_whose_maker_was_killed_does_not_block_the_folder(tmp_path, monkeypatch):
    monkeypatch.setattr(claims, "_PATIENCE_S", 0.05)
    FolderClaim(tmp_path).path.touch()
    assert FolderClaim(tmp_path).make(7) == FolderClaim(tmp_path).make(8) == 7


def test_an_agent_neither_writes_nor_deletes_in_another_jobs_folder(tmp_path):
    shared = tmp_path / "shared"
    save(tmp_path / "a", shared, 1, 5)
    before = listing(shared)
    with pytest.raises(UsageError, match="belongs to another job"):
        save(tmp_path / "b", shared, 2, 9, discard=list(Checkpoints([shared]).paths()))
    assert listing(shared) == before
    assert [FolderClaim(tmp_path / name).owner() for name in ("a", "b", "shared")] == [1, 0, 1]


def test_old_names_load_and_go_but_another_jobs_files_stay(tmp_path):
    store = Checkpoints([tmp_path])
    digest = store.save(1, STATE, job=2)
    for step, mark in (2, ""), (3, ".fork"):
        (tmp_path / f"step-{step:09d}-{digest:016x}{mark}.safetensors").write_bytes(STATE)
        assert store.load(step, digest, lambda size: np.empty(size, np.uint8)).data == STATE.data
    assert save(tmp_path / "agent", tmp_path, 1, 4, discard=list(store.paths())) == [4]
    assert sorted(store.paths()) == [(1, digest), (4, digest)]


def test_drafts_of_killed_agents_go_before_the_next_is_written(tmp_path):
    for step in 4, 5, 6:
        (tmp_path / f"step-{step:09d}-{0:016x}.{1:016x}.safetensors.abc.draft").touch()
    save(tmp_path / "agent", tmp_path, 1, 5)
    assert not list(tmp_path.glob("*.draft"))


def test_a_shared_folder_needs_no_locks(tmp_path, monkeypatch):
    def unsupported(*_):
        raise OSError(38, "Function not implemented")

    monkeypatch.setattr(fcntl, "lockf", unsupported)
    Tenancy(tmp_path, ["a:1"]).hold()
    assert save(tmp_path / "agent", tmp_path, 1, 5) == [5]


@pytest.mark.slow
@pytest.mark.parametrize("at_once", [True, False])
def test_a_second_job_is_kept_out_of_a_running_ones_shared_folder(shell, at_once):
    program = shell.script, "--gate", "open"
    runs = {"a": shell.start(*job("a", *SHARED), *program)}
    if not at_once:  # The second could now take up the first one's history.
        shell.until(lambda: list(shell.folder.glob("shared/history/*.v1")))
    runs["b"] = shell.start(*job("b", *SHARED), *program)
    (loser,) = shell.until(lambda: [name for name in runs if runs[name].process.poll()])
    assert "is in use by a running job" in runs.pop(loser).ends_with(2).err
    (shell.folder / "open").touch()
    ((winner, command),) = runs.items()
    command.ends_with(0)
    assert load_state(shell.folder / "shared")["total"] == shell.total
    owner = RunFiles(shell.folder / winner).history().job
    assert all(f"{owner:016x}" in path.name for path in shell.folder.glob("shared/step-*"))


@pytest.mark.slow
def test_a_job_that_stored_no_history_does_not_keep_the_shared_folder(shell):
    save(shell.folder / "lost", shell.folder / "shared", 1, 0)
    shell.run(*job("run", *SHARED), shell.script)


@pytest.mark.slow
def test_a_shared_folder_that_lost_its_history_is_still_its_jobs(shell):
    shell.run(*job("a", *SHARED, "--until", 5), shell.script, code=75)
    shutil.rmtree(shell.folder / "shared/history")
    before = set(shell.folder.glob("shared/step-*"))
    assert "belongs to another job" in shell.run(*job("b", *SHARED), shell.script, code=2).err
    assert set(shell.folder.glob("shared/step-*")) == before
    assert "may lack commits" in shell.run(*job("a"), shell.script, code=2).err
    shell.run("adopt", "--dir", "a")
    shell.run(*job("a"), shell.script)


@pytest.mark.slow
def test_an_agents_folder_serves_no_other_job(shell):
    for name in "a", "b":
        shell.run(*job(name, "--until", 5), shell.script, code=75)
    shutil.rmtree(shell.folder / "b/agent-0")
    shutil.copytree(shell.folder / "a/agent-0", shell.folder / "b/agent-0")
    assert "belongs to job" in shell.run(*job("b"), shell.script, code=2).err
    shutil.rmtree(shell.folder / "a/coordinator-0")
    assert "belongs to job" in shell.run(*job("a"), shell.script, code=2).err


@pytest.mark.slow
def test_runs_may_be_copied_moved_and_forked(shell):
    shell.run(*job("run", "--checkpoint-dir", "run/shared", "--until", 5), shell.script, code=75)
    shutil.copytree(shell.folder / "run", shell.folder / "copy")
    shell.run("fork", "run", "--at", 3, "--dir", "fork")
    (shell.folder / "run").rename(shell.folder / "moved")
    jobs = []
    for name in "copy", "moved", "fork":
        shell.run(*job(name), shell.script)
        assert load_state(shell.folder / name)["total"] == shell.total
        jobs.append(RunFiles(shell.folder / name).history().job)
        assert FolderClaim(shell.folder / name / "agent-0").owner() == jobs[-1]
    assert jobs[0] == jobs[1] != jobs[2]


def test_a_checkpoint_that_was_missing_for_a_moment_is_offered_again(tmp_path):
    checkpoints = Checkpoints([folder := tmp_path / "mounted"])
    file = 3, checkpoints.save(3, STATE, job=1)

    async def main():
        loop = asyncio.get_running_loop()
        shelf, loaded = Shelf(loop, checkpoints, 600), loop.create_future()
        shelf.look()
        folder.rename(tmp_path / "away")
        shelf.read(file, lambda store: store.load(*file, allocate), loaded.set_result)
        assert await loaded is None and not shelf.files
        (tmp_path / "away").rename(folder)
        shelf.look()
        return shelf.files

    assert run(main()) == {file}
