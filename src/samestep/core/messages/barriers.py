"""The messages by which a worker waits for rank 0 outside a step. None belongs to a view."""

from samestep.core.entries import Record

Mark = tuple[int, int, int]
"""How far a program has come: a stage, a step, and the barriers that it has reached there.

The step is that whose state a pass makes, and is 0 outside the loop.
"""

BEFORE_JOIN, BEFORE_LOOP, IN_LOOP, AFTER_LOOP, ENDED = range(5)


class Stand(Record, frozen=True):
    """Where a worker is, for which others may wait."""

    mark: Mark
    since: int  # Under its present rank, it runs only the passes that make later states.


class Reached(Record, frozen=True, tag=True):
    """From a worker to its agent, which sends it back once the worker may go on."""

    again: bool = False  # It still waits, and has its agent ask for news.
