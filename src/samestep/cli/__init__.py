"""The `samestep` command. It parses arguments and prints, and the layers below do the work."""

import os

# Coordinators and agents multiply no matrices, but importing NumPy would start a spinning thread
# for every core. Workers get their own value of this variable, from --threads.
os.environ["OPENBLAS_NUM_THREADS"] = "1"
