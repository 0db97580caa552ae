"""What a follower asks of another agent, and what it gets.

These messages belong to no attempt. They carry only what is committed, which is true in any view.
"""

from samestep.core.entries import Machine, Record
from samestep.core.messages.agents import Findings
from samestep.core.reduce.spec import Spec


class Fetch(Record, frozen=True, tag=True):
    """Asks for a step's results, once it is committed. With no step, it asks for the state."""

    sender: Machine
    step: int | None


class FetchSoon(Record, frozen=True, tag=True):
    """The sender's workers are starting, and it will then ask for the state."""

    sender: int


class StateAt(Record, frozen=True, tag=True):
    """Answers a `Fetch` of the state: `source` will give the blocks of this step's."""

    view: int
    step: int
    source: Machine


class Gone(Record, frozen=True, tag=True):
    """The sender does not have this step's results, and never will."""

    sender: int
    step: int


class Label(Record, frozen=True):
    """Describes one result of a parcel."""

    spec: Spec
    listing: bytes
    size: int
    checksum: int


class Piece(Record, frozen=True, tag=True):
    """Comes with some bytes of array `index`, of the `count` in a parcel."""

    sender: int
    step: int
    index: int
    count: int
    label: Label
    offset: int
    voted: Findings | None  # The parcel's, in its first piece.


OfFollowing = Fetch | FetchSoon | StateAt | Gone | Piece
