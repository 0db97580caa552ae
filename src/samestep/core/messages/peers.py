"""What only agents say to each other: the messages that open a link or carry a payload."""

from samestep.core.entries import Record
from samestep.core.messages.agents import Directive, Packed, Vote
from samestep.core.messages.blocks import OfBlocks
from samestep.core.messages.following import OfFollowing
from samestep.core.messages.gathering import BlobOffer
from samestep.core.messages.saving import OfCopies
from samestep.core.reduce.spec import Spec
from samestep.core.reduce.tree import Span


class Greeting(Record, frozen=True, tag=True):
    """Opens a link between agents, so that no frame reaches another job on a reused port.

    With a `stripe`, the link is for the data threads. The recipient then answers with the same
    greeting, and from there on the link carries only chunks.
    """

    recipient: int
    stripe: tuple[int, int] | None = None  # The stripe's index, and the number of stripes.
    sender: int = 0  # With a stripe, the id of the agent that dials.


class Chunk(Record, frozen=True, tag=True):
    """Part of a small reduction. The payload is its sender's subtrees, or the result."""

    dealing: int
    step: int
    spec: Spec
    index: int
    sender: int  # Its place among the reduction's machines.
    is_result: bool
    checksum: int


class Started(Record, frozen=True, tag=True):
    """Tells of a large reduction, to a machine that gets its result but contributes nothing."""

    dealing: int
    step: int
    spec: Spec


class SubtreeOffer(Record, frozen=True, tag=True):
    """To a piece's owner: the sum of these slots is ready. With no bytes, it is all zeros."""

    dealing: int
    step: int
    cut: int  # `Specs.digest`.
    piece: int
    span: Span
    size: int


class SubtreeWanted(Record, frozen=True, tag=True):
    """The owner has room for it now."""

    dealing: int
    step: int
    piece: int
    span: Span


class Withholding(Record, frozen=True, tag=True):
    """Whether a worker waits with gradients still to give.

    It is about the machines from `place` down, or about all if it comes down the voting teams.
    See `protocol.member.shards.withholding`.
    """

    dealing: int
    step: int
    place: int
    changes: int  # How often the answer has changed. It is yes while this is odd.


OfSums = SubtreeOffer | SubtreeWanted | Withholding
OfAttempt = Chunk | Started | OfSums | Packed | Vote | BlobOffer
FromPeer = OfAttempt | OfFollowing | OfBlocks | OfCopies
BetweenAgents = Greeting | Directive | FromPeer
