"""Which machines a review does without."""

import pytest

from samestep.core.entries import Finding, Machine, StateSource, View, Wrong
from samestep.protocol.suspect_record import SuspectRecord


@pytest.mark.parametrize(
    ("homes", "benched"),
    [
        (["a:/0", "b:/0", "c:/0"], ["a:/0", "a:/1", "a:/new"]),
        (["a:/0", "a:/1", "b:/0"], ["a:/0", "a:/new"]),
        (["a:/0", "a:/1", "a:/2"], ["a:/0"]),
    ],
)
@pytest.mark.parametrize("is_named", [True, False])
def test_a_suspect_with_a_new_folder_does_not_review_its_own_work(homes, benched, is_named):
    def machine(home):
        """Hosts differ either in their names or in their addresses."""
        return Machine(0, "ip:1", 1, home) if is_named else Machine(0, home, 1, f"name:/{home}")

    machines = tuple(map(machine, homes))
    record = SuspectRecord()
    record.apply(View(1, machines, 0, StateSource.FRESH, None, (), (), (), "", 0.0))
    record.apply(Finding(machines[0], 0, 9, Wrong.SLOT, 0, "", 0.0))
    present = [*map(machine, ["a:/0", "a:/1", "a:/new", "b:/0", "b:/new"])]
    assert record.benched(present) == {machine(each).home for each in benched}
