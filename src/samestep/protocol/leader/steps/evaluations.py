"""Evaluations: the leader hands tasks to whichever workers ask, and agents ask on their behalf.

An evaluation cannot be a collective operation, because a replaced worker starts at the next step
and never makes the call. So the leader relies on no particular worker. A task that is overdue is
handed out again, and only its first result counts. Only totals are stored, and no worker gets one
before the ledger has it. Until then agents repeat themselves, and a new leader starts over.

Only calls with a name are shared out, and only among ranks whose functions have the same code and
read the same values. The first total for some code is stored. Ranks that read other values get it
once their own total has matched it. A call without a name is a single task, which is done by the
rank that made the call.
"""

from dataclasses import dataclass
from itertools import chain
from typing import Protocol

from samestep.core.entries import Commit, Entry, Evaluation, Halt, View
from samestep.core.errors import UsageError
from samestep.core.messages.evaluation import Answer, Ask, Grant, Wanted
from samestep.core.reduce.tree_sum import Sums, TreeSum
from samestep.protocol.history import History
from samestep.protocol.leader.steps.stored_sums import EvaluationResult, LedgerPort, StoredSums

# A task is overdue after this long, or after three times the longest task so far if that is more.
_PATIENCE_S = 2.0
_ABANDONED_S = 60.0

Asker = tuple[int, int]  # An agent's id, and a worker's local rank.


class SchedulerPort(LedgerPort, Protocol):
    def send(self, agent: int, message: Grant | Answer) -> None:
        """May lose the message."""


@dataclass
class _Lease:
    worker: Asker
    since: float


class _SharedPass:
    def __init__(self, first: Wanted) -> None:
        self.call = first.call
        self.sum = TreeSum(first.tasks)
        self.ranks: dict[int, set[int]] = {}  # The callers, by agent.
        self.asked_at = 0.0
        self._fresh = iter(range(first.tasks))
        self._done: set[int] = set()
        self._leases: dict[int, _Lease] = {}  # Oldest first.
        self._held: dict[Asker, int] = {}
        self._longest_s = 0.0

    @property
    def callers(self) -> list[int]:
        return sorted(chain.from_iterable(self.ranks.values()))

    def take(self, worker: Asker, wanted: Wanted, now: float) -> None:
        task = wanted.done
        if task is not None and wanted.sums is not None and task not in self._done:
            self._done.add(task)
            if (lease := self._leases.pop(task, None)) and lease.worker == worker:
                self._longest_s = max(self._longest_s, now - lease.since)
            self.sum.add(task, wanted.sums)

    def give(self, worker: Asker, now: float) -> int | None:
        task = self._held.get(worker)
        if task in self._leases:
            return task  # The last grant was lost.
        task = next((each for each in self._fresh if each not in self._done), None)
        if task is None:
            task, lease = next(iter(self._leases.items()))
            if now - lease.since < max(_PATIENCE_S, 3 * self._longest_s):
                return None
            del self._leases[task]
        self._leases[task], self._held[worker] = _Lease(worker, now), task
        return task


