"""The rule `smooth` excuses one repeated call in a few cases, and nothing beside those."""

import pytest

from . import check, pool_check
from .records import Began, Entered, Spell, Yielded


def call(step, rank, held):
    return [Entered(step, False), Began(step, 0, 9, rank, 3, held, False, "")]


def yielded(step, rank):
    return Yielded(**dict.fromkeys(Yielded.__struct_fields__) | {"step": step, "rank": rank})


def old(rank, *calls):
    """It has had slots in step 4, and makes these calls in step 5."""
    return [
        *call(4, rank, [3, 4]),
        yielded(4, rank),
        *(x for each in calls for x in call(5, *each)),
    ]


OWN, PROOF, IDLE = (1, [3, 4]), (0, [0]), (1, [])
NEW = call(5, *PROOF)
FOLLOWER = [*call(4, *IDLE), yielded(4, 1)]


@pytest.mark.parametrize(
    ("is_smooth", "workers"),
    [
        (True, [NEW, old(1, OWN, PROOF)]),
        (False, [old(1, OWN, PROOF)]),
        (False, [call(6, *PROOF), old(1, OWN, PROOF)]),
        (False, [NEW, old(1, OWN, PROOF), old(2, OWN, PROOF)]),
        (False, [NEW, old(1, OWN, OWN, PROOF)]),
        (False, [NEW, old(1, OWN, OWN)]),
        (True, [[*FOLLOWER, Entered(5, False), *call(5, *IDLE)]]),
        (False, [[*FOLLOWER, *call(5, *OWN), *call(5, *IDLE)]]),
        (False, [[*FOLLOWER, *call(5, *OWN), *call(5, *OWN)]]),
        (False, [[*FOLLOWER, *call(5, *IDLE) * 3]]),
        (False, [old(1, IDLE, OWN)]),
    ],
)
def test_what_counts_as_a_retry(is_smooth, workers):
    history, always = check.History(dict(enumerate(workers))), Spell("arrival", 0, 3, time=2e9)
    assert pool_check.retried(history, always) == ([] if is_smooth else [5])
