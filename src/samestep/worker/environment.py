"""What decides the bits of a user's compute besides the program, kept to explain a mismatch."""

import os
import platform
import sys

import numpy as np


def describe() -> dict[str, str]:
    extensions = np.show_config(mode="dicts")["SIMD Extensions"]
    levels = extensions.get("found") or extensions.get("baseline") or ["no vector extensions"]
    facts = {
        "python": platform.python_version(),
        "numpy": np.__version__,
        "threads": os.environ.get("OMP_NUM_THREADS", "unset"),
        "cpu": f"{platform.machine()} {levels[-1]}",
    }
    if (torch := sys.modules.get("torch")) is not None:
        facts["torch"] = str(torch.__version__)
        facts["torch threads"] = str(torch.get_num_threads())
        facts["torch cpu"] = torch.backends.cpu.get_cpu_capability()
    return facts
