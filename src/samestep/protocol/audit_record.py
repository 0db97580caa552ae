"""What the ledger says of audits so far. `leader.integrity.audits` decides from this alone."""

from collections import deque
from math import isfinite

from msgspec.structs import replace

from samestep.core.entries import (
    Commit,
    Doubt,
    Entry,
    Finding,
    Fork,
    Grounds,
    Halt,
    Machine,
    Start,
    StateSource,
    View,
    Wrong,
)
from samestep.protocol.old_audits import GuessedHeirs, Trail, earliest

# A machine that is wrong one time in four passes so many audits once in 10,000 times.
PASSES_FOR_SOUND = 32
RECENT_STEPS = 32
MOST_FALSE_ALARMS = 3  # Of each cause in a row,
_STEPS_FOR_AN_ALARM = 500  # and then one in so many steps. Each costs two.


class AuditRecord:
    def __init__(self) -> None:
        self.credit = 0.0  # See `Audited`.
        self.turn = 0
        self.knows_program = False  # Whether its last commit was open to audits.
        self.has_passed = False  # Whether any slot of this program has passed an audit.
        self.voids = 0  # How many attempts have been thrown away for their results.
        self.doubt: Doubt | None = None  # It is set until its step is committed.
        self.is_disputed = False  # Whether that awaits a third opinion.
        self.retried: Doubt | None = None  # Like `doubt`, but it asks for a trial and no audit.
        self.held: tuple[int, ...] = ()  # See `Audited`.
        self.norms: dict[str, deque[float]] = {}  # The latest finite ones, by dtype.
        self._is_on = False
        self._has_new = False  # Whether a member may have no entry in `_unaudited`.
        self._cursor = 0
        self._machines: tuple[Machine, ...] = ()
        # By a machine's home, the step at which it came, and then each whose audit it passed.
        self._passes: dict[str, deque[int]] = {}
        self._unaudited: dict[str, int] = {}  # Likewise, its first step with an unaudited slot.
        self._left: dict[str, Trail] = {}  # By hardware id, of all machines that have left it.
        self._inherited: dict[str, Trail] = {}  # By home, what it has yet to work off of those.
        self._guessed = GuessedHeirs(self._trail)
        self._is_reviewed = False  # Whether slots are in review, and so replayed with audits.
        self._repaid_at: dict[Grounds, int] = {}  # When its false alarms are made up for.

    @property
    def sound_at(self) -> int | None:
        """The oldest `sound_at_of` any member. None if the last commit was not open to audits."""
        return min(map(self.sound_at_of, self._machines), default=None) if self._is_on else None

    def marks(self, *, by_home: bool) -> set[int]:
        """The steps at which a review may have to begin, for which checkpoints are kept.

        What a newcomer inherits may lie far back, so the members' own steps have a mark too.
        `by_home` is for entries up to version 0.5, in which it inherited nothing.
        """
        if not (self._is_on and self._machines):
            return set()
        own = min(map(self._sound_at_home, self._machines))
        if by_home:
            return {own}
        if self._machines[0].hardware is None:
            heirs = self._guessed.inherited
            return {min([own, *(step for x in self._machines for step in heirs[x.home][:1])])}
        return {own, min(map(self.sound_at_of, self._machines))}

    def sound_at_of(self, machine: Machine) -> int:
        """Should the machine compute a wrong slot now, its work from this step on is in doubt."""
        return min([self._sound_at_home(machine), *self._inherited.get(machine.home, [])[:1]])

    def _sound_at_home(self, machine: Machine) -> int:
        return max(self._passes[machine.home][0], self._unaudited.get(machine.home, self._cursor))

    def may_raise(self, cause: Grounds) -> bool:
        owed_steps = self._repaid_at.get(cause, 0) - self._cursor
        return owed_steps <= (MOST_FALSE_ALARMS - 1) * _STEPS_FOR_AN_ALARM

    def apply(self, entry: Entry) -> None:
        match entry:
            case Commit():
                self._note_commit(entry)
            case View():
                self._hand_down(entry.machines)
                self._machines, self._has_new = entry.machines, True
                for machine in entry.machines:
                    self._passes.setdefault(machine.home, deque([self._cursor], PASSES_FOR_SOUND))
                if entry.source is StateSource.FRESH:  # The first state may be another.
                    self._drop_doubt()
                # A retry that is audited whole need not match an attempt that never was.
                audits_all = entry.policy is not None and entry.policy.audit == 1
                audits_all |= self._is_reviewed
                is_doubted = self.doubt or self.retried
                self.voids += bool(is_doubted or (audits_all and entry.machines[1:]))
            case Doubt(cause=Grounds.RETRY):
                self.retried = entry
            case Doubt():
                self.doubt, self.is_disputed = entry, entry.cause is Grounds.DISPUTE
            case Finding():
                self.doubt = self.doubt and replace(self.doubt, digest=None)
                self.is_disputed = False
                self._is_reviewed |= entry.what is Wrong.SLOT
                self.voids += 1
            case Halt():
                self._drop_doubt()
            case Start():
                self._drop_doubt()
                self.knows_program = self.has_passed = False
            case Fork():
                self._drop_doubt()
                self._machines, self._passes, self._unaudited = (), {}, {}
                self._left, self._inherited, self._guessed = {}, {}, GuessedHeirs(self._trail)

    def _hand_down(self, machines: tuple[Machine, ...]) -> None:
        """A machine that arrives may be any that has ever left, unless its hardware is another."""
        old, new = ({(x.home, x.hardware or ""): x for x in y} for y in (self._machines, machines))
        for home, hardware in old.keys() - new.keys():
            trails = self._trail(home), self._inherited.get(home, []), self._left.get(hardware, [])
            self._left[hardware] = earliest(trails)
        for machine in (new[key] for key in new.keys() - old.keys()):
            trails_left = (each for x, each in self._left.items() if not machine.is_apart_from(x))
            self._inherited[machine.home] = earliest(trails_left)
        if machines and machines[0].hardware is None:
            self._guessed.hand_down(self._machines, machines)

    def _trail(self, home: str) -> Trail:
        if (first := self._unaudited.get(home)) is None:
            return []
        passes = self._passes[home]
        padded = [passes[0]] * (PASSES_FOR_SOUND - len(passes)) + [*passes]
        return [max(step, first) for step in padded]

    def _drop_doubt(self) -> None:
        self.doubt, self.is_disputed, self.retried = None, False, None

    def _note_commit(self, commit: Commit) -> None:
        if (doubt := self.doubt) and doubt.digest == commit.digest:
            since = max(self._repaid_at.get(doubt.cause, 0), commit.step)
            self._repaid_at[doubt.cause] = since + _STEPS_FOR_AN_ALARM
        self._drop_doubt()
        self._cursor, self._is_on = commit.step + 1, commit.audited is not None
        self._is_reviewed = False
        if self._has_new and not (commit.audited and sum(commit.audited.passed) == commit.slots):
            self._has_new = False
            for machine in self._machines:
                self._unaudited.setdefault(machine.home, commit.step)
        self.knows_program = commit.audited is not None
        if (audited := commit.audited) is None:
            return
        self.turn += bool(audited.passed)
        self.has_passed |= any(audited.passed)
        self.credit = audited.credit
        self.held = audited.held or self.held
        for dtype, norm in audited.norms.items():
            if isfinite(norm):
                self.norms.setdefault(dtype, deque(maxlen=RECENT_STEPS)).append(norm)
        for machine, count in zip(self._machines, audited.passed, strict=False):
            if count:
                self._passes[machine.home].append(commit.step)
                del self._inherited.get(machine.home, [])[:1]
                del self._guessed.inherited.get(machine.home, [])[:1]
