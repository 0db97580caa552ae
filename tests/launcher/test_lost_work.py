"""An exit 0 is never given for an export or a checkpoint that left with its machine."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from samestep.client import Target
from tests.interface.small_jobs import run, write

pytestmark = pytest.mark.slow
SHRINKING = "run", "--dir", "run", "--min-machines", 1, "--workers", 1, "--coordinators", 1
UNTIL_GO = "time.sleep(0 if os.path.exists('go') else 0.5)"


def drain(shell, agent, way, within_s, code):
    where = ["run", "--machine", agent.address] if way == "address" else [folder_of(agent)]
    return shell.run("drain", "--dir", *where, "--within", within_s, "--timeout", 100, code=code)


def folder_of(agent):
    return agent.home[agent.home.index("/") :]


def first_agent(status):
    return next(each for each in status.agents if each.id == status.workers[0].agent)


@pytest.mark.parametrize(
    ("way", "within_s", "code"), [("folder", 0, 1), ("address", 0, 1), ("address", 600, 0)]
)
def test_a_drain_fails_if_only_the_leaver_has_a_checkpoint(shell, way, within_s, code):
    write(shell, loop=f"n == 1 and job.checkpoint('best'); {UNTIL_GO}", steps=1000)
    job = shell.start(*SHRINKING, "--spares", 1, "train.py")
    status = shell.status_when(lambda now: now.named and len(now.agents) == 2)
    leaver = first_agent(status)
    if code:  # The heir's disk takes no copy.
        Path(folder_of(next(x for x in status.agents if x.spare)), "checkpoints").write_text("")
    try:
        told = drain(shell, leaver, way, within_s, code).err
    finally:
        job.signal(signal.SIGINT)
        job.process.wait()
    assert ("steps [0, 2" in told and f"keep the folder {leaver.home}" in told) == bool(code)


@pytest.mark.parametrize(
    ("machines", "way", "read"),
    [
        (3, "kill", "os.environ['RANK']"),
        (2, "drain", "os.environ['RANK']"),
        (2, "drain", "ranks.rank()"),
        (3, "drain", "ranks.native()"),
    ],
)
def test_a_rank_that_was_read_before_the_loop_follows_a_shrink(shell, machines, way, read):
    (folder := shell.folder / "site-packages").mkdir()
    (folder / "ranks.py").write_text(
        "import ctypes, os\ndef rank(): return os.getenv('RANK')\n"
        "(getenv := ctypes.CDLL('libc.so.6').getenv).restype = ctypes.c_char_p\n"
        "def native(): return getenv(b'RANK').decode()"
    )
    before = f"""
    sys.path.append({str(folder)!r})
    import ranks
    IS_MAIN = {read} == "0"
    agent = f"agent-{{os.getppid()}}"
    assert os.path.exists(agent) or not os.path.exists("begun")  # No machine comes back.
    once(agent)
    """
    after = "IS_MAIN and once(f'export-{state[\"w\"][0]}')"
    write(shell, before=before, loop=UNTIL_GO, after=after, steps=400)
    job = shell.start(*SHRINKING, "--machines", machines, "train.py")
    status = shell.status_when(lambda now: now.committed_steps > 4 and now.machines == machines)
    (shell.folder / "begun").touch()
    if way == "kill":
        os.kill(first_agent(status).pid, signal.SIGKILL)
    else:
        drain(shell, first_agent(status), "folder", 600, 0)
    (shell.folder / "go").touch()
    job.ends_with(0)
    assert [each.name for each in shell.folder.glob("export-*")] == ["export-400.0"]
    views = Target.of_run(shell.folder / "run").folder.history().recent_views
    if way == "drain":  # It has saved first.
        assert all(each.start >= 4 for each in views if each.number > status.view)


@pytest.mark.parametrize(
    ("place", "end"),
    [("after", "sys.exit(0)"), ("after", "os._exit(0)"), ("loop", "sys.exit(0)")],
)
def test_an_export_that_a_late_handler_of_sigterm_cuts_runs_again(shell, place, end):
    parts = {"loop": "", "after": ""}
    parts[place] = f"n == 5 and signal.signal(signal.SIGTERM, lambda *_: {end})\n"
    export = "once('cut') and signal.raise_signal(signal.SIGTERM); once('export')"
    loop = parts["loop"] + "if n == 5: break"
    write(shell, before="n = 5", loop=loop, after=parts["after"] + export)
    run(shell, workers=1)
    assert (shell.folder / "export").exists()


def test_a_handler_that_is_set_after_the_loop_can_be_read_and_put_back(shell):
    after = """
    first, second = lambda *_: print("HEARD"), lambda *_: None
    signal.signal(signal.SIGTERM, first)
    assert signal.getsignal(signal.SIGTERM) is first
    assert signal.signal(signal.SIGTERM, second) is first
    signal.signal(signal.SIGTERM, first)
    signal.raise_signal(signal.SIGTERM)
    if not (child := os.fork()):
        signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
        signal.raise_signal(signal.SIGTERM)
    assert os.waitpid(child, 0)[1] == 0
    """
    write(shell, after=after)
    assert "HEARD" in run(shell, workers=1).out


def test_a_copy_with_no_note_leaves_its_originals_shared_folder_alone(shell):
    write(shell)
    run(shell, "--checkpoint-dir", "job/shared", "--until", 5, workers=1, folder="job/run", code=75)
    (shell.folder / "job/run/run.json").unlink()
    shutil.copytree(shell.folder / "job", shell.folder / "copy")
    assert "may be a copy" in run(shell, workers=1, folder="copy/run", code=2).err
    run(shell, "--checkpoint-dir", "copy/shared", workers=1, folder="copy/run")
    assert Target.of_run(shell.folder / "job/shared").status().committed_steps == 5
    run(shell, workers=1, folder="job/run")
