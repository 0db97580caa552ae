"""A program that ends gets the time to write its own files, and nothing else holds up the exit."""

import os
import signal
import textwrap

import pytest

from samestep.client import Target
from tests.interface import small_jobs
from tests.launcher.test_kept_files import FORMER_GRACE_S, write_program

pytestmark = pytest.mark.slow
RUN = "run", "--coordinators", 1, "--dir", "run"
LONG_S = FORMER_GRACE_S + 3

HELD_CLOCK = """
import sys
from pathlib import Path

if "agent" in sys.orig_argv:
    from samestep.agent.farewell import Farewell

    is_over, clocks = Farewell.is_over, {}

    def is_over_by_held_clock(self, now, efforts):
        shown, timed_at = clocks.get(self, (self._told_at, None))
        is_timed = Path(f"timed-{self._process.pid}").exists()
        shown += now - timed_at if is_timed and timed_at is not None else 0
        if (tick := Path("half-a-second")).exists():
            shown += 0.5
            tick.unlink()
        clocks[self] = shown, now if is_timed else None
        if not (over := is_over(self, shown, efforts)):
            Path("spared").touch()
        return over

    Farewell.is_over = is_over_by_held_clock
"""
TAKE_LONG = f"""
def take_long():
    (mark := Path(f"timed-{{os.getpid()}}")).touch()
    time.sleep({LONG_S})
    mark.unlink()
"""


def hook(shell, text):
    """Every Python process of the job runs this first."""
    (hooks := shell.folder / "hooks").mkdir()
    (hooks / "sitecustomize.py").write_text(text)
    paths = str(hooks), os.environ.get("PYTHONPATH")
    shell.environment["PYTHONPATH"] = os.pathsep.join(filter(None, paths))


def write_timed_program(shell, text):
    """A worker's time to exit runs only in `take_long()`, so a busy machine uses none of it."""
    hook(shell, HELD_CLOCK)
    write_program(shell, TAKE_LONG + textwrap.dedent(text))


def test_a_failure_waits_for_a_long_finally(shell):
    write_timed_program(
        shell,
        """
        try:
            for step, total in job.map_reduce(body):
                state["w"] += job.rank  # The ranks differ, so the job fails.
        finally:
            take_long()
            Path(f"exported-{job.rank}").touch()
        """,
    )
    shell.run(*RUN, "--workers", 2, "train.py", code=4)
    assert (shell.folder / "exported-0").exists()


def test_a_failure_waits_for_a_finally_that_began_before_it(shell):
    write_program(
        shell,
        f"""
        def fail(part):
            if job.rank == 1:
                wait_for("begun")
                sys.exit(3)
            raise OSError

        try:
            list(job.map_reduce(fail))
        finally:
            if job.rank == 0:
                Path("begun").touch()
                wait_for("failed")
                time.sleep({LONG_S})
                Path("exported").touch()
        """,
    )
    job = shell.start(*RUN, "--workers", 2, "train.py")
    shell.until((shell.folder / "begun").exists)
    shell.until(lambda: Target.of_run(shell.folder / "run").status(600).over)
    (shell.folder / "failed").touch()
    job.ends_with(1)
    assert (shell.folder / "exported").exists()


def test_a_resize_waits_for_a_long_finally_though_the_job_ends_meanwhile(shell):
    write_program(
        shell,
        f"""
        try:
            for step, total in job.map_reduce(body):
                if step.number == 3:
                    Path(f"running-{{job.rank}}").touch()
                    wait_for("resized")
                if step.number > 3 and job.world_size == 2:
                    time.sleep(1)
                if job.world_size == 1:
                    wait_for("begun")
        finally:
            if job.rank == 1:
                Path("begun").touch()
                time.sleep({LONG_S})
                Path("exported").touch()
        """,
    )
    job = shell.start(*RUN, "--machines", 2, "train.py")
    shell.until((shell.folder / "running-1").exists)
    shell.run("resize", "--dir", "run", "--machines", 1)
    (shell.folder / "resized").touch()
    job.ends_with(0)
    assert (shell.folder / "exported").exists()


def test_a_replaced_rank_0_ends_an_export_that_outlasts_a_deadline(shell):
    write_program(
        shell,
        f"""
        with job:
            for step, total in job.map_reduce(body):
                pass
        if not Path("first").exists():
            Path("first").write_text(str(os.getppid()))
            wait_for("woken")
            with open("model", "w") as out:
                Path("opened").touch()
                time.sleep({LONG_S})
                out.write("whole")
        else:
            Path("model").write_text("whole")
            wait_for("opened")
        """,
    )
    options = "--checkpoint-dir", "shared", "--spares", 1, "--machine-timeout", 3, "--deadline", 2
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


