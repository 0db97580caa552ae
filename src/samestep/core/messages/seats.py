"""Messages about coordinators' seats. A coordinator also sends `Seats`, when they change."""

from samestep.core.entries import Record


class ReplaceRequest(Record, frozen=True, tag=True):
    """From the command line, which repeats it. The leader answers each with `Replacing`."""

    old: str
    new: str
    job: str = ""


class Replacing(Record, frozen=True, tag=True):
    waiting_for: str = ""  # Empty once the newcomer has its seat and the whole ledger.
    refuses: bool = False  # No wait will end that.


class Offer(Record, frozen=True, tag=True):
    """From a launcher, again and again: its host lives, and could run a coordinator."""

    host: str
    zone: str
    lasts_s: float
    is_leaving: bool = False  # Then it asks to be rid of its seats.


class Summons(Record, frozen=True, tag=True):
    """From the leader, again and again: the launcher is to run a spare coordinator there."""

    address: str


class Evidence(Record, frozen=True, tag=True):
    """From a launcher, until it has met a leader: how far its disk shows a job to have come."""

    host: str
    job: int = 0
    steps: int = 0  # That were committed before its agent's last checkpoint.
    settled: int = 0  # The entries of a ledger that has no seat,
    digest: int = 0  # and their digest, unless the job has knowingly left that ledger behind.
