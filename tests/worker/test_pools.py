"""A library's pool has the size of `--threads`, whatever cores its worker has."""

import os
import sys

import pytest

from tests.interface.small_jobs import write

CORES = sorted(os.sched_getaffinity(0))
pytestmark = [pytest.mark.slow, pytest.mark.skipif(len(CORES) < 2, reason="it needs two cores")]
VALUES = "x = np.random.default_rng(0).normal(size=(16384, 64))"
SUMS = {
    "jax": """
import jax
loss = lambda w, b, x: ((jax.numpy.tanh(x @ w + b) - x) ** 2).mean()
sums = lambda: np.vstack(jax.jit(jax.grad(loss, (0, 1)))(x[:64] / 8, x[0], x[:4096]))
""",
    "numba": """
import numba
sums = lambda: np.array(numba.njit(lambda x: x.sum(), parallel=True)(x.ravel()))
""",
    "numpy": "sums = lambda: np.array(x.ravel() @ x.ravel())",
    "scipy": """
from scipy.linalg.blas import ddot
sums = lambda: np.array(ddot(x.ravel(), x.ravel()))
""",
}


def bits(shell, library, cores, *line, **env):
    pytest.importorskip(library)
    after = "print('BITS', sums().tobytes().hex())"
    write(shell, steps=1, before=f"{VALUES}\n{SUMS[library]}", after=after)
    program = "taskset", "-c", ",".join(map(str, CORES[:cores])), sys.executable
    command = shell.run(*line, "train.py", program=program, env={"JAX_PLATFORMS": "cpu", **env})
    return command.out.partition("BITS")[2].split()[0]


@pytest.mark.parametrize(
    ("library", "threads"), [("jax", 1), ("numba", 1), ("numpy", 2), ("scipy", 2)]
)
def test_a_sum_has_the_same_bits_on_one_core_and_on_two(shell, library, threads):
    line = "-m", "samestep", "run", "--coordinators", 1, "--threads", threads, "--dir"
    assert len({bits(shell, library, cores, *line, f"run{cores}") for cores in (1, 2)}) == 1


def test_so_it_has_under_plain_python_with_only_the_variables_of_blas(shell):
    env = dict.fromkeys(("OMP_NUM_THREADS", "MKL_NUM_THREADS", "OPENBLAS_NUM_THREADS"), "1")
    assert len({bits(shell, "jax", cores, PYTHONHASHSEED="0", **env) for cores in (1, 2)}) == 1