ENDINGS = {
    "hangs": "time.sleep(999)",
    "is paused": "with job.unhurried(): os.kill(os.getpid(), signal.SIGSTOP)",
    "leaves a thread": "threading.Thread(target=time.sleep, args=[999]).start()",
}


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_stop_kills_a_program_that_will_never_end(shell, ending):
    write_program(
        shell,
        f"""
        import signal, threading
        try:
            list(job.map_reduce(body))
        finally:
            {ENDINGS[ending]}
        """,
    )
    deadline = 0.3 if ending == "hangs" else 6  # 30 times the latter would outlast the test.
    job = shell.run(*RUN, "--until", 5, "--deadline", deadline, "train.py", code=75)
    assert "rank 0 did not exit within" in job.err


def test_an_unhurried_finally_has_any_time(shell):
    write_timed_program(
        shell,
        """
        try:
            list(job.map_reduce(body))
        finally:
            with job.unhurried():
                take_long()
            Path("exported").touch()
        """,
    )
    shell.run(*RUN, "--until", 5, "--deadline", 0.2, "train.py", code=75)
    assert (shell.folder / "exported").exists()


IMPATIENT = """
from samestep.cli.main import main
from samestep.launcher import supervisor

supervisor._EXIT_S = 5
main()
"""
IMPATIENT_ONCE_BEGUN = """
import asyncio, os
from samestep.cli.main import main
from samestep.launcher import supervisor

wind_down, hear_notice = supervisor.Supervisor.wind_down, supervisor.Supervisor._hear_notice

def count_notice(self, pid):
    with open("notices", "a") as notices:
        notices.write(".")
    hear_notice(self, pid)

async def wind_down_once_begun(self, end):
    while not os.path.exists("begun"):
        await asyncio.sleep(0.02)
    await wind_down(self, end)

supervisor._EXIT_S, supervisor.Supervisor.wind_down = 15, wind_down_once_begun
supervisor.Supervisor._hear_notice = count_notice
main()
"""


def test_a_launcher_waits_for_an_agent_that_waits_for_its_program(shell):
    write_program(
        shell,
        """
        try:
            list(job.map_reduce(body))
        finally:
            Path("begun").touch()
            time.sleep(19)
            Path("exported").touch()
        """,
    )
    program = shell.program[0], "-c", IMPATIENT_ONCE_BEGUN
    shell.run(*RUN, "--until", 5, "train.py", program=program, code=75)
    assert (shell.folder / "exported").exists()
    assert len((shell.folder / "notices").read_text()) > 19 / FORMER_GRACE_S


def test_a_paused_agent_gets_no_deadline_at_a_stop(shell):
    options = "--machines", 2, "--machine-timeout", 2, "--deadline", 999
    job = shell.start(*RUN, *options, *shell.endless, program=(shell.program[0], "-c", IMPATIENT))
    status = shell.status_when(lambda now: now.committed_steps > 5 and len(now.agents) == 2)
    os.kill(status.agents[1].pid, signal.SIGSTOP)
    job.signal(signal.SIGTERM)
    job.ends_with(75)


def test_sigterm_ends_a_host_that_has_no_leader(shell):
    shell.environment["SAMESTEP_SECRET"] = shell.secret
    address = shell.address()

    def launch(host):
        place = "--hosts", "127.0.0.[1-2]", "--host", host, "--port", address.rpartition(":")[2]
        options = "--dir", host, "--coordinators", 1, "--deadline", 3, "--machine-timeout", 1
        return shell.start("launch", *place, *options, *shell.endless)

    first, second = launch("127.0.0.1"), launch("127.0.0.2")
    target = Target(None, (address,), shell.secret.encode())
    shell.status_when(lambda now: now.committed_steps > 5, target)
    first.signal(signal.SIGINT)
    first.ends_with(130)
    second.signal(signal.SIGTERM)
    assert second.process.wait(120) in (69, 75)  # The latter if it had just lost its place.


SLOW_SHARE = """
import sys, time

def audit(event, arguments):
    if event == "os.rename" and "shared/step-" in str(arguments[0]):
        time.sleep({})

sys.addaudithook(audit)
"""


def share_slowly(shell, seconds, deadline, code):
    """Runs a finished job again with its first shared folder, where each file takes that long."""
    write_program(shell)
    shell.run(*RUN, "--keep-every", 4, "train.py")
    hook(shell, SLOW_SHARE.format(seconds))
    options = "--keep-every", 4, "--deadline", deadline, "--checkpoint-dir", "shared"
    return shell.run(*RUN, *options, "train.py", code=code)


