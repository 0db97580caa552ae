"""The programs behind the headline figures still run. Nothing here is timed."""

import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow
BENCHMARKS = Path(__file__).parents[2] / "benchmarks"
TINY = "--size", "4KiB", "--steps", 2, "--warmup", 1, "--records", 1000, "--files", 3


def python(folder, *arguments):
    line = [sys.executable, *map(str, arguments)]
    done = subprocess.run(line, cwd=folder, capture_output=True, text=True, timeout=900)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_the_main_job(tmp_path):
    assert "p50" in python(tmp_path, BENCHMARKS / "main_job.py", "--workers", 2, *TINY)


@pytest.mark.parametrize("options", [["--balance"], ["--loop", "plain"]])
def test_the_gpt_and_its_timeline(tmp_path, options):
    pytest.importorskip("torch")
    run = "-m", "samestep", "run", "--workers", 2, "--no-self-test", "--dir", "run"
    tiny = "--slots", 2, "--steps", 3, "--warmup", 1, "--tokens", 8, "--timeline", "marks"
    said = python(tmp_path, *run, BENCHMARKS / "gpt_job.py", *tiny, *options)
    assert "finished after 3 steps" in said
    assert "Result in hand" in python(tmp_path, BENCHMARKS / "timeline.py", "marks", "--warmup", 1)
