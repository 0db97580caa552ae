"""What a job prints, where that is kept, and that no trouble with it ends the job."""

import os
import pty
import re
import threading
from contextlib import suppress

import pytest

from samestep.agent.output import Relay
from samestep.system import log_files
from samestep.system.log_files import LogFiles

RUN = "run", "--dir", "run", "--coordinators", 1
slow = pytest.mark.slow
BAR = """
import os, sys, time, samestep
with samestep.join(samestep.Manifest.from_counts([8]), seed=1, global_batch=1, state=None) as job:
    for step, _ in job.map_reduce(lambda part: {}):
        sys.stderr.write(f"\\rbar {step.number}/8")
        while step.number == 5 and not os.path.exists("seen"):
            time.sleep(0.05)
"""


def test_lines_are_labelled_and_an_unfinished_one_is_shown(shell):
    shown, logs = shell.folder / "shown", LogFiles(shell.folder)
    with shown.open("wb") as target:
        (first, to_first), (second, to_second) = os.pipe(), os.pipe()
        relays = [
            Relay(first, target.fileno(), lambda: "rank 0", logs),
            Relay(second, target.fileno(), lambda: "rank 1", logs),
        ]
        expected = b""
        for sink, text, added in [
            (to_first, b"a\r\n\nb", b"[rank 0] a\r\n[rank 0] \n[rank 0] b"),
            (to_first, b"c\r1%", b"c\r[rank 0] 1%"),
            (to_second, b"\xff\n", b"\n[rank 1] \xff\n"),
            (to_first, b"\r2%", b"\r[rank 0] 2%"),
        ]:
            os.write(sink, text)
            expected += added
            shell.until(lambda size=len(expected): shown.stat().st_size >= size)  # noqa: B008
        for sink, relay in zip((to_first, to_second), relays, strict=True):
            os.close(sink)
            relay.join()
    logs.close()
    assert shown.read_bytes() == expected + b"\n"
    assert (shell.folder / "rank-0.log").read_bytes() == b"a\r\n\nbc\r1%\r2%"


def test_a_log_is_bounded(shell, monkeypatch):
    monkeypatch.setattr(log_files, "MAX_BYTES", 10)
    for text in b"the first of all", b"the second of all", b"last":
        logs = LogFiles(shell.folder / "logs")
        logs.append("a", text)
        logs.close()
    kept = {path.name: path.read_bytes() for path in (shell.folder / "logs").iterdir()}
    assert kept == {"a.log": b"last", "a.log.1": b"the second of all"}


@slow
@pytest.mark.parametrize("terminal", [False, True])
def test_a_progress_bar_shows_as_it_moves(shell, terminal):
    (shell.folder / "bar.py").write_text(BAR)
    source, sink = pty.openpty() if terminal else os.pipe()
    run = shell.start(*RUN, "bar.py", env={"TERM": "xterm"}, stdout=sink, stderr=sink)
    os.close(sink)
    screen = bytearray()

    def read():
        with suppress(OSError), open(source, "rb", buffering=0) as stream:
            while data := stream.read(4096):
                screen.extend(data)

    reader = threading.Thread(target=read)
    reader.start()
    shell.until(lambda: b"[rank 0] bar 5/8" in screen)
    (shell.folder / "seen").touch()
    run.ends_with(0)
    reader.join()
    assert b"bar 7/8" in screen


@slow
def test_the_runs_folder_keeps_output_and_tracebacks(shell):
    shell.run(*RUN, "--workers", 2, shell.script, "--crash", code=1)
    for _ in range(2):
        shell.run(*RUN, "--workers", 2, shell.script)
    logs = shell.folder / "run/logs"
    assert "ZeroDivisionError" in (logs / "agent-0.log").read_text()
    lines = (logs / "rank-1.log").read_text().splitlines()
    assert lines == [f"total {shell.total}, place ['1', '1', '2'], rest []"] * 2


@slow
@pytest.mark.parametrize("redirect", [">/dev/full 2>&1", ">&- 2>&- <&-", "2>&1 | true"])
def test_a_job_finishes_though_nothing_can_be_written(shell, redirect):
    logs = shell.folder / "run/logs"
    logs.mkdir(parents=True)
    (logs / "rank-0.log").symlink_to("/dev/full")
    os.mkfifo(logs / "agent-0.log")  # Opening it hangs, as a lost disk would.
    program = "bash", "-c", f'set -o pipefail; "$@" {redirect}', "bash", *shell.program
    shell.run(*RUN, "--verbose", shell.script, program=program)
    assert shell.run("status", "--dir", "run", "--json").json["state"] == "finished"


