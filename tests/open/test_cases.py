"""The open bugs that have no test of their own yet. Their cases lie beside the repository."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.open.expected import expect, open_bug

ROOT = Path(__file__).parents[2]
CASES = Path(os.environ.get("OPEN_CASES", ROOT.parent / "shared/cases/open"))
OPEN = [
    "model/07-lone-survivor-drift-rest",
]


@pytest.mark.slow
@pytest.mark.skipif(not CASES.is_dir(), reason="the cases are not at hand")
@pytest.mark.parametrize("case", [pytest.param(x, marks=open_bug(Path(x).name)) for x in OPEN])
def test_the_case_holds(case, tmp_path):
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    env = os.environ | {"REPO": str(ROOT), "PATH": path, "TMPDIR": str(tmp_path)}
    line = "bash", CASES / case / "check.sh"
    check = subprocess.run(line, env=env, capture_output=True, text=True, timeout=900)
    assert check.returncode in (0, 1), check.stdout + check.stderr
    expect(check.returncode == 0)
