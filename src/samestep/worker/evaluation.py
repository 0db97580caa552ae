"""A worker's share of `job.evaluate`: it does the tasks that it is given until the answer comes.

The total is a function of the state, the data, the batch and the job's seed. Training cannot tell
that it ran: the state, its layers' modes and the random generators are left as they were found.

Two ranks' functions may differ, and only running both on every part would show it. So ranks share
the work only if the program says that they evaluate the same thing, by giving the call a name. The
functions' digests test that word, and if they differ, each function's own total does.
See journal/named-evaluations.md.
"""

import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import closing
from functools import cached_property
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from samestep.core.entries import digest_of
from samestep.core.errors import UsageError
from samestep.core.messages.evaluation import Answer, Call, Evaluated, Wanted
from samestep.core.messages.workers import Unhurried
from samestep.core.reduce import arithmetic
from samestep.core.reduce.tree_sum import Sums, TreeSum, Value
from samestep.data import retry
from samestep.data.manifest import Manifest
from samestep.data.reader import Reader
from samestep.state.digest import changed_names, digests
from samestep.state.jax.outlines import is_tree
from samestep.state.state import State
from samestep.state.tensors import as_array, tensor_copy, tensor_kind
from samestep.state.torch.derived import Recomputed
from samestep.state.torch.kept_settings import KeptSettings
from samestep.system.own_code import is_own
from samestep.system.seals import BLANK
from samestep.worker.body.run import dtype_name
from samestep.worker.compilers import forget_history
from samestep.worker.function_digests import code_digest, reads_digest
from samestep.worker.map_reduce import names_in
from samestep.worker.sealed_keys import SealedKeys
from samestep.worker.seeding import generators_kept, part_seed, seed_generators
from samestep.worker.session import Session
from samestep.worker.tripwire import Tripwire

