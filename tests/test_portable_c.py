"""The C modules compile without their x86 branches, whose headers bring in others by the way."""

import shutil
import subprocess
import sysconfig
from pathlib import Path

import pytest

PACKAGE = Path(__file__).parent.parent / "src" / "samestep"


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize("source", sorted(PACKAGE.rglob("*.c")), ids=lambda path: path.name)
def test_every_function_is_declared_on_other_processors(source, tmp_path):
    for path in PACKAGE.rglob("*.[ch]"):
        copy = tmp_path / path.relative_to(PACKAGE)
        copy.parent.mkdir(parents=True, exist_ok=True)
        copy.write_text(path.read_text().replace("__x86_64__", "ANOTHER_CPU"))
    flags = "-fsyntax-only", "-Werror=implicit-function-declaration"
    include = f"-I{sysconfig.get_path('include')}"
    command = "cc", *flags, include, tmp_path / source.relative_to(PACKAGE)
    compiled = subprocess.run(command, capture_output=True, text=True)
    assert compiled.returncode == 0, compiled.stderr
