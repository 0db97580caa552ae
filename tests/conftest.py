"""Real `samestep` processes. Every test ends with a check that it left none behind."""

import fcntl
import functools
import hashlib
import json
import os
import pickle
import re
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from importlib.util import find_spec
from pathlib import Path

import pytest

from samestep.client import Target
from samestep.core.errors import SamestepError
from samestep.launcher.local import reserve_port
from samestep.state.outside import (
    former_paths,
    judge,
    made_texts,
    modules,
    older,
    relative,
    timings,
)
from samestep.state.outside.foresight import writes

PATIENCE_S = 120  # Only a hang takes this long.

collect_ignore = [] if find_spec("torch") else ["device"]  # Its fixtures import torch.
PROGRESS = re.compile(r"samestep: (step [\d,]+(/[\d,]+)?(, .*)?|no leader answered .*)")


class Command:
    def __init__(self, arguments, folder, name, **popen):
        self._out, self._err = folder / f"{name}.out", folder / f"{name}.err"
        with self._out.open("wb") as out, self._err.open("wb") as err:
            streams = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": err}
            self.process = subprocess.Popen(arguments, **{"cwd": folder} | streams | popen)
        self.signal = self.process.send_signal

    @property
    def out(self):
        return self._out.read_text()

    @property
    def err(self):
        return self._err.read_text()

    @property
    def messages(self):
        """The lines of `err` but those of progress, which depend on how long the command took."""
        return [line for line in self.err.splitlines() if not PROGRESS.fullmatch(line)]

    @property
    def json(self):
        return json.loads(self.out)

    def ends_with(self, code):
        assert self.process.wait(PATIENCE_S) == code, self.err
        return self


class Shell:
    program = sys.executable, "-m", "samestep"
    script = str(Path(__file__).parent / "cli" / "counting_job.py")
    endless = script, "--steps", "1000000"
    secret = "a secret that is long enough"
    total = sum(range(160))  # After the script's 20 steps, which are one epoch.

    def __init__(self, folder, stack):
        self.folder, self._stack = folder, stack
        self.commands = []
        self.environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(("SAMESTEP_", "SLURM"))
        } | {"TEST_FOLDER": str(folder)}

    def start(self, *arguments, program=program, env=None, **popen):
        line, env = [*program, *map(str, arguments)], self.environment | (env or {})
        self.commands.append(Command(line, self.folder, len(self.commands), env=env, **popen))
        return self.commands[-1]

    def run(self, *arguments, code=0, **options):
        return self.start(*arguments, **options).ends_with(code)

    def address(self):
        return reserve_port(self._stack)

    def connect(self, address):
        host, port = address.split(":")
        return self._stack.enter_context(socket.create_connection((host, port), PATIENCE_S))

    def until(self, condition):
        give_up = time.monotonic() + PATIENCE_S
        while not (value := condition()):
            assert time.monotonic() < give_up, [command.err for command in self.commands]
            time.sleep(0.05)
        return value

    def status_when(self, condition, job="run"):
        """The first status of a live job that meets the condition."""
        target = job if isinstance(job, Target) else Target.of_run(self.folder / job)

        def met():
            with suppress(SamestepError):
                status = target.status()
                return status if not status.over and condition(status) else None

        return self.until(met)

    def await_copies(self, path):
        """Waits until every launch has copied this module, which its first template does."""

        def all_have_it():
            with suppress(OSError):
                links = (x for pid in self.processes() for x in Path(f"/proc/{pid}/fd").iterdir())
                logs = [x for x in links if os.path.realpath(x).startswith("/memfd:sources")]
                return logs and all(bytes(path) in log.read_bytes() for log in logs)

        self.until(all_have_it)

    def committed_steps(self):
        return Target.of_run(self.folder / "run").status().committed_steps

    def processes(self):
        """All that descend from this test's commands, even orphans."""
        mark, found = f"TEST_FOLDER={self.folder}".encode(), []
        for pid in filter(str.isdecimal, os.listdir("/proc")):
            with suppress(OSError):
                if mark in Path(f"/proc/{pid}/environ").read_bytes().split(b"\0"):
                    found.append(int(pid))
        return found


@pytest.fixture
def shell(tmp_path):
    with ExitStack() as stack:
        shell = Shell(tmp_path, stack)
        yield shell
    left = shell.processes()
    for pid in left:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    for command in shell.commands:
        command.process.wait()
    assert left == []


@pytest.fixture(scope="session")
def common_folder(tmp_path_factory, pytestconfig):
    """The same for all workers of one pytest run."""
    folder = tmp_path_factory.getbasetemp()
    return folder.parent if hasattr(pytestconfig, "workerinput") else folder


@pytest.fixture(scope="session", autouse=True)
def _no_notes_in_the_real_home(common_folder):
    os.environ["XDG_STATE_HOME"] = str(common_folder / "state")


@pytest.fixture(autouse=True)
def _other_tests_are_no_part_of_a_program(request):
    """Or each program that runs in this process would have the whole suite's source read.

    Nor is any other module from before the test, or its result would depend on what ran before.
    """
    earlier, root = sys.modules.copy(), request.config.rootpath

    def own_modules(find=modules.own_modules):
        new = ((name, x) for name, x in find().items() if earlier.get(name) is not x)
        return {name: x for name, x in new if not Path(x.__file__).is_relative_to(root)}

    def own_sources(find=relative.own_sources):
        files = {str(request.path), *(each.__file__ for each in own_modules().values())}
        return {file: text for file, text in find().items() if file in files}

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(modules, "own_modules", own_modules)
        for module in former_paths, judge, made_texts, older, relative, timings, writes:
            patch.setattr(module, "own_sources", own_sources)
        yield


@pytest.fixture(scope="session")
def cached(common_folder):
    """Like `functools.cache`, for all workers of one pytest run. Runs without faults use it.

    The key is the function's name and its arguments' `repr`, so nothing else may decide its result.
    """

    def call(function, *arguments, **keywords):
        key = function.__module__, function.__qualname__, arguments, sorted(keywords.items())
        path = common_folder / f"cached-{hashlib.sha256(repr(key).encode()).hexdigest()}"
        with path.with_suffix(".lock").open("w") as lock:
            fcntl.lockf(lock, fcntl.LOCK_EX)
            if not path.exists():
                path.write_bytes(pickle.dumps(function(*arguments, **keywords)))
            return pickle.loads(path.read_bytes())

    return lambda function: functools.partial(call, function)
