from collections import deque

import numpy as np
import pytest

from samestep.state.scalars import GrowingList, digest_of_scalar

UNLIKE = [1, 1.0, True, "1", b"1", (1,), (), None, 0.0, -0.0, np.float64(1), np.float32(1), (1, 1)]


def test_a_digest_does_not_depend_on_how_the_list_grew():
    rows, growing = [], GrowingList()
    for more in 0, 1, 14, 1, 300, 1, 15, 16, 70_000, 1, 0:
        rows += [(len(rows), 0.5), *range(more)][:more]
        assert growing.digest(rows) == GrowingList().digest(deque(rows)) != 0
    del rows[1000:]
    assert growing.digest(rows) == GrowingList().digest(rows)


@pytest.mark.parametrize("place", [0, 500, 999])
def test_any_change_to_an_earlier_item_shows(place):
    rows, growing, digests = [n / 7 for n in range(1000)], GrowingList(), set()
    for rows[place] in UNLIKE:
        digests.add(digest := growing.digest(rows))
        assert digest == GrowingList().digest(rows) != 0
    assert len(digests) == len({*map(digest_of_scalar, UNLIKE)}) == len(UNLIKE)


@pytest.mark.parametrize("item", [[1], ([1],), {"a": 1}, np.zeros(1), 1 << 70, "\ud800"], ids=ascii)
def test_what_could_change_in_place_or_cannot_be_encoded_has_no_digest(item):
    rows, growing = [*range(1000)], GrowingList()
    before = growing.digest(rows)
    assert growing.digest([*rows, item]) == digest_of_scalar(item) == 0
    assert growing.digest(rows) == before
