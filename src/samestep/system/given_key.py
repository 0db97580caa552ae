"""The key of `seals.py`, as a parent gives it. A worker loads this before the program."""

import os
from functools import cache

VARIABLE = "SAMESTEP_SEAL_KEY"


@cache
def take() -> bytes:
    """Out of the environment, which training code often logs. It is empty if none was given."""
    return bytes.fromhex(os.environ.pop(VARIABLE, ""))
