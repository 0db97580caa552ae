"""The evaluations in the ledger: which of them may answer a call, and when to write one.

One entry holds all that is known about a call, and a later entry for the call replaces it. For a
call without a name, that is each different result with the ranks that computed it. For one with a
name, it is each function's result, with the ranks that agreed with it. A result is written at
once if it is new. That another rank agrees is written later, for many ranks together, so the number
of entries does not grow with the number of ranks.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import lru_cache, reduce
from typing import Protocol

import msgspec
from msgspec.structs import replace

from samestep.core import entries
from samestep.core.entries import Entry, Evaluation, Record
from samestep.core.messages.evaluation import Call
from samestep.core.reduce.tree_sum import Sums
from samestep.protocol.history import History

MAX_RESULTS = 8
"""How many different results are stored when the ranks make one call without a name."""


class EvaluationResult(Record, frozen=True):
    """`Evaluation.sums` is a list of these, so this is stored data."""

    sums: Sums
    ranks: bytes = b""  # One bit for each rank whose sums they are, the lowest first.
    # Of a call with a name: each `Call.reads` that has given these sums. Up to 0.4 none was stored,
    # and such sums answer every rank.
    reads: tuple[int, ...] = ()
    code: int = 0  # See `Call`.

    @property
    def bits(self) -> int:
        return int.from_bytes(self.ranks, "little")

    def with_rank(self, rank: int) -> "EvaluationResult":
        bits = self.bits | 1 << rank
        return replace(self, ranks=bits.to_bytes((bits.bit_length() + 7) // 8, "little"))


class LedgerPort(Protocol):
    date: Callable[[], float]

    def read(self, index: int) -> Entry: ...

    def record(self, entry: Evaluation) -> None:
        """Appends the entry before the next commit, unless the lead is lost first."""


@dataclass
class _Draft:
    """What the leader knows about a call, for as long as that is more than the ledger has."""

    results: list[EvaluationResult]
    changed: bool = True  # Whether it has changed since it was last handed to the ledger.
    in_flight: bool = False


class StoredSums:
    def __init__(self, port: LedgerPort, history: History) -> None:
        self.launched_at = 0  # The ledger's index of the last view in which every agent was new.
        self._port, self._history = port, history
        self._drafts: dict[tuple[int, int], _Draft] = {}
        self._results_at = lru_cache(maxsize=16)(self._read)

    def durable(self, call: Call) -> list[EvaluationResult]:
        """The results that a majority of coordinators has, if they may answer this call."""
        index = self._history.evaluations.get(call.step, {}).get(call.key)
        if index is None or (index < self.launched_at and not self._outlives_its_agents(call)):
            return []
        return self._results_at(index)

    def _outlives_its_agents(self, call: Call) -> bool:
        """Whether the call belongs to the job's history, which a later launch may replay.

        Code outside the loop may evaluate something else each time that the job is launched, and
        the steps before a fork were run by another program.
        """
        return call.in_pass and call.step > self._history.origin

    def add_shared(self, call: Call, sums: Sums, ranks: Iterable[int]) -> None:
        """Stores this total, unless another for the same code is on its way."""
        if not any(each.code == call.code for each in self._known(call)):
            result = EvaluationResult(sums, reads=(call.reads,), code=call.code)
            result = reduce(EvaluationResult.with_rank, ranks, result)
            self._change(call, [*self._known(call), result])
        self.write(call.place)

    def shared(self, call: Call) -> EvaluationResult | None:
        """The durable result for the code of this call with a name."""
        found = (x for x in self.durable(call) if not x.reads or x.code == call.code)
        return next(found, None)

    def agrees(self, call: Call) -> bool:
        """Whether this caller, or a function that reads the same, is known to give the sums."""
        return any(
            not x.reads or call.reads in x.reads or x.bits >> call.caller & 1
            for x in self._known(call)
            if not x.reads or x.code == call.code
        )

    def add_callers(self, call: Call, ranks: Iterable[int]) -> None:
        """Notes that these ranks give the stored sums, for a later `write`."""
        results = list(known := self._known(call))
        for at, each in enumerate(known):
            if each.reads and each.code == call.code:
                each = replace(each, reads=tuple(dict.fromkeys((*each.reads, call.reads))))
                results[at] = reduce(EvaluationResult.with_rank, ranks, each)
        if results != known:
            self._change(call, results)

    def of_rank(self, call: Call, rank: int) -> Sums | None:
        """What this rank has computed alone. It may not be durable yet."""
        return next((each.sums for each in self._known(call) if each.bits >> rank & 1), None)

    def add_own(self, call: Call, rank: int, sums: Sums) -> bool:
        """Notes a rank's result, for a later `write`. Returns False if there is no room for it."""
        results = list(self._known(call))
        same = next((at for at, each in enumerate(results) if each.sums == sums), None)
        if same is not None:
            results[same] = results[same].with_rank(rank)
        elif len(results) < MAX_RESULTS and (results or self._has_room_for(call)):
            results.append(EvaluationResult(sums).with_rank(rank))
        else:
            return False
        self._change(call, results)
        return True

    def _change(self, call: Call, results: list[EvaluationResult]) -> None:
        draft = self._drafts.setdefault(call.place, _Draft(results))
        draft.results, draft.changed = results, True

    def _has_room_for(self, call: Call) -> bool:
        """Whether another call may be stored for this step.

        Ranks that each evaluate their own data make calls with different keys. Without a limit, the
        ledger would grow with the number of ranks.
        """
        keys = {key for step, key in self._drafts if step == call.step}
        keys.update(self._history.evaluations.get(call.step, ()))
        return len(keys) < MAX_RESULTS * call.number

    def has_every_rank(self, call: Call) -> bool:
        return sum(each.bits.bit_count() for each in self._known(call)) == call.world_size

    def write(self, place: tuple[int, int]) -> None:
        """Does nothing while an earlier entry for the same call is on its way."""
        draft = self._drafts.get(place)
        if draft is not None and draft.changed and not draft.in_flight:
            draft.changed, draft.in_flight = False, True
            self._port.record(Evaluation(*place, entries.encode(draft.results), self._port.date()))

    def write_all(self) -> None:
        for place in list(self._drafts):
            self.write(place)

    def written(self, place: tuple[int, int]) -> None:
        if draft := self._drafts.get(place):
            draft.in_flight = False
            if not draft.changed:
                del self._drafts[place]

    def forget_drafts(self) -> None:
        self._drafts.clear()

    def _known(self, call: Call) -> list[EvaluationResult]:
        draft = self._drafts.get(call.place)
        return draft.results if draft else self.durable(call)

    def _read(self, index: int) -> list[EvaluationResult]:
        entry = self._port.read(index)
        assert isinstance(entry, Evaluation)
        return msgspec.msgpack.decode(entry.sums, type=list[EvaluationResult])
