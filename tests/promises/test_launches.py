"""`launch --hosts` keeps one job and one history, wherever its seats have gone.

`python -m tests.promises.test_launches PYTHON` stores the folders of a job whose seats moved under
the release that this Python has.
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

from . import launches

STORED = Path(__file__).with_name("moved-by-1c1192f5.tar.xz")
NETWORK = "127.253.5"  # The ledgers name their addresses, and no other test has these.


@pytest.mark.slow
@pytest.mark.parametrize("seed", [0, 1])
def test_one_history_through_moved_seats_and_changed_hosts(tmp_path, seed):
    launches.judge(tmp_path, seed, launches=3)


def launch_all(fleet):
    for host in launches.HOSTS:
        fleet.launch(host, launches.HOSTS, workers=1)
    return fleet.goes_on()


@pytest.mark.slow
def test_a_job_whose_seats_the_last_release_moved_resumes(tmp_path):
    with tarfile.open(STORED) as archive:
        archive.extractall(tmp_path, filter="data")
    fleet = launches.Fleet(tmp_path, NETWORK)
    fleet.job, fleet.steps, digests = json.loads((tmp_path / "seen.json").read_text())
    fleet.digests = dict(digests)
    try:
        assert launch_all(fleet).keys() == {1, 4, 5}
        fleet.stop(4)
        fleet.check_history(4)
    finally:
        fleet.kill()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="runs-") as scratch:
        old = launches.Fleet(folder := Path(scratch), NETWORK)
        old.samestep = sys.argv[1], "-m", "samestep"
        old.move(old.move(launch_all(old), 2, 4), 3, 5)
        old.stop(4)
        old.check_history(4)
        (folder / "seen.json").write_text(json.dumps([old.job, old.steps, [*old.digests.items()]]))
        with tarfile.open(STORED, "w:xz") as stored:
            for name in "seen.json", *(f"host-{host}" for host in launches.HOSTS):
                stored.add(folder / name, name)
