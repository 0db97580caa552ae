"""What an agent runs: a template, which loads NumPy and PyTorch once and forks every worker.

A fork becomes the agent's own child, waits for a rank, and runs the user's program as `__main__`.
The program must behave as it would in a new process. So the template runs none of the program, and
if an import has left the template with a thread or an open file, each fork starts a new
interpreter.
"""

import atexit
import faulthandler
import gc
import json
import os
import signal
import socket
import sys
import time

from samestep.storage import former_files, sources
from samestep.system import given_key, preloads
from samestep.system.collector import lasting
from samestep.system.linux import die_with
from samestep.system.pools import overcommit
from samestep.worker.leaving.signals import leave_sigterm_to_the_agent, listen
from samestep.worker.start import barriers, imports
from samestep.worker.start.program import Program

# A process sets this when it replaces itself with a new interpreter, to run the program at once.
_NEW_INTERPRETER = "SAMESTEP_RESTARTED"


def main() -> None:
    _, agent, *sys.argv = sys.argv
    die_with(int(agent))
    leave_sigterm_to_the_agent()
    faulthandler.enable()
    faulthandler.register(signal.SIGUSR2)
    log = int(os.environ[sources.VARIABLE])
    program = Program(sys.argv, sources.Sources(log))
    overcommit(int(os.environ["OMP_NUM_THREADS"]))
    worker: list[int] = []
    atexit.register(_close_files, worker)  # It runs after the handlers of all later code.
    if not os.environ.pop(_NEW_INTERPRETER, None):
        _run_template(program, int(agent), log)
    del os.environ[sources.VARIABLE]  # A process that the program starts is not part of this job.
    given_key.take()  # Before the program can see it.
    preloads.hide_from_children()
    program.link = int(os.environ["SAMESTEP_AGENT_FD"])
    program.former_files = os.environ.pop(former_files.VARIABLE, "")
    os.set_inheritable(log, False)
    os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
    listen()
    barriers.install(program._calls)
    worker.append(os.getpid())
    try:
        program.run()
    except BaseException as error:
        _end(error)
    else:
        _end(None)


def _close_files(worker: list[int]) -> None:
    if os.getpid() in worker:  # A fork must leave its parent's files alone.
        from samestep.worker.leaving.packed_files import close_packed_files

        close_packed_files()


def _end(error: BaseException | None) -> None:
    from samestep.worker.ending import end_program  # Not earlier, since it imports NumPy.

    end_program(error)


def _run_template(program: Program, agent: int, log: int) -> None:
    """Loads the libraries and forks workers. It returns only in a fork, once that has its rank."""
    first_variables, at_start = dict(os.environ), _count_files_and_threads()
    with lasting():
        imports.load_shared(imports.opening_libraries(program.statements))
    forkable = _count_files_and_threads() == at_start
    atexit.register(gc.unfreeze)  # Or what a frozen object holds, such as a file, is never closed.
    own_variables = {"SAMESTEP_AGENT_FD": str(_fork_on_request(agent))}
    own_variables |= json.loads(sys.stdin.read() or "{}")  # Empty if the agent has gone.
    os.environ.update(own_variables)
    if not forkable:
        os.set_inheritable(log, True)
        variables = first_variables | own_variables | {_NEW_INTERPRETER: "1"}
        os.execve(sys.executable, sys.orig_argv, variables)
    # A new process would seed these from the system, so each fork does too. Python reseeds its own
    # generator after a fork.
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed()
    if torch := sys.modules.get("torch"):
        torch.default_generator.seed()


def _fork_on_request(agent: int) -> int:
    """Returns only in a fork, with the descriptor of its link to the agent."""
    with socket.socket(fileno=os.dup(0)) as requests:
        while True:
            request, descriptors, _, _ = socket.recv_fds(requests, 100, 4)
            if not request:
                os._exit(0)
            if _fork_for(agent):
                break
            for descriptor in descriptors:
                os.close(descriptor)
    *streams, link = descriptors
    for number, stream in enumerate(streams):
        os.dup2(stream, number)
        os.close(stream)
    os.write(0, b"%d" % os.getpid())
    return link


def _count_files_and_threads() -> int:
    """Counts this process's open files and threads.

    It forks first, so as not to count threads that a library stops for a fork, as OpenBLAS does.
    """
    os.waitpid(os.fork() or os._exit(0), 0)
    return len(os.listdir("/proc/self/fd")) + len(os.listdir("/proc/self/task"))


def _fork_for(agent: int) -> bool:
    """Forks twice, so that the agent adopts the new process. Returns True in that process."""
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
