"""A write of the shared history that arrives long after its run has lost the folder."""

from contextlib import suppress

from samestep.core.errors import UsageError
from samestep.storage.archive import Archive
from tests.coordinator.learned import Keeper
from tests.open.expected import expect, open_bug


@open_bug("late-write-halts-both-runs-rest")
def test_a_later_leader_outlasts_a_former_runs_late_write(tmp_path):
    ledger = [b"entry %d" % index for index in range(14)]
    Keeper(tmp_path, ledger).save(12)
    Archive(tmp_path).create([*ledger[:10], b"late"])
    with suppress(UsageError):
        Keeper(tmp_path, ledger, tenure=lambda: 1).save(14)
    expect(Archive(tmp_path).length() == 14)
