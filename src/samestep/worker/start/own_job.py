"""Starts a job for a program that was run as `python train.py`, and makes it the only worker.

The job is an ordinary `samestep run`, whose agent is given this process and starts no other. So the
loop is the same, while the terminal, the debugger and the tracebacks stay Python's own. See
journal/no-launcher.md.
"""

import atexit
import os
import shlex
import socket
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path

from samestep.core.errors import JobFailed, UsageError
from samestep.device import visible
from samestep.state.tensors import imported_torch
from samestep.system.own_code import name_script
from samestep.system.pools import POOLS, overcommit, with_threads
from samestep.transport.access import SECRET_VARIABLE
from samestep.transport.memory import raise_descriptor_limit
from samestep.worker.start import restart

FOLDER_VARIABLE = "SAMESTEP_DIR"
_RUNS = Path("samestep-runs")
# Other launchers say in these how many copies of the program they have started.
_COPIES = "WORLD_SIZE", "SLURM_STEP_NUM_TASKS", "OMPI_COMM_WORLD_SIZE", "PMI_SIZE"
_PATIENCE_S = 1e6  # In effect there is no deadline, since the program may be sitting in a debugger.
_ends: list[Callable[[], None]] = []


def start_own_job() -> int:
    """Returns the descriptor of the link to the job's agent. The job ends with this process."""
    script = sys.argv[0] or "python"
    if name := next((each for each in _COPIES if os.environ.get(each, "1") != "1"), None):
        raise UsageError(
            f"${name} says that another launcher has started this program, and each copy would "
            f"train alone. Use: samestep run --workers 4 --dir RUN {Path(script).name}"
        )
    restart.restart_at_join()
    folder = os.environ.pop(FOLDER_VARIABLE, None) or _new_folder(Path(script).stem.lstrip("-"))
    print(f"samestep: this process is the only worker of the job in {folder}", file=sys.stderr)
    name_script(script)
    raise_descriptor_limit()
    _compute_as_a_worker_does()
    ours, theirs = socket.socketpair()
    with theirs:
        options = [f"--dir={folder}", f"--caller={theirs.fileno()}", f"--deadline={_PATIENCE_S}"]
        options += ["--no-self-test"]
        launcher = subprocess.Popen(
            [sys.executable, "-P", "-m", "samestep", "run", *options, "--", script],
            stdin=subprocess.DEVNULL,
            pass_fds=[theirs.fileno()],
            start_new_session=True,  # Ctrl-C is for the program alone.
        )
    os.environ.pop(SECRET_VARIABLE, None)  # Training code often logs its whole environment.
    atexit.register(_explain_options, folder)  # It runs after `_end`.
    _ends.append(partial(_end, ours, launcher, os.getpid()))
    atexit.register(end)
    return os.dup(ours.fileno())


def is_running() -> bool:
    return bool(_ends)


def end() -> None:
    if _ends:
        _ends.pop()()


def _new_folder(name: str) -> str:
    for number in count(1):
        try:
            (folder := _RUNS / f"{name}-{number}").mkdir(parents=True)
            break
        except OSError as error:
            if not os.path.lexists(folder):
                raise UsageError(
                    f"cannot make {folder}: {error.strerror}. Name a folder in ${FOLDER_VARIABLE}"
                ) from None
    return str(folder)


def _compute_as_a_worker_does() -> None:
    """The number of threads can change a result's bits, so it must be that of `samestep run`."""
    os.environ.update(RANK="0", LOCAL_RANK="0", WORLD_SIZE="1")
    threads = restart.threads()
    for name, value in (visible.DEFAULTS | dict.fromkeys(POOLS, str(threads))).items():
        os.environ.setdefault(name, value)
    overcommit(threads)
    if restart.started_as_worker():
        return
    from threadpoolctl import threadpool_limits  # Only here, since it changes the environment.

    os.environ.update(with_threads(os.environ, threads))
    threadpool_limits(threads)
    if torch := imported_torch():
        torch.init_num_threads()  # A number that the program has set itself comes back.
        torch.set_num_threads(torch.get_num_threads())


def _end(link: socket.socket, launcher: subprocess.Popen[bytes], owner: int) -> None:
    """Tells the agent that its worker has exited, and waits until the job's processes are gone."""
    if os.getpid() == owner:
        with suppress(OSError, ValueError):
            sys.stdout.flush()
        with link, suppress(OSError):
            link.shutdown(socket.SHUT_RDWR)
        launcher.wait()


def _explain_options(folder: str) -> None:
    """The job's last words may advise an option, which plain `python` cannot be given."""
    error = getattr(sys, "last_value", None)
    if isinstance(error, JobFailed) and " --" in str(error):
        line = ["samestep", "run", "--dir", folder, "OPTION", *restart.first_command()[0]]
        print(f"samestep: to give an option, go on with: {shlex.join(line)}", file=sys.stderr)
