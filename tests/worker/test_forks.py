"""Workers are forks of a template, and no program can tell."""

import json
import os
import signal
import textwrap
from pathlib import Path

import psutil
import pytest

RUN = "run", "--dir", "run", "--coordinators", 1, "--no-self-test"  # These tests count starts.
LOOP = """
with samestep.join(
    samestep.Manifest.from_counts([100]), seed=1, global_batch=4, steps=STEPS, state=None
) as job:
    for step, total in job.map_reduce(lambda part: {"count": len(part.ids)}):
        pass
"""


def write(path, text, steps=None):
    path.parent.mkdir(parents=True, exist_ok=True)
    loop = "" if steps is None else LOOP.replace("STEPS", str(steps))
    path.write_text(textwrap.dedent(text) + loop)
    return path


def said(command):
    """What each rank printed, by rank."""
    lines = sorted(line for line in command.out.splitlines() if line.startswith("[rank"))
    return [json.loads(line.partition("] ")[2]) for line in lines]


def stand_in_for_torch(shell, text):
    """The variables that make `import torch` run `text`."""
    head = """
        import os, threading, time, types
        __version__, get_num_threads, importer = "0", int, os.getpid()
        default_generator = types.SimpleNamespace(seed=int, manual_seed=int)
        backends = types.SimpleNamespace(cpu=types.SimpleNamespace(get_cpu_capability=str))
        cuda = types.SimpleNamespace(device_count=int)
        _C = types.SimpleNamespace(_jit_set_profiling_mode=int, _jit_set_num_profiled_runs=int)
        Tensor, Generator, Size, UntypedStorage = (type("Any", (), {}) for _ in range(4))
        dtype, device, nn = Size, Size, types.SimpleNamespace(Module=Size, Parameter=Size)
    """
    folder = shell.folder / "site-packages"
    write(folder / "torch.py", textwrap.dedent(head) + text)
    return {"PYTHONPATH": os.pathsep.join([str(folder), os.environ.get("PYTHONPATH", "")])}


