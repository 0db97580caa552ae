"""A machine that computes wrongly. The program plants the fault while the file `faulty` exists."""

import re

import pytest

from tests.interface.small_jobs import result, run, write
from tests.open.expected import expect, open_bug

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


@pytest.mark.parametrize(
    "test",
    [
        "job.rank < 2",
        pytest.param("min(job.rank, 2) < 2", marks=open_bug("07-lone-survivor-drift-rest")),
    ],
)
def test_a_change_on_two_ranks_stops_the_job_though_the_third_dies_in_that_pass(shell, test):
    loop = f"""
    if n == 9 and {test}:
        state["w"] += 1000
    if n == 9 and job.rank == 2:
        die_once()
    """
    write(shell, loop=loop)
    job = ended(shell)
    assert (shell.folder / "died").exists()
    expect(job.process.returncode == 4)


@pytest.mark.parametrize("audit", [0, 0.01])
def test_the_fork_after_a_failed_proof_lies_before_a_lasting_fault(shell, audit):
    before = """
    is_faulty = os.environ["RANK"] == "0" and not os.path.exists("died")
    gradient = lambda part: {"g": np.ones(2) * (1 + (is_faulty and part.step >= 3))}
    """
    write(shell, before=before, loop="if (n, job.rank) == (9, 2): die_once()")
    line = *JOB[:-1], "--no-self-test", "--audit", audit
    shell.run(*line, "--until", 6, "train.py", code=75)  # Its checkpoints have the fault.
    halted = shell.run(*line, "train.py", code=4)
    (fork,) = re.findall(r"`samestep (fork [^`]*)`", halted.messages[-1])
    shell.run(*fork.replace("RUN", "run").replace("NEW", "fork").split())
    assert result(run(shell, folder="fork")) == 12


@open_bug("single-change-taken-for-a-fault-rest")
def test_a_programs_single_change_of_one_bit_is_not_undone_unasked(shell):
    loop = "if (n, job.rank) == (7, 1) and once('changed'): state['rates'][0] = 1.25"
    write(shell, before="state['rates'] = np.ones(2)", loop=loop)
    expect(ended(shell).process.returncode == 4)
