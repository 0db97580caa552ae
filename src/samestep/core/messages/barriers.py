"""The messages by which a worker outside its loop waits for rank 0. None belongs to a view."""

from samestep.core.entries import Record

Mark = tuple[int, int]
"""How far a program has come: a stage, and the barriers that it has reached in that stage."""

BEFORE_JOIN, AFTER_JOIN, ENDED = range(3)


class Reached(Record, frozen=True, tag=True):
    """From a worker to its agent, which sends it back once the worker may go on."""

    mark: Mark