def children(pid):
    """The oldest first."""
    return [int(each) for each in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def test_workers_share_a_library_but_not_their_draws_or_their_own_modules(shell):
    write(shell.folder / "own.py", "import os; importer = os.getpid()")
    program = """
        import json, os, random
        import numpy, torch, own, samestep
        shared = [each.importer != os.getpid() for each in (torch, own)]
        print(json.dumps([shared, random.random(), numpy.random.random()]))
    """
    script, env = write(shell.folder / "job.py", program, steps=1), stand_in_for_torch(shell, "")
    first, second = said(shell.run(*RUN, "--workers", 2, script, env=env))
    assert first[0] == second[0] == [True, False]
    assert first[1] != second[1] and first[2] != second[2]


@pytest.mark.parametrize("folder", [".", "site-packages"])
def test_a_module_that_comes_first_may_set_variables_for_a_library(shell, folder):
    write(shell.folder / folder / "setter.py", "import os; os.environ['SET'] = 'a'")
    program = """
        import json, setter, torch, samestep
        print(json.dumps(torch.seen))
    """
    script = write(shell.folder / "job.py", program, steps=1)
    env = stand_in_for_torch(shell, "seen = os.getenv('SET')")
    assert said(shell.run(*RUN, script, env=env)) == ["a"]


def test_an_import_that_follows_a_look_at_the_rank_is_not_shared(shell):
    program = """
        import json, os
        os.environ["DEVICE"] = os.environ.get("LOCAL_RANK", "0")
        import torch, samestep
        print(json.dumps(torch.device))
    """
    script = write(shell.folder / "job.py", program, steps=1)
    env = stand_in_for_torch(shell, "device = os.environ['DEVICE']")
    assert said(shell.run(*RUN, "--workers", 2, script, env=env)) == ["0", "1"]


@pytest.mark.parametrize(
    "holds",
    ["threading.Thread(target=time.sleep, args=[999], daemon=True).start()", "f = open(__file__)"],
)
def test_an_import_that_holds_a_thread_or_a_file_is_not_shared(shell, holds):
    program = """
        import json, os, torch, samestep
        print(json.dumps(torch.importer == os.getpid()))
    """
    script, env = write(shell.folder / "job.py", program, steps=1), stand_in_for_torch(shell, holds)
    assert said(shell.run(*RUN, "--workers", 2, script, env=env)) == [True, True]


@pytest.mark.slow
@pytest.mark.parametrize("value", ["'1'", "os.environ['RANK']"])
def test_a_replacement_loads_nothing_ahead_of_the_program(shell, value):
    env = stand_in_for_torch(shell, "seen, early = os.getenv('SET'), b'RANK' not in os.environb")
    program = f"""
        import json, os
        os.environ["SET"] = {value}
        import torch, samestep
        del os.environ["SET"]
        print(json.dumps([os.environ["RANK"], torch.seen, torch.early]))
    """
    script = write(shell.folder / "job.py", program, steps=10**9)
    run = shell.start(*RUN, "--workers", 2, script, env=env)
    before = shell.status_when(lambda now: now.committed_steps and all(w.pid for w in now.workers))
    os.kill(before.workers[1].pid, signal.SIGKILL)
    shell.status_when(lambda now: now.view > before.view)
    shell.until(lambda: len(said(run)) == 3)
    shell.run("stop", "--dir", "run")
    assert sorted(said(run.ends_with(75)))[1:] == [["1", "1", False]] * 2


@pytest.mark.slow
@pytest.mark.parametrize("look", ["os.getenv('RANK')", "os.environ.copy().get('RANK')"])
def test_a_replacement_has_its_rank_before_any_library_that_is_not_shared(shell, look):
    env = stand_in_for_torch(shell, "")
    write(shell.folder / "site-packages/plain.py", "import os; early = b'RANK' not in os.environb")
    write(shell.folder / "site-packages/ranked.py", f"import os; rank = {look}")
    program = """
        import json, plain
        import ranked, samestep
        print(json.dumps([ranked.rank, plain.early]))
    """
    script = write(shell.folder / "job.py", program, steps=10**9)
    run = shell.start(*RUN, "--workers", 2, script, env=env)
    before = shell.status_when(lambda now: now.committed_steps and all(w.pid for w in now.workers))
    os.kill(before.workers[1].pid, signal.SIGKILL)
    shell.until(lambda: len(said(run)) == 3)
    shell.run("stop", "--dir", "run")
    assert sorted(said(run.ends_with(75))) == [["0", False], ["1", False], ["1", False]]


@pytest.mark.slow
def test_a_rank_that_is_new_to_a_machine_sets_its_own_variables(shell):
    env = stand_in_for_torch(shell, "seen = os.getenv('SET')")
    program = """
        import json, os
        if os.environ["RANK"] == "0":
            os.environ["SET"] = "1"
        import torch, samestep
        print(json.dumps([os.environ["RANK"], torch.seen]))
    """
    script = write(shell.folder / "job.py", program, steps=10**9)
    shape = "--workers", 1, "--machines", 2, "--min-machines", 1, "--machine-timeout", 2
    run = shell.start(*RUN, *shape, script, env=env)
    before = shell.status_when(
        lambda now: now.committed_steps and len([w for w in now.workers if w.pid]) == 2
    )
    silent = psutil.Process(before.workers[0].pid).parent()
    silent.suspend()
    shell.status_when(lambda now: now.world_size == 1)
    # The other worker has read its rank, so a new process takes rank 0.
    shell.until(lambda: [rank for rank, _ in said(run)].count("0") > 1)
    silent.resume()
    shell.run("stop", "--dir", "run")
    assert {seen for rank, seen in said(run.ends_with(75)) if rank == "0"} == {"1"}


@pytest.mark.slow
def test_workers_outlive_their_template_and_leave_no_zombies(shell):
    program = """
        import subprocess, samestep
        helper = subprocess.Popen(["sleep", "999"])
    """
    run = shell.start(*RUN, "--workers", 2, write(shell.folder / "job.py", program, steps=10**9))
    before = shell.status_when(lambda now: now.committed_steps and all(w.pid for w in now.workers))
    agent, (kept, victim) = before.agents[0].pid, (each.pid for each in before.workers)
    (helper,) = children(victim)
    for pid in *(set(children(agent)) - {kept, victim}), victim:
        os.kill(pid, signal.SIGKILL)
    steps = shell.status_when(lambda now: now.view > before.view).committed_steps
    after = shell.status_when(lambda now: now.committed_steps > steps)
    assert after.workers[0].pid == kept
    shell.until(lambda: not Path(f"/proc/{helper}").exists())
    shell.run("stop", "--dir", "run")
    run.ends_with(75)


@pytest.mark.slow
def test_a_template_that_hangs_is_replaced(shell):
    run = shell.start(*RUN, "--workers", 2, "--deadline", 0.5, *shell.endless)
    before = shell.status_when(lambda now: now.committed_steps and all(w.pid for w in now.workers))
    agent, workers = before.agents[0].pid, {each.pid for each in before.workers}
    (template,) = set(children(agent)) - workers
    os.kill(template, signal.SIGSTOP)
    os.kill(max(workers), signal.SIGKILL)
    steps = shell.status_when(lambda now: now.view > before.view).committed_steps
    shell.status_when(lambda now: now.committed_steps > steps)
    shell.run("stop", "--dir", "run")
    run.ends_with(75)
