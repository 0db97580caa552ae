"""What an agent runs: a template, which loads NumPy and PyTorch once and forks every worker.

A fork becomes the agent's own child, waits for a rank, and runs the user's program as `__main__`.
It must not be able to tell that it was forked: the template itself runs none of the program, and
if an import has left it with a thread or an open file, each fork starts a new interpreter.
"""

import faulthandler
import gc
import json
import os
import signal
import socket
import sys
import time

from samestep.storage import sources
from samestep.transport.linux import die_with
from samestep.worker import imports
from samestep.worker.program import Program


def main() -> None:
    _, agent, *sys.argv = sys.argv
    die_with(int(agent))
    # A scheduler sends SIGTERM to every process. The agent answers it, with a checkpoint.
    signal.signal(signal.SIGTERM, lambda *_: None)
    faulthandler.enable()
    faulthandler.register(signal.SIGUSR2)
    log = int(os.environ[sources.VARIABLE])
    program = Program(sys.argv, sources.Sources(log))
    if not os.environ.pop("SAMESTEP_RESTARTED", None):
        _serve(program, int(agent))
    del os.environ[sources.VARIABLE]  # What the program starts is no part of this job.
    os.set_inheritable(log, False)
    os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
    os.environ.update(json.loads(sys.stdin.read() or "{}"))  # Empty if the agent has gone.
    try:
        program.run()
    except BaseException as error:
        _end(error)
    else:
        _end(None)


def _end(error: BaseException | None) -> None:
    from samestep.worker.ending import end_program  # Not earlier, since it imports NumPy.

    end_program(error)


def _serve(program: Program, agent: int) -> None:
    """Forks on each request. Returns only in a fork."""
    requests, at_start = socket.socket(fileno=os.dup(0)), _holdings()
    imports.load_shared(program.statements)
    gc.freeze()  # Or each fork's first collection would write to, and so copy, every object.
    forkable = _holdings() == at_start
    while True:
        request, descriptors, _, _ = socket.recv_fds(requests, 100, 4)
        if not request:
            os._exit(0)
        if _fork_for(agent):
            break
        for descriptor in descriptors:
            os.close(descriptor)
    requests.close()
    *streams, link = descriptors
    for number, stream in enumerate(streams):
        os.dup2(stream, number)
        os.close(stream)
    os.environ["SAMESTEP_AGENT_FD"] = str(link)
    os.write(0, b"%d" % os.getpid())
    if not forkable:
        os.execve(sys.executable, sys.orig_argv, os.environ | {"SAMESTEP_RESTARTED": "1"})
    # Each process would have seeded these from the system. Python reseeds its own.
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed()
    if torch := sys.modules.get("torch"):
        torch.default_generator.seed()


def _holdings() -> int:
    """Open files and threads, less those that a library stops for a fork, as OpenBLAS does."""
    os.waitpid(os.fork() or os._exit(0), 0)
    return len(os.listdir("/proc/self/fd")) + len(os.listdir("/proc/self/task"))


def _fork_for(agent: int) -> bool:
    """Makes an orphan for the agent to adopt, and returns True in it."""
    if parent := os.fork():
        os.waitpid(parent, 0)
        return False
    parent = os.getpid()
    if os.fork():
        os._exit(0)
    while os.getppid() == parent:
        time.sleep(0.0005)
    die_with(agent)
    os.setsid()
    return True


if __name__ == "__main__":
    main()
