"""The messages by which one machine's workers meet in the loop's pass, to share its work."""

from samestep.core.entries import Record


class Meet(Record, frozen=True, tag=True):
    """From a worker: it waits for the others that are in this pass. It may bring shared memory."""

    note: bytes = b""
    writing: bool = False  # It is ready to write to the memory that they share.


class Met(Record, frozen=True, tag=True):
    """From the agent: all the workers have come. It brings their shared memory, if there is any."""

    notes: tuple[bytes, ...]  # One from each worker that came. None if this one is behind them.
    index: int  # Which of them is this worker's.
    writing: bool  # All were ready. They write from now on, and then must meet again.
