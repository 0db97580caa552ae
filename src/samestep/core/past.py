"""What a new worker must know of the job's past, above all if an earlier release began it."""

from enum import IntEnum

from samestep.core.entries import Record, Start


class FirstFile(IntEnum):
    """The form of the snapshot of step 0, whose digest a replay with no checkpoint compares."""

    CURRENT = 0
    OF_0_3 = 1
    OF_0_4 = 2

    @staticmethod
    def written_by(start: Start | None) -> "FirstFile":
        if start is None or start.setup:
            return FirstFile.CURRENT
        return FirstFile.OF_0_3 if start.harmless is None else FirstFile.OF_0_4


class Past(Record, frozen=True):
    # From this step on, look-ups in an optimizer's state are neither saved nor digested.
    tidy_from: int = 0
    first_file: FirstFile = FirstFile.CURRENT
    compared: int = 0  # The last step whose state the ledger has. See `state.twins`.
    first_state: int = 0  # The digest that it has of the state of step 0,
    first_checkpoint: int | None = None  # and that of its checkpoint, if the job has that.
    carries: bool = False  # Whether its checkpoints hold data from outside the state.
    collects: bool = False  # See `Delivered`.
    ends_on_older: bool = False  # See `carried.ends_on_older`, in the leader.
    common: tuple[str, ...] = ()  # The carried data that a new worker gets from its donor.
    compiles_value_sizes: bool = False  # As up to 0.6.0. See `worker.value_sizes`.
