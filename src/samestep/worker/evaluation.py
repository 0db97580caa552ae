"""A worker's share of `job.evaluate`: it does the tasks that it is given until the answer comes.

The total is a function of the state, the data, the batch and the job's seed. Training cannot tell
that it ran: the state and the random generators are left as they were found. A rank whose
code is unlike that of one with a share in the total checks the total before it returns it.
"""

import os
import traceback
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core import arithmetic
from samestep.core.entries import digest_of
from samestep.core.errors import UsageError
from samestep.core.evaluation import Answer, Author, Evaluated, Sums, TreeSum, Value, Wanted
from samestep.data.manifest import Manifest
from samestep.data.reader import Reader
from samestep.worker import state_digest
from samestep.worker.identity import identify
from samestep.worker.run import dtype_name
from samestep.worker.seeding import generators_kept, part_seed, seed_generators
from samestep.worker.session import Session
from samestep.worker.state import State
from samestep.worker.step import name_of
from samestep.worker.tensors import as_array, is_tensor, tensor_copy

MAX_BYTES = 256 << 10
"""Of one part's results, since they pass through the leader."""
_MAX_TASKS = 4096
_NO_STEP = -1  # So that no part is seeded like a slot of training.


class EvaluationPart:
    """Some consecutive records. It reads like the `Part` that `map_reduce` hands over."""

    def __init__(
        self, manifest: Manifest, reader: Reader, slot: int, ids: range, seed: int
    ) -> None:
        self.slot, self.seed = slot, seed
        self.ids = np.arange(ids.start, ids.stop, dtype=np.int64)
        self._manifest, self._reader, self._ids = manifest, reader, self.ids.copy()

    @cached_property
    def records(self) -> Sequence[Any]:
        return self._reader.read(self._ids)

    @cached_property
    def sources(self) -> NDArray[np.str_]:
        return self._manifest.source_names(self._ids)


Function = Callable[[EvaluationPart], Mapping[str, Any]]


class Evaluator:
    def __init__(self, link: Session, state: State, seed: int) -> None:
        self._session, self._state, self._seed = link, state, seed
        self._step = 0
        self._calls: Counter[int] = Counter()

    def reached(self, step: int) -> None:
        """The state is, or is about to become, that of entering `step`."""
        if step != self._step:
            self._step = step
            self._calls.clear()

    def evaluate(
        self, manifest: Manifest, function: Function, batch: int, name: str | None
    ) -> dict[str, Any]:
        if not manifest.records:
            raise UsageError("the manifest has no records, so there is nothing to evaluate")
        parts = range(-(-manifest.records // batch))
        before = state_digest.digests(self._state.values)
        call = self._key(manifest, batch, before)
        with generators_kept(), closing(Reader(manifest)) as reader:

            def leaf(slot: int) -> Sums:
                ids = range(manifest.records)[slot * batch : (slot + 1) * batch]
                seed = part_seed(self._seed, _NO_STEP, slot)
                seed_generators(seed)
                return _leaf(function(EvaluationPart(manifest, reader, slot, ids, seed)))

            author = Author(*identify(function), rank=int(os.environ["RANK"]))
            answer = _Pass(self._session, parts, leaf, author).checked_answer(call)
        after = state_digest.digests(self._state.values)
        if changed := [key for key in before | after if before.get(key) != after.get(key)]:
            raise UsageError(
                f"the function given to evaluate changed the state's key {changed[-1]!r}, and "
                "each rank runs it on other parts. Is the model still in training mode?"
            )
        if answer.error:
            raise UsageError(answer.error)
        return {key: _final(value, len(parts)) for key, value in sorted(answer.sums.items())}

    def _key(self, manifest: Manifest, batch: int, state: dict[str, int]) -> int:
        """Ranks share the work only if they make the same call, from the same line, on one state.

        A plain count of calls would not do: some ranks skip a call, and a new one missed them all.
        """
        lines = [(frame.f_code.co_name, line) for frame, line in traceback.walk_stack(None)]
        call = digest_of((self._step, sorted(state.items()), manifest.fingerprint, batch, lines))
        self._calls[call] += 1
        return digest_of((call, self._calls[call]))


class _Pass:
    """One rank's side of one call."""

    def __init__(
        self, link: Session, parts: range, leaf: Callable[[int], Sums], author: Author
    ) -> None:
        self._session, self._parts, self._leaf, self._author = link, parts, leaf, author

    def checked_answer(self, key: int) -> Answer:
        """Only results that differ are an error, since two functions may compute the same."""
        shared, mine = self._work(key), self._author
        other = next((each for each in shared.authors if each.code != mine.code), None)
        if other is None:
            return shared
        own = self._work(digest_of((key, mine.code)))
        if own.error:
            return own
        if keys := _differing(own.sums, shared.sums):
            # A key that does not repeat, such as a timing, tells nothing.
            keys -= _differing(own.sums, self._work(digest_of((key, mine.code, "again"))).sums)
        return self._mismatch(other, min(keys)) if keys else shared

    def _work(self, key: int) -> Answer:
        width = 1 << ((len(self._parts) - 1) // _MAX_TASKS).bit_length()
        wanted = Wanted(key, -(-len(self._parts) // width))
        try:
            while True:
                self._session.queue(wanted)
                reply = self._session.receive_reply(key)
                if isinstance(reply, Answer):
                    return reply
                assert reply.task is not None
                parts = self._parts[reply.task * width : (reply.task + 1) * width]
                subtree = TreeSum(len(parts))
                for place, slot in enumerate(parts):
                    subtree.add(place, self._leaf(slot))
                wanted = Wanted(key, wanted.tasks, reply.task, subtree.total, self._author)
        finally:
            self._session.queue(Evaluated())
            self._session.flush()

    def _mismatch(self, other: Author, key: str) -> Answer:
        error = (
            f"the ranks passed different functions to one call of evaluate: {self._author.name} "
            f"here, and {other.name} on rank {other.rank}. Key {key!r} differs in the sums. They "
            "share the work, so each must compute the same thing. To evaluate different things, "
            "make each call from a line of its own"
        )
        return Answer(0, {}, error)


def _differing(one: Sums, other: Sums) -> set[str]:
    return {key for key, _ in one.items() ^ other.items()}


def _leaf(values: Mapping[str, Any]) -> Sums:
    if not isinstance(values, Mapping):
        raise UsageError(
            "the function given to evaluate must return a dict of arrays, "
            f"not a {type(values).__name__}"
        )
    sums, size = {}, 0
    for key, value in values.items():
        array = as_array(value)
        dtype = dtype_name(name_of(key, None), array)
        size += array.nbytes + len(key)
        if size > MAX_BYTES:
            raise UsageError(
                f"with key {key!r}, one part's results pass the limit of {MAX_BYTES:,} bytes. "
                "Return sums and counts, and write anything larger to files"
            )
        wide = np.empty(array.size, arithmetic.partial_dtype(array.dtype))
        arithmetic.fold(wide, [array.ravel()], b"\0", "sum")
        sums[key] = Value(dtype, array.shape, is_tensor(value), wide.tobytes())
    return sums


def _final(value: Value, leaves: int) -> Any:
    out = np.empty(value.shape, arithmetic.result_dtype(arithmetic.DTYPES[value.dtype], "sum"))
    arithmetic.fold(out.reshape(-1), [value.array], b"\0", "sum", leaves=leaves)
    return tensor_copy(out) if value.tensor else out if out.shape else out[()]
