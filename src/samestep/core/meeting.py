"""The messages by which one machine's workers meet in the loop's pass, to share its work."""

from samestep.core.entries import Record


class Meet(Record, frozen=True, tag=True):
    """From a worker: it waits for the others that are in this pass."""

    writing: bool  # From this meeting to the next, they write to the machine's memory.
    size: int = 0  # It needs the machine's memory, of this size.
    attached: bool = False  # It has that memory already, and its state lives there.


class Met(Record, frozen=True, tag=True):
    """All have come. It comes with the machine's memory, to a worker that asked for it."""

    index: int  # This worker's number among those that came,
    count: int  # and how many did.
    fresh: bool  # Nobody was attached, so the memory is new, and holds nothing yet.
