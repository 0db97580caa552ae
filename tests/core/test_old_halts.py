import msgspec
import pytest

from samestep.core.entries import Halt, decode, encode
from samestep.core.errors import Cause, Exit
from samestep.protocol.suspect_record import SuspectRecord

FAILED_REVIEW = (
    "Step 7 is the first that is wrong: the replay gave other bits than the ledger holds. A commit "
    "is never taken back, so no resume can mend that. Leave that machine out"
)


def stored(reason):
    """As release 0.6 encoded a halt."""
    return decode(msgspec.msgpack.encode([6, 4, reason, [], 0.0, False, False]))


@pytest.mark.parametrize(
    ("reason", "cause"),
    [(FAILED_REVIEW, Cause.SPOILT), ("finished", Cause.FINISHED), ("stopped", Cause.OTHER)],
)
def test_an_old_halt_gets_its_cause_from_its_words(reason, cause):
    assert stored(reason).cause is cause


def test_a_failed_review_is_remembered_in_any_words():
    reworded = Halt(Exit.NOT_REPRODUCIBLE, "other words", (), 0.0, cause=Cause.SPOILT)
    for halt in stored(FAILED_REVIEW), decode(encode(reworded)):
        (record := SuspectRecord()).apply(halt)
        assert record.failure == halt.reason
