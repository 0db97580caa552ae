"""A program is killed while it writes its own files. See journal/bugs/slow-export-is-cut.md."""

import os
import signal

import pytest

from tests.launcher.test_kept_files import FORMER_GRACE_S, write_program

pytestmark = [
    pytest.mark.slow,
    pytest.mark.usefixtures("leave_nothing"),
    pytest.mark.xfail(reason="slow-export-is-cut", strict=False),
]
RUN = "run", "--coordinators", 1, "--dir", "run"


def test_a_failure_waits_for_a_long_finally(shell):
    write_program(
        shell,
        f"""
        try:
            for step, total in job.map_reduce(body):
                state["w"] += job.rank  # The ranks differ, so the job fails.
        finally:
            Path("begun").touch()
            time.sleep({FORMER_GRACE_S + 4})
            Path("exported").touch()
        """,
    )
    shell.run(*RUN, "--workers", 2, "train.py", code=4)
    assert (shell.folder / "begun").exists()
    assert (shell.folder / "exported").exists()


def test_a_replaced_rank_0_ends_an_export_that_outlasts_a_deadline(shell):
    write_program(
        shell,
        """
        with job:
            for step, total in job.map_reduce(body):
                pass
        if not Path("first").exists():
            Path("first").write_text(str(os.getppid()))
            wait_for("woken")
            with open("model", "w") as out:
                Path("opened").touch()
                time.sleep(8)
                out.write("whole")
        else:
            Path("model").write_text("whole")
            wait_for("opened")
        """,
    )
    options = "--checkpoint-dir", "shared", "--spares", 1, "--machine-timeout", 3, "--deadline", 1
    job = shell.start(*RUN, *options, "train.py")
    first, model = shell.folder / "first", shell.folder / "model"
    agent = int(shell.until(lambda: first.exists() and first.read_text()))
    shell.status_when(lambda now: len(now.agents) == 2)
    os.kill(agent, signal.SIGSTOP)
    shell.until(lambda: model.exists() and model.read_text())
    (shell.folder / "woken").touch()
    shell.until((shell.folder / "opened").exists)
    os.kill(agent, signal.SIGCONT)
    job.ends_with(0)
    assert model.read_text() == "whole"


def test_a_resize_waits_for_a_long_finally(shell):
    write_program(
        shell,
        f"""
        try:
            for step, total in job.map_reduce(body):
                Path(f"running-{{job.rank}}").touch()
                time.sleep(0.05 if Path("begun").exists() else 1)
        finally:
            if job.rank == 1:
                Path("begun").touch()
                time.sleep({FORMER_GRACE_S + 4})
                Path("exported").touch()
        """,
    )
    job = shell.start(*RUN, "--machines", 2, "train.py")
    shell.until((shell.folder / "running-1").exists)
    shell.run("resize", "--dir", "run", "--machines", 1)
    job.ends_with(0)
    assert (shell.folder / "begun").exists()
    assert (shell.folder / "exported").exists()
