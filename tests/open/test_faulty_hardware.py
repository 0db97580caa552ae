"""A machine that computes wrongly. The program plants the fault while the file `faulty` exists."""

import re

import pytest

from tests.interface.small_jobs import result, run, write

pytestmark = pytest.mark.slow
# A state of 4 MiB is not compared at every step.
BEFORE = """
state["ballast"] = np.ones(1 << 20, np.float32)
is_faulty = lambda: job.rank == 2 and os.path.exists("faulty")
gradient = lambda part: {"g": state["ballast"][:2] * scale(part)}
"""
FLIP = "if n == 70 and is_faulty(): state['ballast'].view(np.uint32)[0] ^= 1 << 22"
# A checkpoint or a time-out would add a comparison, and could do so just after the flip.
UNTIMED = "--checkpoint-every", 100_000, "--machine-timeout", 600, "--deadline", 600
JOB = "run", "--dir", "run", "--coordinators", 1, "--machines", 3, *UNTIMED, "train.py"


def on_faulty_hardware(shell, *, scale="1", loop=""):
    write(shell, before=f"{BEFORE}scale = lambda part: {scale}", loop=loop, steps=140)
    (shell.folder / "faulty").touch()
    job = ended(shell)
    (shell.folder / "faulty").unlink()
    return job


def ended(shell):
    job = shell.start(*JOB)
    shell.until(lambda: job.process.poll() is not None)
    assert job.process.returncode in (0, 4), job.err
    return job


def test_each_message_after_a_flipped_bit_has_a_fork_that_gives_the_right_model(shell):
    halts = on_faulty_hardware(shell, loop=FLIP), ended(shell), ended(shell)
    for number, halt in enumerate(halts):
        assert "hardware" in halt.ends_with(4).err
        (line,) = re.findall(r"`samestep (fork [^`]*)`", halt.messages[-1])
        shell.run(*line.replace("RUN", "run").replace("NEW", f"fork{number}").split())
        assert result(run(shell, folder=f"fork{number}")) == 140