class EvaluationScheduler:
    """Every coordinator passes each entry to `learned`, but only the leader calls `ask`."""

    def __init__(self, port: SchedulerPort, history: History) -> None:
        self._port = port
        self._stored = StoredSums(port, history)
        self._agents: set[int] = set()  # Those of the current view.
        self._open: dict[tuple[tuple[int, int], int], _SharedPass] = {}  # By place and reply key.
        # These are answered once the ledger has their sums.
        self._waiting: dict[tuple[int, int], dict[Asker, Ask]] = {}

    def ask(self, ask: Ask, now: float, deadline_s: float) -> None:
        if ask.agent not in self._agents:
            return
        if (rank := ask.wanted.call.rank) is None:
            self._share(ask, now, deadline_s)
        elif not self._answer_alone(ask, rank):
            self._grant_own(ask, deadline_s)

    def learned(self, index: int, entry: Entry) -> None:
        """A majority has the entry, and the history has applied it."""
        match entry:
            case Evaluation():
                self._written((entry.step, entry.key))
            case Commit():
                self._stored.write_all()  # For calls that only some of the ranks made.
            case View():
                agents = {machine.id for machine in entry.machines}
                if agents.isdisjoint(self._agents):
                    self._stored.launched_at = index
                    self.start_over()
                self._agents = agents
            case Halt():
                self._agents = set()
                self.start_over()

    def start_over(self) -> None:
        """Forgets all that is not in the ledger. Call it when the lead is lost."""
        self._open.clear()
        self._waiting.clear()
        self._stored.forget_drafts()

    def _written(self, place: tuple[int, int]) -> None:
        self._stored.written(place)
        for shared in [each for each in self._open.values() if each.call.place == place]:
            self._settle(shared)
        for ask in self._waiting.pop(place, {}).values():
            assert ask.wanted.call.rank is not None
            self._answer_alone(ask, ask.wanted.call.rank)

    # Calls with a name.

    def _share(self, ask: Ask, now: float, deadline_s: float) -> None:
        call, stored = ask.wanted.call, self._stored.shared(ask.wanted.call)
        if stored and self._stored.agrees(call):
            self._stored.add_callers(call, [call.caller])
            return self._answer(ask, stored.sums)
        shared = self._pass_for(ask.wanted, now)
        shared.asked_at = now
        shared.ranks.setdefault(ask.agent, set()).add(call.caller)
        try:
            shared.take((ask.agent, ask.local_rank), ask.wanted, now)
        except UsageError as error:
            return self._close(shared, {}, str(error))
        if shared.sum.total is not None:
            return self._settle(shared)
        self._give(shared, ask, now)
        self._report_if_overdue(ask, deadline_s)

    def _settle(self, shared: _SharedPass) -> None:
        """Once it has a total, that is stored, or is compared with the one that is."""
        if (total := shared.sum.total) is None:
            return
        if (stored := self._stored.shared(shared.call)) is None:
            self._stored.add_shared(shared.call, total, shared.callers)
        elif error := _difference(stored, total, shared):
            self._close(shared, {}, error)
        else:
            self._stored.add_callers(shared.call, shared.callers)
            self._close(shared, stored.sums)

    def _pass_for(self, wanted: Wanted, now: float) -> _SharedPass:
        name = wanted.call.place, wanted.call.reply_key
        if name not in self._open:
            self._open = {
                other: each
                for other, each in self._open.items()
                if now - each.asked_at < _ABANDONED_S or each.sum.total is not None
            }
            self._open[name] = _SharedPass(wanted)
        return self._open[name]

    def _give(self, shared: _SharedPass, ask: Ask, now: float) -> None:
        if ask.free:
            task = shared.give((ask.agent, ask.local_rank), now)
            grant = Grant(ask.wanted.call.reply_key, ask.local_rank, ask.wanted.done, task)
            self._port.send(ask.agent, grant)

    def _close(self, shared: _SharedPass, sums: Sums, error: str = "") -> None:
        del self._open[shared.call.place, shared.call.reply_key]
        for agent, ranks in shared.ranks.items():
            self._port.send(agent, Answer(shared.call.reply_key, tuple(ranks), sums, error))

    # Calls without a name.

    def _answer_alone(self, ask: Ask, rank: int) -> bool:
        """Answers now, or once the ledger has the sums. Returns False if there are none yet."""
        call, stored = ask.wanted.call, self._stored
        sums, kept = stored.of_rank(call, rank), True
        if sums is None:
            if (sums := ask.wanted.sums) is None:
                return False
            kept = stored.add_own(call, rank, sums)
        new = kept and all(each.sums != sums for each in stored.durable(call))
        if new or stored.has_every_rank(call):
            stored.write(call.place)
        if new:
            self._waiting.setdefault(call.place, {})[ask.agent, ask.local_rank] = ask
        else:
            self._answer(ask, sums)
        return True

    # Both kinds.

    def _answer(self, ask: Ask, sums: Sums) -> None:
        call = ask.wanted.call
        self._port.send(ask.agent, Answer(call.reply_key, (call.caller,), sums))

    def _grant_own(self, ask: Ask, deadline_s: float) -> None:
        """Gives a rank the one task that no other can do for it."""
        if ask.free:
            key, done = ask.wanted.call.reply_key, ask.wanted.done
            self._port.send(ask.agent, Grant(key, ask.local_rank, done, 0))
        self._report_if_overdue(ask, deadline_s)

    def _report_if_overdue(self, ask: Ask, deadline_s: float) -> None:
        """A rank may have hung if another has its sums, and it has been silent for a deadline."""
        call = ask.wanted.call
        if not ask.free and ask.quiet_s > deadline_s and self._stored.durable(call):
            self._port.send(
                ask.agent, Grant(call.reply_key, ask.local_rank, None, None, overdue=True)
            )


def _difference(stored: EvaluationResult, total: Sums, shared: _SharedPass) -> str:
    keys = (stored.sums.keys() | total.keys()).difference(shared.call.varying)
    differing = sorted(key for key in keys if stored.sums.get(key) != total.get(key))
    if not differing or not stored.reads or shared.call.reads in stored.reads:
        return ""
    first, key = (stored.bits & -stored.bits).bit_length() - 1, differing[0]
    between = "rank {} and rank {}".format(*sorted((first, shared.callers[0])))
    return (
        f"key {key!r} differs between {between} on the same records. If the ranks evaluate "
        "different things, give each its own name, or none. If the value cannot be "
        f"repeated, as a timing cannot, pass varying=[{key!r}]"
    )
