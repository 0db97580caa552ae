"""What a program is given is its own: it keeps its values in any process, and for any time."""

import os
import resource
import shutil
import subprocess

import pytest

PROGRAM = """
import ctypes, os, numpy as np, samestep

def body(step):
    for part in step.parts:
        buffer = part.buffer("sum", {size}, np.float32)
        buffer[:] = step.number
        part.contribute("sum", buffer)
        part.gather("gather", np.full({size}, step.number, np.float32))
    return dict(buffer=buffer, sum=step.result("sum"), gather=step.result("gather"))

kept, (waiting, go) = [], os.pipe()
manifest = samestep.Manifest.from_counts([{steps}])
with samestep.join(manifest, seed=1, global_batch=1, state=None) as job:
    for step, arrays in job.steps(body):
{loop}
{after}
"""
MANY_ARRAYS = """
import numpy as np, samestep

def body(step):
    for part in step.parts:
        for key in range(300):
            part.gather(str(key), np.full(2048, part.slot, np.float32))
    assert all(step.result(str(key))[-1, 0] == 7 for key in range(300))

manifest = samestep.Manifest.from_counts([24])
with samestep.join(manifest, seed=1, global_batch=8, state=None) as job:
    for _ in job.steps(body):
        pass
"""
FORKS = """
        if step.number == 3 and not (child := {fork}()):
            os.read(waiting, 1)
            os._exit(not (arrays[{name!r}] == 3).all())
"""


def run(shell, *, size, steps, loop, after, **options):
    program = PROGRAM.format(size=size, steps=steps, loop=loop, after=after)
    (shell.folder / "train.py").write_text(program)
    shell.run("run", "--dir", "run", "--coordinators", 1, "train.py", **options)


@pytest.mark.parametrize("fork", ["os.fork", "ctypes.PyDLL(None).fork"])
@pytest.mark.parametrize("size", [30_000, 600_000], ids=["packed", "alone"])
@pytest.mark.parametrize("name", ["sum", "buffer"])
def test_a_forked_child_keeps_the_values_of_its_step(shell, name, size, fork):
    after = "os.write(go, b'!'); assert os.waitpid(child, 0)[1] == 0"
    run(shell, size=size, steps=12, loop=FORKS.format(fork=fork, name=name), after=after)


@pytest.mark.parametrize(("size", "steps", "limit"), [(5000, 300, 200), (530_000, 60, 80)])
def test_kept_results_use_no_descriptors(shell, size, steps, limit):
    run(
        shell,
        size=size,
        steps=steps,
        loop="        kept.append((arrays['sum'], arrays['gather']))",
        after="assert all((each == n).all() for n, pair in enumerate(kept) for each in pair)",
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit)),
    )


@pytest.mark.slow
def test_hundreds_of_arrays_fit_the_manuals_descriptors_without_roots_rights(shell):
    (shell.folder / "train.py").write_text(MANY_ARRAYS)
    rights = "-sys_admin,-sys_resource"
    plain = ["setpriv", "--bounding-set", rights, "--inh-caps", rights] * (os.geteuid() == 0)
    if plain and (not shutil.which("setpriv") or subprocess.call([*plain, "true"])):
        pytest.skip("root cannot give up its rights here")
    shell.run(
        *("run", "--dir", "run", "--coordinators", 1, "--workers", 8, "train.py"),
        program=(*plain, *shell.program),
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (700, 700)),
    )


@pytest.mark.slow
@pytest.mark.parametrize("size", [20_000, 530_000], ids=["packed", "alone"])
def test_kept_buffers_use_no_descriptors(shell, size):
    run(
        shell,
        size=size,
        steps=100,
        loop="        kept.append(arrays['buffer'])",
        after="assert all((each == n).all() for n, each in enumerate(kept))",
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (80, 80)),
    )
