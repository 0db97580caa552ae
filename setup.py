"""Builds the native modules. Everything else is in pyproject.toml."""

import sys

from setuptools import Extension, setup

LOOPS = "_levels", "_loops", "_compression"
ARITHMETIC = [f"src/samestep/core/reduce/{name}.h" for name in LOOPS]
DATA_PATH = [f"src/samestep/agent/{name}.h" for name in ("_engine", "_chunks", "_sockets")]
CIPHER = ["src/samestep/transport/_cipher.h"]
# These follow the user's CFLAGS, so they win. Ignoring traps changes no value, and lets loops that
# compare floats be vectorised.
EXACT = ["-fno-fast-math", "-ffp-contract=off", "-fno-trapping-math"]

sums = [
    Extension(
        name.replace("/", "."),
        sources=[f"src/{name}.c"],
        depends=headers,
        libraries=["m"],
        extra_compile_args=["-O3", "-g0", *EXACT],
        py_limited_api=True,
    )
    for name, headers in [
        ("samestep/core/reduce/_kernels", ARITHMETIC),
        ("samestep/core/reduce/_scale", ARITHMETIC),
        ("samestep/agent/_data_path", ARITHMETIC + DATA_PATH + CIPHER),
    ]
]

loops = [
    Extension(
        name.replace("/", "."),
        sources=[f"src/{name}.c"],
        depends=headers,
        extra_compile_args=["-O3", "-g0"],
        py_limited_api=True,
    )
    for name, headers in [
        ("samestep/core/order/_permute", []),
        ("samestep/system/_forks", []),
        ("samestep/system/_kept", []),
        ("samestep/system/_opens", []),
        ("samestep/data/_records", ["src/samestep/data/_scan.h"]),
        ("samestep/transport/_cipher", CIPHER),
        ("samestep/worker/sharded/_planes", []),
    ]
]

# Later headers assume a later interpreter even under the limited API, so a wheel serves the Python
# that built it and all after.
oldest = f"cp3{sys.version_info.minor}"
options = {"bdist_wheel": {"py_limited_api": oldest}, "build_ext": {"parallel": True}}
setup(ext_modules=[*sums, *loops], options=options)
