"""The code that reads programs and carries their data is frozen. CONTRIBUTING.md has the rule."""

from pathlib import Path

SOURCE = Path(__file__).parents[1] / "src" / "samestep"
FROZEN = "state/outside", "worker/skipping"
LINES_IN_0_6_0 = 12_766
ALLOWANCE = 562  # For the fixes of the wrong results that 0.6.0 lists, and for data from a donor.


def test_the_frozen_folders_do_not_grow():
    files = [
        [*(SOURCE / folder).rglob("*.py"), *(SOURCE / folder).rglob("*.[ch]")] for folder in FROZEN
    ]
    assert all(files), "a frozen folder has moved, and must stay frozen where it is now"
    lines = sum(len(file.read_text().splitlines()) for each in files for file in each)
    assert lines <= LINES_IN_0_6_0 + ALLOWANCE, "delete as many lines as the change adds"
