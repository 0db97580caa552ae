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
    Machine,
    Run,
    Tie,
    Trial,
    View,
    Wrong,
)
from samestep.core.errors import Cause

LEAST_MACHINES = 3  # With fewer, none can be outvoted.


class SuspectRecord:
    def __init__(self) -> None:
        self.latest: dict[str, Finding] = {}  # By the machine's home, like the next three.
        self.counts = Counter[str]()
        self.of_run: set[str] = set()
        self.kept_out: set[str] = set()  # Until the next run.
        self.in_review: list[Finding] = []
        self.tie: Tie | None = None  # It is set until a finding breaks it.
        self.failure = ""  # Why a review has failed. Only a fork gets past that.
        self.dispute = ""  # Why the job halted with none to blame for a slot, until it goes on.
        self._machines: tuple[Machine, ...] = ()  # Of the last view that had several.
        self._company: dict[str, set[str]] = {}  # By a suspect's home, those seen beside it.
        self._run = 0
        self._view = self._found_in = 0  # The current view, and that of the last finding or tie.

    @property
    def sound_at(self) -> int | None:
        """The latest step at which the review may begin. None if there is no review."""
        return min((each.sound_at for each in (*self.in_review, self.tie) if each), default=None)

    @property
    def benched(self) -> set[str]:
        """The homes of the machines that could repeat their own mistake in the review."""
        named = [each.machine for each in self.in_review if each.what.is_work]
        named += (each.machine for each in (self.tie.claims if self.tie else ()))
        return {each.home for each in named}

    def doubting_slots(self, step: int) -> list[Finding]:
        """The findings that put this committed step's slots in doubt.

        A suspect may come back under any name, so the review computes those on two machines.
        """
        return [x for x in self.in_review if x.what is Wrong.SLOT and x.sound_at <= step]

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

    def is_another(self, machine: Machine, finding: Finding) -> bool:
        """Whether it is not that finding's machine, come back under another home.

        It has been in a view with that one, or has other hardware, or is reviewing its state.
        """
        home = finding.machine.home
        is_known = machine.home in self._company[home]
        is_known |= machine.is_apart_from(finding.machine.hardware)
        is_reviewer = finding in self.in_review and not finding.what.is_work
        return machine.home != home and (is_known or is_reviewer)

    def predates_review(self, view: int) -> bool:
        """Whether that view's workers could take the job past the review without making it."""
        return self.sound_at is not None and view <= self._found_in

    def apply(self, entry: Entry) -> None:
        if isinstance(entry, Finding | Tie):
            self._found_in = self._view
        match entry:
            case Commit() | Trial() | Finish():
                self.in_review, self.tie, self.dispute = [], None, ""
            case View():
                self._view = entry.number
                self._machines = entry.machines if entry.machines[1:] else self._machines
                homes = {each.home for each in entry.machines} if self.latest else set()
                for home in homes & self.latest.keys():
                    self._company[home] |= homes
            case Tie():
                self.tie = entry
            case Finding():
                self.tie = None
                for each in reversed(entry.each):  # The last in review is a whole entry.
                    home = each.machine.home
                    self.latest[home] = each
                    self._company.setdefault(home, set()).update(x.home for x in self._machines)
                    self.counts[home] += 1
                    self.of_run.add(home)
                    self.kept_out.update([home] * each.is_final)
                    self.in_review.append(each)
            case Halt(cause=Cause.SPOILT):
                self.failure = entry.reason
            case Halt(cause=Cause.DISPUTED):
                self.dispute = entry.reason
            case Halt(acquits=True):
                settled = (x for x in self.latest.values() if x not in self.in_review)
                self.latest = {each.machine.home: each for each in settled if each.is_final}
                self.counts = Counter({home: self.counts[home] for home in self.latest})
                self.in_review, self.tie = [], None
            case Run() if entry.number != self._run:
                self._run, self.of_run, self.kept_out = entry.number, set(), set()
            case Fork():
                self.failure = self.dispute = ""
                self.latest, self.counts, self.in_review, self.tie = {}, Counter(), [], None