MAX_BYTES = 256 << 10
"""The limit on one part's results. It is low because they pass through the leader."""
_MAX_TASKS = 4096
_PROGRESS_S = 0.1  # How often, at most, a rank that computes alone says that it has not hung.
# If an evaluation with no name takes longer than this, the user is advised to name it.
_SLOW_ALONE_S = 10.0
_NO_STEP = -1  # The step number in a part's seed, so that it differs from any slot's in training.
# Among the stored sums if the function has changed what it can reach, so a replay must call it.
_COLLECTS, _RECOMPUTED = "\0collects", "\0recomputed"
_SEAL = "\0seal"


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
    def __init__(self, session: Session, state: State, seed: int, program: int) -> None:
        """`program` is a digest of this worker's code and arguments."""
        self._session, self._state, self._seed, self._program = session, state, seed, program
        self._step, self._in_pass = 0, False
        self._calls: Counter[int] = Counter()
        self._advised = False

    def reached(self, step: int, *, in_pass: bool) -> None:
        """Notes that `step` is the next step to run.

        `in_pass` says that the loop is about to apply the step before it, and so to change the
        state.
        """
        if step:
            retry.under_way.set()
        if step != self._step:
            self._calls.clear()
        self._step, self._in_pass = step, in_pass

    def evaluate(
        self,
        manifest: Manifest,
        function: Function,
        batch: int,
        name: str | None,
        *,
        varying: Collection[str],
        rank: int,
        world_size: int,
    ) -> dict[str, Any]:
        if not manifest.records:
            raise UsageError("the manifest has no records, so there is nothing to evaluate")
        if not isinstance(name, str | None):
            raise UsageError(f"the name of an evaluation must be a string, not {name!r}")
        is_list = isinstance(varying, Collection) and not isinstance(varying, str)
        if not (is_list and all(isinstance(key, str) for key in varying)):
            raise UsageError(f"varying must be a list of the function's keys, not {varying!r}")
        forget_history()
        parts = range(-(-manifest.records // batch))
        before = digests(self._state.values)
        # Without a name, what a rank evaluates may depend on how many ranks there are.
        owner = world_size if name is None else ascii(name)
        key = self._key((sorted(before.items()), manifest.fingerprint, batch, owner))
        call = Call(self._step, key, self._in_pass, self._calls.total(), world_size, rank, rank)
        if name is not None:
            code, reads = code_digest(function), reads_digest(function, rank)
            call = replace(call, rank=None, code=code, reads=reads, varying=(*varying, _SEAL))
        began, settings = time.monotonic(), KeptSettings(self._state.values)
        derived, keys = Recomputed(self._state.values), SealedKeys()
        with generators_kept(), closing(Reader(manifest, is_aside=True)) as reader:

            def leaf(slot: int) -> Sums:
                ids = range(manifest.records)[slot * batch : (slot + 1) * batch]
                seed = part_seed(self._seed, _NO_STEP, slot)
                seed_generators(seed)
                try:
                    part = EvaluationPart(manifest, reader, slot, ids, seed)
                    sums, flags = _leaf(function(part), call.varying[:-1]), derived.take()
                    sums[_SEAL] = _own_sum(keys.share(slot, sums))
                    return sums | {_RECOMPUTED: _own_sum(flags)} if flags else sums
                finally:
                    settings.put_back()  # A rank may get no part, and a replay runs none.

            tripwire = Tripwire(function, self._state.values)
            answer = self._work(call, parts, leaf, lambda: self._refuse_change(before), tripwire)
            if answer.error:
                raise UsageError(f"the evaluation named {name!r}: {answer.error}")
            given = sorted(answer.sums.keys() - {_COLLECTS, _RECOMPUTED, _SEAL})
            seal = answer.sums.get(_SEAL)
            keys.check(given, seal.array.tobytes() if seal else BLANK, lambda: leaf(0))
        if counts := answer.sums.get(_RECOMPUTED):
            derived.repeat(_final(counts, len(parts)).tolist())
        if call.rank == 0 and world_size > 1:
            self._advise(time.monotonic() - began, world_size)
        return {key: _final(answer.sums[key], len(parts)) for key in given}

    def _key(self, arguments: object) -> int:
        """The key under which ranks share a call's work, and under which its sums are stored.

        Two calls have one key if the same program makes them, from the same line, on the same
        state, and has made as many such calls before. A plain count of all calls would not do: some
        ranks skip a call, and a new worker has missed them all.
        """
        frames = traceback.walk_stack(None)
        lines = [(frame.f_code.co_name, line) for frame, line in frames if is_own(frame.f_code)]
        call = digest_of((self._program, self._step, self._in_pass, lines, arguments))
        self._calls[call] += 1
        return digest_of((call, self._calls[call]))

    def _work(
        self,
        call: Call,
        parts: range,
        leaf: Callable[[int], Sums],
        check: Callable[[], None],
        tripwire: Tripwire,
    ) -> Answer:
        """Does the tasks that this worker is given, until the answer comes.

        `check` raises if the state has changed. It is costly, so it runs only after the first task,
        before any sums can be stored, and at the end.
        """
        is_alone = call.rank is not None
        tasks = 1 if is_alone else _MAX_TASKS
        width = 1 << ((len(parts) - 1) // tasks).bit_length()
        wanted, tasks_done = Wanted(call, -(-len(parts) // width)), 0
        try:
            while True:
                self._session.queue(wanted)
                reply = self._session.receive_reply(call.reply_key)
                if isinstance(reply, Answer):
                    break
                assert reply.task is not None
                if is_alone:
                    tripwire.begin_pass()
                sums = self._task(call, parts[reply.task * width :][:width], leaf)
                if is_alone and tripwire.end_pass() and sums is not None:
                    sums = sums | {_COLLECTS: _own_sum(1)}
                wanted = Wanted(call, wanted.tasks, reply.task, sums)
                tasks_done += 1
                if tasks_done == 1:
                    check()
            if _COLLECTS in reply.sums and not tasks_done:
                self._session.tell(Unhurried(True))
                for slot in parts:
                    leaf(slot)
                self._session.tell(Unhurried(False))
        finally:
            self._session.tell(Evaluated())
        if tasks_done > 1:
            check()
        return reply

    def _task(self, call: Call, parts: range, leaf: Callable[[int], Sums]) -> Sums | None:
        subtree, told_at = TreeSum(len(parts)), time.monotonic()
        for place, slot in enumerate(parts):
            subtree.add(place, leaf(slot))
            if call.rank is not None and time.monotonic() - told_at > _PROGRESS_S:
                self._session.tell(Wanted(call, 1, working=True))
                told_at = time.monotonic()
        return subtree.total

    def _refuse_change(self, before: dict[str, int]) -> None:
        if changed := changed_names(before, digests(self._state.values)):
            raise UsageError(
                f"the function given to evaluate changed the state's key {changed[-1]!r}, and "
                "a replay would not run it again. Is the model still in training mode?"
            )

    def _advise(self, took_s: float, world_size: int) -> None:
        if took_s > _SLOW_ALONE_S and not self._advised:
            self._advised = True
            print(
                f"samestep: an evaluation took {took_s:.0f} s, since without a name a rank makes "
                f"the whole pass itself. If all {world_size} ranks evaluate the same thing, give "
                "`job.evaluate` a `name=`, and they will share the work.",
                file=sys.stderr,
            )


def _leaf(values: Mapping[str, Any], varying: Collection[str]) -> Sums:
    sums, size = {}, 0
    for group, key in names_in(values, "evaluate"):
        if is_tree(value := values[key]) and not isinstance(value, list | tuple):
            raise UsageError(
                f"key {key!r} is a tree, and the function given to evaluate must return one array "
                "or number for each key"
            )
        array = as_array(value)
        dtype = dtype_name((group, key), array)
        size += array.nbytes + len(key)
        if size > MAX_BYTES:
            raise UsageError(
                f"with key {key!r}, one part's results pass the limit of {MAX_BYTES:,} bytes. "
                "Return sums and counts, and write anything larger to files"
            )
        wide = np.empty(array.size, arithmetic.partial_dtype(array.dtype))
        arithmetic.fold(wide, [array.ravel()], b"\0", "sum")
        sums[key] = Value(dtype, array.shape, tensor_kind(value), wide.tobytes())
    if unknown := [key for key in varying if key not in sums]:
        raise UsageError(f"varying names {unknown[0]!r}, a key that the function does not return")
    return sums


def _own_sum(value: Any) -> Value:
    return _leaf({"own": value}, ())["own"]


def _final(value: Value, leaves: int) -> Any:
    out = np.empty(value.shape, arithmetic.result_dtype(arithmetic.DTYPES[value.dtype], "sum"))
    arithmetic.fold(out.reshape(-1), [value.array], b"\0", "sum", leaves=leaves)
    if value.tensor:
        return tensor_copy(out, device=value.tensor == "cuda")
    return out if out.shape else out[()]
