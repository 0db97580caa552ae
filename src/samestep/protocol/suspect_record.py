"""What the ledger says of machines that have computed wrongly. It is a part of the `History`.

A `Finding` or a `Tie` opens a *review*: a replay of the steps that are in doubt, by new workers.
The job commits nothing until it has passed, however often it is resumed.
"""

from collections import Counter

from samestep.core.entries import (
    Commit,
    Entry,
    Finding,
    Finish,
    Fork,
    Halt,
    Run,
    Tie,
    Trial,
    View,
    Wrong,
)


class SuspectRecord:
    def __init__(self) -> None:
        self.latest: dict[str, Finding] = {}  # By the machine's home, like the next three.
        self.counts = Counter[str]()
        self.of_run: set[str] = set()
        self.kept_out: set[str] = set()  # Until the next run.
        self.in_review: list[Finding] = []
        self.tie: Tie | None = None  # It is set until a finding breaks it.
        self._run = 0
        self._view = self._found_in = 0  # The current view, and that of the last finding or tie.

    @property
    def sound_at(self) -> int | None:
        """The latest step at which the review may begin. None if there is no review."""
        return min((each.sound_at for each in (*self.in_review, self.tie) if each), default=None)

    @property
    def benched(self) -> set[str]:
        """The machines that could repeat their own mistake in the review, and so hide it."""
        homes = {each.machine.home for each in self.in_review if each.what.is_work}
        return homes.union(each.machine.home for each in (self.tie.claims if self.tie else ()))

    @property
    def compares_states(self) -> bool:
        """Whether a machine whose state went wrong is on probation, at each step of the review."""
        return any(not each.what.is_work for each in self.in_review)

    @property
    def unexplained(self) -> list[Finding]:
        """The wrong states and pieces in review, but for machines found under two ranks."""
        faulty = {each.machine.home for each in self.in_review if each.is_final}
        wrong = (each for each in self.in_review if not (each.what.is_work or each.is_slight))
        return [each for each in wrong if each.machine.home not in faulty]

    @property
    def gaps(self) -> tuple[int, ...]:
        return tuple(each.gap for each in self.unexplained if each.piece is None)

    @property
    def piece_gaps(self) -> tuple[tuple[int, int], ...]:
        return tuple((x.piece, x.gap) for x in self.unexplained if x.piece is not None and x.gap)

    @property
    def doubts_holder(self) -> bool:
        return self.tie is not None or any(each.what is Wrong.PIECE for each in self.in_review)

    def predates_review(self, view: int) -> bool:
        """Whether that view's workers could take the job past the review without making it."""
        return self.sound_at is not None and view <= self._found_in

    def apply(self, entry: Entry) -> None:
        match entry:
            case Commit() | Trial() | Finish():
                self.in_review, self.tie = [], None
            case View():
                self._view = entry.number
            case Tie():
                self.tie, self._found_in = entry, self._view
            case Finding():
                self.tie, self._found_in = None, self._view
                for each in reversed(entry.each):  # The last in review is a whole entry.
                    home = each.machine.home
                    self.latest[home] = each
                    self.counts[home] += 1
                    self.of_run.add(home)
                    self.kept_out.update([home] * each.is_final)
                    self.in_review.append(each)
            case Halt(acquits=True):
                settled = (x for x in self.latest.values() if x not in self.in_review)
                self.latest = {each.machine.home: each for each in settled if each.is_final}
                self.counts = Counter({home: self.counts[home] for home in self.latest})
                self.in_review, self.tie = [], None
            case Run() if entry.number != self._run:
                self._run, self.of_run, self.kept_out = entry.number, set(), set()
            case Fork():
                self.latest, self.counts, self.in_review, self.tie = {}, Counter(), [], None
