"""`samestep run`, and the commands that look at a run or steer it."""

import os
import pty
import re
import signal
import socket
import stat
import threading
from contextlib import suppress

import pytest

from samestep.cli.control import stop
from samestep.launcher.run_folder import RunFolder
from samestep.storage.rollback_guard import note_path

RUN = "run", "--dir", "run"
SMALL = *RUN, "--coordinators", 1


def digest_of(command):
    return re.search(r"after [\d,]+ steps, digest (\w{16})", command.out)[1]


def test_a_job_finishes_and_its_folder_tells_of_it(shell):
    run = shell.run(*RUN, "--machines", 2, shell.script, "--workers", "a b", "--", "--help")
    rest = ["--workers", "a b", "--", "--help"]
    assert f"[rank 1] total {shell.total}, place ['1', '0', '2'], rest {rest}" in run.out
    assert shell.processes() == []
    assert stat.S_IMODE((shell.folder / "run/secret").stat().st_mode) == 0o600

    status = shell.run("status", "--dir", "run", "--json").json
    assert (status["state"], status["committed_steps"], status["world_size"]) == ("finished", 20, 2)
    assert (status["digest"], status["faults"]) == (digest_of(run), [])
    assert status["checkpoints"][-1] == 20
    assert len(status["coordinators"]) == 3
    assert digest_of(run) in shell.run("status", "--dir", "run", "--watch").out


@pytest.mark.slow
def test_each_run_ends_by_its_own_halt(shell):
    stopped = shell.run(*SMALL, "--until", 5, shell.script, code=75)
    assert "stopped after 5 steps" in stopped.out
    assert "seed" in shell.run(*RUN, shell.script, "--seed", 8, code=2).err
    assert "cannot change" in shell.run(*RUN, "--coordinators", 3, shell.script, code=2).err
    assert f"total {shell.total}," in shell.run(*RUN, shell.script).out


def test_whatever_dies_is_restarted(shell):
    run = shell.start(*RUN, shell.script, "--gate", "open")
    before = shell.status_when(lambda now: now.committed_steps == 10 and now.workers)
    assert all(each.address.startswith("127.0.0.1:") for each in before.coordinators)
    assert before.agents[0].address.startswith("127.0.0.1:")
    victims = {each.pid for each in before.coordinators + before.agents} - {None}
    for pid in victims:
        os.kill(pid, signal.SIGKILL)
    after = shell.status_when(lambda now: now.view > before.view and now.agents)
    assert victims.isdisjoint(each.pid for each in after.coordinators + after.agents)
    assert after.faults
    (shell.folder / "open").touch()
    assert f"total {shell.total}," in run.ends_with(0).out


@pytest.mark.parametrize(
    ("number", "code", "state"),
    [
        (signal.SIGTERM, 75, "stopped"),
        (signal.SIGINT, 130, "interrupted"),
        (signal.SIGKILL, -9, "interrupted"),
    ],
)
def test_a_signal_leaves_nothing_behind(shell, number, code, state):
    run = shell.start(*SMALL, *shell.endless)
    seen = shell.status_when(lambda now: now.committed_steps > 3)  # The self-test is over.
    assert {seen.workers[0].pid, seen.agents[0].pid} < set(shell.processes())
    run.signal(number)
    assert "Traceback" not in run.ends_with(code).err
    if number == signal.SIGKILL:
        shell.until(lambda: not shell.processes())
    assert shell.processes() == []
    status = shell.run("status", "--dir", "run", "--json").json
    assert status["state"] == state
    assert status["committed_steps"] >= seen.committed_steps
    assert not note_path(seen.coordinators[0].address).exists() or number == signal.SIGKILL
    assert state != "stopped" or status["checkpoints"][-1] == status["committed_steps"]


@pytest.mark.slow
def test_resize_and_stop(shell):
    run = shell.start(*SMALL, *shell.endless)
    shell.status_when(lambda now: now.committed_steps)
    for machines in 3, 2:
        shell.run("resize", "--dir", "run", "--machines", machines)
        now = shell.status_when(lambda now, n=machines: now.world_size == len(now.agents) == n)
    later = shell.status_when(lambda later: later.committed_steps > now.committed_steps + 30)
    assert [worker.rank for worker in later.workers] == [0, 1]
    assert len(later.agents) == 2

    stopped = shell.run("stop", "--dir", "run", "--json").json
    assert (stopped["state"], stopped["digest"]) == ("stopped", digest_of(run.ends_with(75)))
    assert "restarting" not in run.err


