"""Keys that travel together in `map_reduce` keep their own bits, on any cluster, through faults."""

import subprocess

import pytest

from . import many_keys, records
from .observer import SAMESTEP

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(("machines", "workers"), [(1, 2), (2, 2), (3, 3)])
def test_hundreds_of_keys_have_the_serial_bits(tmp_path, machines, workers):
    shape = ["--machines", str(machines), "--workers", str(workers)]
    command = [*SAMESTEP, "run", *shape, "--deadline", "2", "--dir", "run", many_keys.__file__]
    subprocess.run(command, cwd=tmp_path, check=True, timeout=300)

    events = [event for events in records.load(tmp_path / "records").values() for event in events]
    totals = list(many_keys.serial_totals())
    seen = {(event.step, event.value) for event in events if type(event) is records.Got}
    assert seen == set(enumerate(totals))
    assert {event.state for event in events if type(event) is records.Ended} == {totals[-1]}
    assert len(list(tmp_path.glob("struck-*"))) == len(many_keys.FAULTS)
