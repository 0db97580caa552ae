import os
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.slow
def test_a_short_soak(tmp_path):
    command = [sys.executable, "-m", "tests.soak", "--faults", "300"]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    assert subprocess.run(command, cwd=Path(__file__).parents[2], env=environment).returncode == 0