@pytest.mark.slow
def test_stop_is_not_fooled_by_the_halt_of_the_run_before(shell):
    shell.run(*SMALL, "--until", 3, *shell.endless, code=75)
    run = shell.start(*SMALL, *shell.endless)
    shell.until(lambda: RunFolder(shell.folder / "run").live)
    stop(shell.folder / "run", timeout=60)  # A new process would start too late to be fooled.
    assert not RunFolder(shell.folder / "run").live
    run.ends_with(75)


@pytest.mark.slow
def test_a_crashing_program_ends_the_run_with_its_traceback(shell):
    log = shell.run(*SMALL, shell.script, "--crash", code=1).err
    assert log.count("Traceback") == log.count("3 times") == 1
    assert "ZeroDivisionError" in log.partition("3 times")[2]
    shown = shell.run("status", "--dir", "run", env={"COLUMNS": "300"}).out
    assert "failed" in shown
    assert "Traceback" in shown
    assert "[bold]planted[/bold]" in shown


@pytest.mark.slow
@pytest.mark.parametrize("name", ["agent-0", "coordinator-0"])
def test_a_process_that_cannot_start_ends_the_run(shell, name):
    (shell.folder / "run").mkdir()
    (shell.folder / "run" / name).touch()
    run = shell.start(*SMALL, shell.script)
    assert run.process.wait(120) in (1, 2)
    assert name in run.err.splitlines()[-1]
    assert "Traceback" not in run.err


@pytest.mark.slow
def test_a_folder_holds_one_run_at_a_time(shell):
    first = shell.start(*SMALL, shell.script, "--gate", "open")
    status = shell.status_when(lambda now: now.committed_steps == 10)
    assert "already running" in shell.run(*SMALL, shell.script, code=2).err
    assert shell.status_when(lambda _: True).agents == status.agents
    (shell.folder / "open").touch()
    first.ends_with(0)


@pytest.mark.slow
def test_a_dead_coordinators_port_is_given_to_nobody_else(shell):
    port = int(shell.address().split(":")[1])
    for _ in range(60_000):  # Twice as many as there are ports to choose from.
        with socket.create_server(("127.0.0.1", 0)) as other:
            assert other.getsockname()[1] != port
    socket.create_server(("127.0.0.1", port)).close()


@pytest.mark.slow
def test_many_jobs_start_at_once(shell):
    runs = [shell.start("run", "--dir", f"run{n}", shell.script) for n in range(16)]
    assert len({digest_of(run.ends_with(0)) for run in runs}) == 1
    assert not any("restarting" in run.err for run in runs)


@pytest.mark.slow
@pytest.mark.parametrize("delay_steps", range(6))
def test_an_agent_killed_during_a_stop_does_not_resume_the_job(shell, delay_steps):
    run = shell.start(*SMALL, "--until", 20, *shell.endless, "--gate", "open")
    status = shell.status_when(lambda now: now.agents)
    (shell.folder / "open").touch()
    shell.until(lambda: shell.committed_steps() >= 15 + delay_steps)
    with suppress(ProcessLookupError):
        os.kill(status.agents[0].pid, signal.SIGKILL)
    assert "stopped after 20 steps" in run.ends_with(75).out


@pytest.mark.slow
def test_a_terminal_gets_a_live_line_and_ctrl_c(shell):
    terminal, device = pty.openpty()
    streams = dict.fromkeys(("stdin", "stdout", "stderr"), device)
    setsid = "setsid", "--ctty", "--wait", *shell.program
    run = shell.start(*SMALL, *shell.endless, program=setsid, env={"TERM": "xterm"}, **streams)
    os.close(device)
    screen = bytearray()

    def read():
        with suppress(OSError):
            while data := os.read(terminal, 4096):
                screen.extend(data)

    reader = threading.Thread(target=read)
    reader.start()
    shell.until(lambda: re.search(rb"step \d+/1,000,000, [\d.]+ steps/s, .* left", bytes(screen)))
    os.write(terminal, b"\x03")
    run.ends_with(130)
    reader.join()
    os.close(terminal)
    assert screen.rfind(b"\x1b[?25h") > screen.rfind(b"\x1b[?25l")  # The cursor is back.
    assert b"the same command resumes" in screen
