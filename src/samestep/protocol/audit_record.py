"""What the ledger says of audits so far. `leader.integrity.audits` decides from this alone."""

from collections import defaultdict, deque
from itertools import zip_longest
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
)
from samestep.protocol.suspect_record import host_address, host_name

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
        self.voids = 0  # How many attempts have been thrown away for their results.
        self.doubt: Doubt | None = None  # It is set until its step is committed.
        self.is_disputed = False  # Whether that awaits a third opinion.
        self.held: tuple[int, ...] = ()  # See `Audited`.
        self.norms: dict[str, deque[float]] = {}  # The latest finite ones, by dtype.
        self._is_on = False
        self._has_new = False  # Whether a member may have no entry in `_unaudited`.
        self._cursor = 0
        self._machines: tuple[Machine, ...] = ()
        # By a machine's home, the step at which it came, and then each whose audit it passed.
        self._passes: dict[str, deque[int]] = {}
        self._unaudited: dict[str, int] = {}  # Likewise, its first step with an unaudited slot.
        self._gone = defaultdict[str, set[str]](set)  # The homes that have left each host.
        self._inherited: dict[str, list[int]] = {}  # By home, what is left of their `_trail`.
        self._repaid_at: dict[Grounds, int] = {}  # When its false alarms are made up for.

    @property
    def sound_at(self) -> int | None:
        """The oldest `sound_at_of` any member. None if the last commit was not open to audits."""
        return min(map(self.sound_at_of, self._machines), default=None) if self._is_on else None

    @property
    def sound_at_by_home(self) -> int | None:
        """As `sound_at` was up to version 0.5, in which a new home inherited no doubt."""
        return min(map(self._sound_at_home, self._machines), default=None) if self._is_on else None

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
                self.voids += bool(self.doubt or (audits_all and entry.machines[1:]))
            case Doubt():
                self.doubt, self.is_disputed = entry, entry.cause is Grounds.DISPUTE
            case Finding():
                self.doubt = self.doubt and replace(self.doubt, digest=None)
                self.is_disputed = False
                self.voids += 1
            case Halt():
                self._drop_doubt()
            case Start():
                self._drop_doubt()
                self.knows_program = False
            case Fork():
                self._drop_doubt()
                self._machines, self._passes, self._unaudited = (), {}, {}
                self._gone, self._inherited = defaultdict(set), {}

    def _hand_down(self, machines: tuple[Machine, ...]) -> None:
        """A machine that arrives may be any that has left, under another home."""
        old, new = _homes_by_host(self._machines), _homes_by_host(machines)
        for host, homes in old.items():
            self._gone[host] |= homes - new[host]
        for host, homes in new.items():
            if not (arrived := homes - old[host]) or not (gone := self._gone[host]):
                continue
            arrived, gone = arrived - gone, gone - arrived
            trail = _earliest([*map(self._trail, gone)])
            for home in arrived:
                self._inherited[home] = _earliest([trail, self._inherited.get(home, [])])
            self._gone[host] = gone if len(arrived) < len(gone) else set()

    def _trail(self, home: str) -> list[int]:
        """The step from which its work so far is in doubt: now, and after each further audit."""
        own, passes = [], self._passes[home]
        if (first := self._unaudited.get(home)) is not None:
            padded = [passes[0]] * (PASSES_FOR_SOUND - len(passes)) + [*passes]
            own = [max(step, first) for step in padded]
        return _earliest([own, self._inherited.get(home, [])])

    def _drop_doubt(self) -> None:
        self.doubt, self.is_disputed = None, False

    def _note_commit(self, commit: Commit) -> None:
        if (doubt := self.doubt) and doubt.digest == commit.digest:
            since = max(self._repaid_at.get(doubt.cause, 0), commit.step)
            self._repaid_at[doubt.cause] = since + _STEPS_FOR_AN_ALARM
        self._drop_doubt()
        self._cursor, self._is_on = commit.step + 1, commit.audited is not None
        if self._has_new and not (commit.audited and sum(commit.audited.passed) == commit.slots):
            self._has_new = False
            for machine in self._machines:
                self._unaudited.setdefault(machine.home, commit.step)
        self.knows_program = commit.audited is not None
        if (audited := commit.audited) is None:
            return
        self.turn += bool(audited.passed)
        self.credit = audited.credit
        self.held = audited.held or self.held
        for dtype, norm in audited.norms.items():
            if isfinite(norm):
                self.norms.setdefault(dtype, deque(maxlen=RECENT_STEPS)).append(norm)
        for machine, count in zip(self._machines, audited.passed, strict=False):
            if count:
                self._passes[machine.home].append(commit.step)
                del self._inherited.get(machine.home, [])[:1]


def _homes_by_host(machines: tuple[Machine, ...]) -> defaultdict[str, set[str]]:
    """A host may come back with its name, its address or neither. So "" stands for any host."""
    homes = defaultdict[str, set[str]](set)
    for machine in machines:
        for host in "", host_name(machine), host_address(machine):
            homes[host].add(machine.home)
    return homes


def _earliest(trails: list[list[int]]) -> list[int]:
    return [min(x for x in steps if x is not None) for steps in zip_longest(*trails)]
