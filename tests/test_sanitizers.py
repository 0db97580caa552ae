"""Runs the tests of the C modules again, on builds that stop at any bad access or data race."""

import os
import shutil
import subprocess
import sys
import sysconfig
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
DATA_PATH = "tests/faults/test_data_path.py"
# Sanitizers make a test up to ten times slower, so they get the first seeds alone.
LATER_SEEDS = {
    "test_every_machine_gets_the_bits_of_the_tree": range(16, 60),
    "test_a_cancelled_transfer_never_reaches_the_next_attempt": range(3, 12),
}
THREADS = [
    DATA_PATH,
    f"--deselect={DATA_PATH}::test_an_early_chunk_may_be_larger_than_any_frame",
    *(f"--deselect={DATA_PATH}::{test}[{n}]" for test, rest in LATER_SEEDS.items() for n in rest),
]
LOOPS = ["tests/core/test_arithmetic.py", "tests/core/test_scan.py", "tests/data/test_lines.py"]
LOOPS += ["tests/faults/test_strangers.py", "tests/worker/test_differences.py"]


def output_of(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout[-6000:] + done.stderr[-6000:]
    return done.stdout.strip()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("sanitizers", "runtime", "tests"),
    [("address,undefined", "libasan.so", THREADS + LOOPS), ("thread", "libtsan.so", THREADS)],
    ids=["memory", "threads"],
)
def test_the_sanitizers_find_nothing(tmp_path, sanitizers, runtime, tests):
    runtime = output_of("cc", f"-print-file-name={runtime}")
    if not os.path.isabs(runtime):
        pytest.skip(f"the C compiler has no {runtime}")
    package = shutil.copytree(
        ROOT / "src" / "samestep", tmp_path / "samestep", ignore=shutil.ignore_patterns("*.so")
    )
    flags = "-O1", "-g", "-shared", "-fPIC", "-ffp-contract=off", "-fno-sanitize-recover=all"
    flags += f"-fsanitize={sanitizers}", f"-I{sysconfig.get_path('include')}"
    with ThreadPoolExecutor() as pool:
        list(
            pool.map(
                lambda source: output_of("cc", *flags, source, "-o", source.with_suffix(".so")),
                package.rglob("*.c"),
            )
        )
    environment = os.environ | {
        "PYTHONPATH": str(tmp_path),
        "LD_PRELOAD": runtime,
        "ASAN_OPTIONS": "detect_leaks=0",  # The interpreter frees little when it exits.
        "TSAN_OPTIONS": "halt_on_error=1",
    }
    # The thread sanitizer cannot bear the widest of Linux's address randomisations.
    python = "setarch", "--addr-no-randomize", sys.executable
    where = "import samestep.agent._data_path as it; print(it.__file__)"
    assert output_of(*python, "-c", where, env=environment).startswith(str(package))
    output_of(*python, "-m", "pytest", "-xq", "--capture=sys", *tests, env=environment, cwd=ROOT)
