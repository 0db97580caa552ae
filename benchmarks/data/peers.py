"""Runs Grain in its own environment, beside a benchmark of ours."""

import argparse
import subprocess
from pathlib import Path


def options(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--grain", metavar="PYTHON", help="a Python with grain and array_record")
    return parser


def grain(python, *arguments):
    """Grain's figure, or its last words if it fails."""
    command = [python, Path(__file__).with_name("grain_peer.py"), *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        return f"failed: {done.stderr.strip().splitlines()[-1][:150]}"
    return f"{float(done.stdout):,.0f}"