LAYERS = """
import sys, numpy as np, samestep
layer = np.ones(1 << 19, np.float32)
with samestep.join(samestep.Manifest.from_counts([8]), seed=1, global_batch=4, state=None) as job:
    for _, sums in job.map_reduce(lambda part: {str(n): layer for n in range(int(sys.argv[1]))}):
        assert sums["0"][0] == job.world_size
"""


@slow
@pytest.mark.parametrize(("workers", "layers", "code"), [(4, 40, 0), (1, 150, 1), (32, 1, 1)])
def test_a_limit_on_open_files_is_met_or_named(shell, workers, layers, code):
    (shell.folder / "layers.py").write_text(LAYERS)
    program = "bash", "-c", 'ulimit -n 160 && exec "$@"', "bash", *shell.program
    run = shell.run(*RUN, "--workers", workers, "layers.py", layers, program=program, code=code)
    assert not code or re.search("too many open files: the hard limit is 160", run.err), run.err
    assert "memory" not in run.err.splitlines()[-1] if code else "restarting" not in run.err


def full_pipe():
    outlet, inlet = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    with suppress(BlockingIOError):
        while True:
            os.write(inlet, b"\n" * 4096)
    os.set_blocking(inlet, True)
    return outlet, inlet


@slow
def test_a_log_that_nobody_reads_holds_up_no_coordinator(shell):
    outlet, inlet = full_pipe()
    job = shell.start(
        "run", "--dir", "run", "--verbose", shell.script, "--gate", "open", stderr=inlet
    )
    os.close(inlet)
    shell.status_when(lambda now: now.committed_steps == 10)
    (shell.folder / "open").touch()
    os.set_blocking(outlet, True)
    with open(outlet, "rb") as reader:
        reader.read()
    job.ends_with(0)


@slow
def test_a_report_that_nobody_reads_does_not_hide_the_jobs_end(shell):
    outlet, inlet = full_pipe()
    job = shell.start(*RUN, *shell.endless, stdout=inlet, stderr=inlet)
    os.close(inlet)
    shell.status_when(lambda now: now.committed_steps > 0)
    shell.run("stop", "--dir", "run")
    os.close(outlet)
    job.ends_with(75)


CHATTY = """
import samestep
data, state = samestep.Manifest.from_counts([10**6]), {"steps": 0}
with samestep.join(data, seed=1, global_batch=2, state=state) as job:
    for step, _ in job.map_reduce(lambda part: {}):
        state["steps"] += 1
        if job.rank == 0 and step.number == 5:
            print(*range(100_000), sep="\\n")
"""


@slow
def test_output_that_nobody_reads_is_kept_for_its_reader_while_the_job_goes_on(shell):
    (shell.folder / "job.py").write_text(CHATTY)
    outlet, inlet = full_pipe()
    job = shell.start(*RUN, "--workers", 2, "--deadline", 2, "job.py", stdout=inlet)
    os.close(inlet)
    shell.status_when(lambda now: now.committed_steps > 10)
    os.set_blocking(outlet, True)
    with open(outlet, "rb") as reader:
        assert all(b"[rank 0] %d\n" % number in reader for number in range(100_000))
        shell.run("stop", "--dir", "run")
        job.ends_with(75)


@slow
@pytest.mark.parametrize(("lines", "deadline"), [(100_000, 1), (1000, 60)])
def test_a_reader_that_comes_after_the_jobs_end_gets_all_its_output(shell, lines, deadline):
    (shell.folder / "job.py").write_text(CHATTY.replace("100_000", str(lines)))
    outlet, inlet = full_pipe()
    job = shell.start(*RUN, "--deadline", deadline, "job.py", stdout=inlet)
    os.close(inlet)
    shell.status_when(lambda now: now.committed_steps > 10)
    shell.run("stop", "--dir", "run")
    os.set_blocking(outlet, True)
    with open(outlet) as reader:
        *rows, last = reader.read().strip().splitlines()
    assert rows == [f"[rank 0] {number}" for number in range(lines)]
    assert last.startswith("stopped after")
    job.ends_with(75)
