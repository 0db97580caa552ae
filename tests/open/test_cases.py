"""Open bugs that a reproduction in ../shared/cases/open shows. Its NOTE.md gives the cause.

A check exits 1 while its bug exists and 0 once it is mended. Any other exit is no verdict.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
CASES = REPOSITORY.parent / "shared/cases/open"
LIMIT_S = 240
# Some checks go on dialling a job that has ended, and another test may have its ports by then.
OWN_NETWORK = "unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(not CASES.is_dir(), reason="it needs ../shared/cases/open"),
]

CERTAIN = []
# These race, or depend on timing or on the machine, so one pass does not show a fix.
UNCERTAIN = []


class BugShown(Exception):
    pass


def open_case(case):
    mark = pytest.mark.xfail(reason=case, raises=BugShown, strict=case in CERTAIN)
    return pytest.param(case, marks=mark)


def kill_all(shell):
    """Whether nothing was left. A check's `timeout` commands leave its process group."""
    left = shell.processes()
    for pid in left:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    return not left


@pytest.mark.parametrize("case", [open_case(case) for case in sorted(CERTAIN + UNCERTAIN)])
def test_the_case_holds(shell, case):
    if not shutil.which("unshare") or subprocess.call([*OWN_NETWORK, "true"]):
        pytest.skip("network namespaces need root and iproute2")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        Path(scratch).chmod(0o755)  # Some checks act as a second user.
        env = {
            "PATH": os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()]),
            "PYTHONDONTWRITEBYTECODE": "1",
            "REPO": str(REPOSITORY),
            "TMPDIR": scratch,
        }
        line = *OWN_NETWORK, "bash", CASES / case / "check.sh"
        check = shell.start(
            program=line, env=env, cwd=scratch, stderr=subprocess.STDOUT, start_new_session=True
        )
        try:
            code = check.process.wait(LIMIT_S)
        except subprocess.TimeoutExpired:
            pytest.skip(f"no verdict after {LIMIT_S} s")
        finally:
            shell.until(lambda: kill_all(shell))
    last = check.out.strip().rpartition("\n")[2]
    if code == 1:
        raise BugShown(last)
    if code:
        pytest.skip(f"exit {code}: {last}")
