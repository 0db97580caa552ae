"""How the ranks' carried bytes reach a checkpoint's writers. See `protocol.member.gathering`."""

from samestep.core.entries import Machine, Record


class BlobId(Record, frozen=True):
    """Names one rank's carried bytes. Ranks whose bytes are equal have the same."""

    size: int
    digest: int


class BlobOffer(Record, frozen=True, tag=True):
    """From each machine to each writer: what its ranks have given, by rank."""

    dealing: int
    step: int
    sender: Machine
    given: dict[int, BlobId]
    modes: str = ""  # Those of the highest of these ranks. See `CarriedBytes`.
