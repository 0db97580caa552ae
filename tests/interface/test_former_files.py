"""A rerun that never comes to its loop leaves a finished export as it was."""

import signal
import sys

import pytest

from tests.interface.small_jobs import result, run, write
from tests.interface.test_carried_data import edit
from tests.interface.test_no_step_left import LOOP

pytestmark = pytest.mark.slow
PROGRAM = """
import os, shutil, time, numpy as np, samestep
from concurrent.futures import ThreadPoolExecutor
{imports}

def fit():
    for _, total in job.map_reduce(lambda part: {{"g": part.ids.sum()}}):
        w[:] += total["g"]

w = np.zeros(1)
data = samestep.Manifest.from_counts([8])
with samestep.join(data, seed=1, global_batch=2, slots=2, state={{"w": w}}) as job:
    if not os.path.exists("done"):
        ThreadPoolExecutor().submit(fit).result()
    if job.rank == 0:
        {export}
        open("reached", "w").close()
    while not os.path.exists("reached") or os.path.exists("hold"):
        time.sleep(0.02)
"""
TEXT = "np.savetxt('out/model', w)"
EXPORTS = {
    "in place": ("", TEXT),
    "by a rename": ("", "np.savetxt('draft', w); os.replace('draft', 'out/model')"),
    "in a new folder": ("", f"shutil.rmtree('out'); os.mkdir('out'); {TEXT}"),
    "torch": ("from torch import save, tensor", "save(tensor(w), 'out/model')"),
    "safetensors": (
        "",
        "from safetensors.numpy import save_file; save_file({'w': w}, 'out/model')",
    ),
}


def finished(shell, way, launch):
    imports, export = EXPORTS[way]
    (shell.folder / "train.py").write_text(PROGRAM.format(imports=imports, export=export))
    (shell.folder / "out").mkdir()
    launch()
    (shell.folder / "reached").rename(shell.folder / "done")
    return exported(shell)


def exported(shell):
    return {each.name: each.read_bytes() for each in (shell.folder / "out").iterdir()}


@pytest.mark.parametrize("way", EXPORTS)
def test_a_skip_that_no_source_shows_keeps_the_export(shell, way):
    if way in ("torch", "safetensors"):
        pytest.importorskip(way)
    export = finished(shell, way, lambda: run(shell))
    assert "was put back" in run(shell, code=2, arguments=["a new argument"]).err
    assert exported(shell) == export and (shell.folder / "reached").exists()
    assert not any(shell.folder.glob("run/*/former-*"))


def test_such_a_skip_is_refused_even_with_no_step_left(shell):
    """A second start would give `first` the last weights, and export zeros."""
    program = PROGRAM.format(imports="", export="np.savetxt('exported', w - first)")
    program = program.replace("    if not os.path", "    first = w.copy()\n    if not os.path")
    (shell.folder / "train.py").write_text(program)
    run(shell, workers=1)
    (shell.folder / "reached").rename(shell.folder / "done")
    assert "never asked its loop for a step" in run(shell, workers=1, code=2).err
    assert float((shell.folder / "exported").read_text()) == 28


def test_so_it_does_with_no_launcher(shell):
    def python(*arguments, code=0):
        options = {"program": [sys.executable], "env": {"SAMESTEP_DIR": "run"}, "code": code}
        return shell.run("train.py", *arguments, **options)

    export = finished(shell, "in place", python)
    assert "was put back" in python("a new argument", code=1).err
    assert exported(shell) == export


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_so_does_a_rerun_that_is_stopped_before_its_skip_shows(shell, number):
    export = finished(shell, "in place", lambda: run(shell, workers=1))
    (shell.folder / "hold").touch()
    job = shell.start("run", "--dir", "run", "--workers", 1, "train.py")
    shell.until((shell.folder / "reached").exists)
    assert exported(shell) != export
    job.signal(number)
    if number == signal.SIGTERM:
        shell.until(lambda: "stopping" in job.err)
        (shell.folder / "hold").unlink()
    shell.until(lambda: job.process.poll() is not None)
    assert job.process.returncode in ((2, 75) if number == signal.SIGTERM else [130])
    assert exported(shell) == export


def test_what_a_second_start_writes_with_the_last_state_stands(shell):
    write(shell, inside="np.savetxt('model', state['w'], '%d'); assert not job.restarted")
    edit(shell, LOOP, f"{LOOP[:-1]} if not job.restarted else ():")
    run(shell, workers=1)
    (model := shell.folder / "model").write_text("an older one")
    run(shell, workers=1, code=1)
    assert model.read_text().split() == ["12", "12"]


def test_what_a_program_writes_on_its_way_to_the_loop_stands(shell):
    write(shell, loop="assert not (n == 9 and os.path.exists('fails'))")
    edit(shell, LOOP, f"print(job.restarted, file=open('log', 'w'), flush=True)\n    {LOOP}")
    run(shell, "--until", 6, workers=1, code=75)
    (shell.folder / "fails").touch()
    run(shell, workers=1, code=1)
    assert (shell.folder / "log").read_text() == "True\n"
    (shell.folder / "fails").unlink()
    assert result(run(shell, workers=1)) == 12
