"""Builds the native modules. Everything else is in pyproject.toml."""

from setuptools import Extension, setup

kernels = Extension(
    "samestep.core._kernels",
    sources=["src/samestep/core/_kernels.c"],
    depends=["src/samestep/core/_loops.h", "src/samestep/core/_sharing.h"],
    libraries=["m"],
    # These follow the user's CFLAGS, so they win. Ignoring traps changes no value, and lets loops
    # that compare floats be vectorised.
    extra_compile_args=["-O3", "-g0", "-fno-fast-math", "-ffp-contract=off", "-fno-trapping-math"],
    py_limited_api=True,
)

loops = [
    Extension(
        name.replace("/", "."),
        sources=[f"src/{name}.c"],
        depends=headers,
        extra_compile_args=["-O3", "-g0"],
        py_limited_api=True,
    )
    for name, headers in [
        ("samestep/core/_permute", []),
        ("samestep/data/_records", ["src/samestep/data/_scan.h"]),
    ]
]

setup(ext_modules=[kernels, *loops], options={"bdist_wheel": {"py_limited_api": "cp311"}})
