"""The `samestep` command."""

import os
import time

BEGAN_AT = time.monotonic()
"""Taken before any slow import."""

# No role multiplies matrices, and NumPy's import would start a spinning thread for every core.
# Workers get their own value, from --threads.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
