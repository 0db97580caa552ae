"""A replacement loads libraries just as a first worker did. Each job's rank 1 is killed once."""

import os

import pytest

pytestmark = pytest.mark.slow

JOB = """
import {imports}, os, time, samestep
{setup}
state, data = dict(x=0), samestep.Manifest.from_counts([20])
with samestep.join(data, seed=1, global_batch=2, state=state) as job:
    for step, total in job.map_reduce(lambda part: dict(x=value)):
        state["x"] += total["x"]
        if step.number == 5 and job.rank == 1 and os.path.exists("doomed"):
            os.remove("doomed")
            with job.unhurried():
                time.sleep({wait})  # Anything that an agent loads ahead has time to load.
            os.kill(os.getpid(), 9)
"""


def a_kill_changes_nothing(shell, library, imports="library", setup="value = library.x", wait=5):
    folder = shell.folder / "site-packages"
    folder.mkdir()
    (folder / "library.py").write_text("import __main__, os\n" + library)
    shell.environment["PYTHONPATH"] = os.pathsep.join([str(folder), os.getenv("PYTHONPATH", "")])
    (shell.folder / "job.py").write_text(JOB.format(imports=imports, setup=setup, wait=wait))
    calm = shell.run("run", "--dir", "calm", "--workers", 2, "job.py")
    (shell.folder / "doomed").touch()
    assert shell.run("run", "--dir", "run", "--workers", 2, "job.py").out == calm.out


def test_a_function_of_a_library_that_configures_torch(shell):
    pytest.importorskip("torch")
    library = "def no_compiling(): os.environ['TORCH_COMPILE_DISABLE'] = '1'"
    setup = (
        "library.no_compiling()\n"
        "f = torch.compile(lambda x: x + torch.compiler.is_compiling(), backend='eager')\n"
        "value = float(f(torch.ones(1)))"
    )
    a_kill_changes_nothing(shell, library, "torch, library", setup, wait=15)


def test_a_library_that_looks_beside_the_script(shell):
    beside = "os.path.join(os.path.dirname(__main__.__file__), 'site-packages')"
    a_kill_changes_nothing(shell, f"x = int(os.path.exists({beside}))")


def test_a_library_that_copies_the_variables_one_by_one(shell):
    copy = "{name.lower(): value for name, value in os.environ.items()}"
    a_kill_changes_nothing(shell, f"x = int({copy}.get('world_size', 1))")


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="Workers would share all the cores")
def test_a_library_that_counts_its_cores(shell):
    a_kill_changes_nothing(shell, "x = len(os.sched_getaffinity(0))")
