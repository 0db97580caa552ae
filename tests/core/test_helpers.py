"""Folds that are shared among helper threads. Helpers never leave, so they get a process."""

import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from samestep.core.arithmetic import DTYPES, fold, help_fold, result_dtype

CASES = [
    (name, op, length)
    for name, op in [("float32", "sum"), ("bfloat16", "mean"), ("int8", "sum"), ("float64", "min")]
    for length in (131_071, 131_072, 400_003)
]


def folded(case):
    name, op, length = case
    random = np.random.default_rng(length)
    inputs = [random.normal(0, 30, length).astype(DTYPES[name]) for _ in range(3)]
    out = np.zeros(length, result_dtype(DTYPES[name], op))
    return fold(out, inputs, bytes([0, 1, 1]), op, leaves=3, offset=64), out.tobytes()


def test_helpers_change_no_bit_even_when_several_folds_run_at_once():
    subprocess.run([sys.executable, __file__], check=True, timeout=120)


if __name__ == "__main__":
    alone = list(map(folded, CASES))
    for _ in range(3):
        threading.Thread(target=help_fold, daemon=True).start()
    with ThreadPoolExecutor(4) as callers:
        assert list(callers.map(folded, CASES * 3)) == alone * 3
