"""`launch --until` has the job's earlier program vouch for a state that the ledger lacks."""

import pytest

from tests.interface.small_jobs import write

pytestmark = pytest.mark.slow


def launch_back_with_other_arguments(shell, hosts):
    """Returns the first host's second launch, which has ended."""
    write(shell, before="state['large'] = np.zeros(3 << 20)")
    shell.environment["SAMESTEP_SECRET"], (host, port) = shell.secret, shell.address().split(":")
    names = [host, "127.0.0.2"][:hosts]
    line = "launch", "--dir", "run", "--hosts", ",".join(names), "--port", port, "--workers", 1
    line += "--coordinators", 1  # Only that one port is reserved.

    def launch(*words):
        launches = [shell.start(*line, "--host", name, *words) for name in names]
        shell.until(lambda: all(each.process.poll() is not None for each in launches))
        return launches[0]

    assert launch("--until", 6, "train.py").process.returncode == 75
    return launch("--until", 3, "train.py", "another argument")


def test_one_host_stops_at_any_earlier_step(shell):
    only = launch_back_with_other_arguments(shell, hosts=1)
    assert only.process.returncode == 75, only.err
    assert "rebuilding step 3" in only.err and "stopped at step 3" in only.err
