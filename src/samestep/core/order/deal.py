"""Deals one source's draws to lanes, so that its passes stay in sequence and its reads stay local.

What is left of a pass is cut into one stretch for each lane. The source's draws go to the lanes in
turn: half of the lanes get `floor(n * their share)` of the first n draws, and each half deals its
own draws on in the same way. So all lanes end a pass together, however many draws each step takes.
A step lists its draws by lane. A rank holds neighbouring columns, and so neighbouring lanes.

Draws are counted here from the deal's beginning. Each lane is within `log2(lanes)` of its share.
"""

import numpy as np

from samestep.core.order.mixture import share_of
from samestep.core.order.shuffle import Ids
from samestep.core.order.unread import Unread


class Deal:
    def __init__(self, unread: Unread, records: int, lanes: int) -> None:
        self._unread, self._records, self._lanes = unread, records, lanes
        self._rest = records - unread.taken % records  # Of the pass that is under way.

    def draws(self, counts: Ids, firsts: Ids, stops: Ids) -> Ids:
        """The draw that stands at each count, whose step takes those from `firsts` to `stops`."""
        start, length = self._pass_of(counts)
        first, stop = np.maximum(firsts - start, 0), np.minimum(stops - start, length)
        index, lanes = counts - start - first, np.full(len(counts), self._lanes)
        for _ in range((self._lanes - 1).bit_length()):
            half = lanes // 2
            left_first, left_stop, left_length = share_of(
                np.stack([first, stop, length]), half, lanes
            )[0]
            is_left = index < left_stop - left_first
            index = np.where(is_left, index, index - (left_stop - left_first))
            first = np.where(is_left, left_first, first - left_first)
            stop = np.where(is_left, left_stop, stop - left_stop)
            start = np.where(is_left, start, start + left_length)
            length = np.where(is_left, left_length, length - left_length)
            lanes = np.where(is_left, half, lanes - half)
        return self._unread.draws(start + first + index)

    def counts(self, draws: Ids) -> list[int]:
        """For each of these draws that is unread, a count that lies in the step which takes it."""
        numbers = self._unread.numbers(draws)
        starts, lengths = (each.tolist() for each in self._pass_of(numbers))
        return [
            start + _turn(number - start, length, self._lanes)
            for number, start, length in zip(numbers.tolist(), starts, lengths, strict=True)
        ]

    def left_after(self, count: int) -> Unread:
        """What is unread once whole steps have taken this many draws."""
        start, length = self._pass_of(np.array([count]))
        spans, lanes = np.stack([length, count - start]), np.array([self._lanes])
        while lanes.max() > 1:
            left = share_of(spans, lanes // 2, lanes)[0]
            spans = np.stack([left, spans - left], axis=-1).reshape(2, -1)
            lanes = np.stack([lanes // 2, lanes - lanes // 2], axis=-1).ravel()
            spans, lanes = spans[:, lanes > 0], lanes[lanes > 0]
        starts = start + spans[0].cumsum() - spans[0]
        stops = starts + spans[1]
        starts[0] = 0  # The first run also covers the earlier passes.
        return self._unread.without(starts, stops)

    def _pass_of(self, counts: Ids) -> tuple[Ids, Ids]:
        """The count at which the pass of each count begins, and how many draws it has."""
        is_later = counts >= self._rest
        starts = counts - (counts - self._rest) % self._records
        return np.where(is_later, starts, 0), np.where(is_later, self._records, self._rest)


def _turn(place: int, length: int, lanes: int) -> int:
    """Which draw of a pass takes this place of the lanes' stretches, laid end to end."""
    if lanes == 1:
        return place
    half = lanes // 2
    if place < (left := length * half // lanes):
        return ((_turn(place, left, half) + 1) * lanes - 1) // half
    return _turn(place - left, length - left, lanes - half) * lanes // (lanes - half)