def test_a_slow_shared_folder_gets_every_earlier_checkpoint(shell):
    share_slowly(shell, 1.6, deadline=5, code=0)
    shell.run("verify", "--dir", "shared")


def test_no_good_end_is_reported_if_a_copy_to_the_shared_folder_hangs(shell):
    assert "could not copy the earlier checkpoints" in share_slowly(shell, 999, 4, code=1).err


def test_a_failure_ends_every_thread_that_waits_for_a_result(shell):
    write_timed_program(
        shell,
        """
        from concurrent.futures import ThreadPoolExecutor

        def wait(step):
            for part in step.parts:
                if step.rank == 1:
                    wait_for("a"), wait_for("b")
                    sys.exit("bad record")
                part.contribute("a", 1.0), part.contribute("b", 1.0)
            with ThreadPoolExecutor(2) as pool:
                return sum(pool.map(lambda key: Path(key).touch() or step.result(key), "ab"))

        try:
            list(job.steps(wait))
        finally:
            Path(f"ended-{job.rank}").touch()
        """,
    )
    assert "did not exit" not in shell.run(*RUN, "--workers", 2, "train.py", code=1).err
    assert (shell.folder / "ended-0").exists()


def test_a_worker_whose_agent_has_gone_does_not_die_of_sigpipe(shell):
    code = """
import signal, socket
from samestep.transport.channel import Channel

signal.signal(signal.SIGPIPE, signal.SIG_DFL)
ours, theirs = socket.socketpair()
channel = Channel(ours.detach(), int)
theirs.close()
channel.queue(1)
channel.flush()
"""
    shell.run(program=(shell.program[0], "-c", code))


def test_exit_handlers_get_their_own_time_after_a_long_finally(shell):
    write_timed_program(
        shell,
        """
        import atexit

        @atexit.register
        def handle():
            for _ in range(5):
                (tick := Path("half-a-second")).touch()
                while tick.exists():
                    time.sleep(0.02)
                Path("spared").unlink(missing_ok=True)
                wait_for("spared")
            Path("handled").touch()

        try:
            list(job.map_reduce(body))
        finally:
            take_long()
        """,
    )
    shell.run(*RUN, "--until", 5, "--deadline", 5, "train.py", code=75)
    assert (shell.folder / "handled").exists()


UNSEEN = """
from samestep.cli.main import main
from samestep.launcher import supervisor

note = supervisor.Supervisor._note

def note_no_agent(self, status):
    status.agents = []  # As if the job had begun and halted between two answers.
    note(self, status)

supervisor.Supervisor._note = note_no_agent
supervisor.Supervisor._hear_notice = lambda self, pid: None  # As if the halt had come first.
supervisor._EXIT_S = 600
main()
"""


def test_a_launcher_waits_for_an_agent_that_no_status_had_shown(shell):
    write_program(
        shell,
        """
        try:
            list(job.map_reduce(body))
        finally:
            time.sleep(3)
            Path("exported").touch()
        """,
    )
    shell.run(*RUN, "--until", 5, "train.py", program=(shell.program[0], "-c", UNSEEN), code=75)
    assert (shell.folder / "exported").exists()


SHOWS_THE_STOP = """
from pathlib import Path
from samestep.cli.main import main
from samestep.protocol.leader.leader import Leader

def request_stop(leader, plain=Leader.request_stop, heard=Path("heard").absolute(), **how):
    plain(leader, **how)
    heard.touch()

Leader.request_stop = request_stop
main()
"""


@pytest.mark.parametrize(("handler", "code"), [("asked.append(1)", 0), ("sys.exit(0)", 75)])
def test_code_after_the_loop_hears_sigterm(shell, handler, code):
    before = f"asked = []; signal.signal(signal.SIGTERM, lambda *_: {handler})"
    after = "once(f'waits-{os.getpid()}')\nwhile not asked: time.sleep(0.02)"
    small_jobs.write(shell, before=before, after=after)
    line = "run", "--dir", "run", "--coordinators", 1, "--workers", 1, "train.py"
    job = shell.start(*line, program=(shell.program[0], "-c", SHOWS_THE_STOP))
    shell.until(lambda: any(shell.folder.glob("waits-*")))
    job.signal(signal.SIGTERM)
    shell.until((shell.folder / "heard").exists)  # Until then, a worker that dies is started again.
    os.kill(int(next(shell.folder.glob("waits-*")).name.removeprefix("waits-")), signal.SIGTERM)
    job.ends_with(code)
