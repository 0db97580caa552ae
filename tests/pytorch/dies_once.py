"""dies_once.py MARKER PROGRAM ARGS: run the program, and kill one worker a few steps in."""

import itertools
import os
import random
import runpy
import signal
import sys
from contextlib import suppress

marker, sys.argv = sys.argv[1], sys.argv[2:]
calls, real_seed = itertools.count(), random.seed


def seed_or_die(*args):
    # samestep seeds before each part and each loop body, which makes this a clock in steps.
    if next(calls) == 10:
        with suppress(FileExistsError), open(marker, "x"):
            os.kill(os.getpid(), signal.SIGKILL)
    real_seed(*args)


random.seed = seed_or_die
sys.path.insert(0, os.path.dirname(sys.argv[0]))
runpy.run_path(sys.argv[0], run_name="__main__")
