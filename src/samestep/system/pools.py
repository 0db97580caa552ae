"""Gives the libraries' pools of threads the size that `--threads` says.

A pool cuts a sum into one piece for each thread, and left alone it has a thread for each core. This
module imports only the standard library. See journal/bugs/jax-bits-depend-on-workers.md.
"""

import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager

from samestep.system.cores import CORES
from samestep.system.late_imports import around_import

THREAD_VARIABLES = "OMP_NUM_THREADS", "MKL_NUM_THREADS", "OPENBLAS_NUM_THREADS"
"""BLIS, numexpr, pyarrow and scikit-learn read the first. Schedulers set them by the cores."""

POOLS = {
    "PJRT_NPROC": "jax",
    "NUMBA_NUM_THREADS": "numba",
    "TF_NUM_INTRAOP_THREADS": "tensorflow",
    "POLARS_MAX_THREADS": "polars",
    "RAYON_NUM_THREADS": None,  # Any library that is written in Rust may read it.
}
"""Further variables, with the modules that read them. A value that the user has given stays."""


def with_threads(variables: Mapping[str, str], threads: int) -> dict[str, str]:
    count = str(threads)
    return {**dict.fromkeys(POOLS, count), **variables, **dict.fromkeys(THREAD_VARIABLES, count)}


def overcommit(threads: int) -> None:
    """OpenBLAS takes no more threads from its variable than there are cores, but obeys a call."""

    def tell() -> None:
        from threadpoolctl import ThreadpoolController  # Only here: it changes the environment.

        ThreadpoolController().select(internal_api="openblas").limit(limits=threads)

    @contextmanager
    def loading() -> Iterator[None]:
        yield
        tell()

    if threads > len(CORES):
        for name in "numpy", "scipy.linalg":  # Each brings a copy of its own.
            if name in sys.modules:
                tell()
            else:
                around_import(name, loading)
