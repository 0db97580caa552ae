"""Ranks share an evaluation's forward passes, and each still runs the stock loop over all batches.

Each rank computes the first batch by itself, and watches that. If it ran none of the program's
code, drew nothing and left the model as it was, no batch depends on who computes it, or when. The
next ones are then collated ahead and dealt out, and the loop is given their results in order.
See journal/shared-trainer-evaluation.md.
"""

import sys
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from operator import is_
from types import CodeType
from typing import Any

import msgspec
import numpy as np
import torch
from torch.utils._pytree import tree_flatten, tree_leaves, tree_unflatten

from samestep.core.entries import digest_of
from samestep.core.errors import UsageError
from samestep.data.manifest import Manifest
from samestep.state.digest import digests
from samestep.system.own_code import is_own
from samestep.transformers import tallies
from samestep.transformers.callbacks import callbacks_of, listens
from samestep.worker.evaluation import MAX_BYTES, EvaluationPart
from samestep.worker.job import Job
from samestep.worker.seeding import SavedGenerators

Step = Callable[[Any], Any]  # A `prediction_step`, with all arguments but the batch.

_MOST_RESULTS = 1 << 20  # Bytes for one evaluation, since the ledger keeps them.
_MOST_AHEAD = 64 << 20  # Bytes of batches that a rank holds.
_MOST_PARTS = 128  # Each part sends a table of all results, which are added.
_WORD = 8
# Their methods leave nothing on the trainer, but for TRL's `_metrics`.
_KNOWN = "transformers.trainer", "trl.trainer.sft_trainer"


def may_share(trainer: Any, job: Job, loader: Any) -> bool:
    """A callback that hears of each batch could change the next, and compiled code is not seen."""
    methods = (
        getattr(x, "__globals__", {}) for x in (trainer.prediction_step, trainer.compute_loss)
    )
    layers = trainer.model.modules()
    return (
        job.world_size > 1
        and hasattr(loader.dataset, "__len__")
        and not isinstance(loader.dataset, torch.utils.data.IterableDataset)
        and len(loader) > 3
        and all(each.get("__name__") in _KNOWN for each in methods)
        and not (trainer.args.batch_eval_metrics or trainer.args.torch_compile or sys.gettrace())
        and not any(listens(each, "on_prediction_step") for each in callbacks_of(trainer))
        and not any(x._compiled_call_impl or "_orig_mod" in x._modules for x in layers)
    )


class SharedBatches:
    """It stands in for the loader. Have the loop's `prediction_step` call `predict`."""

    def __init__(self, trainer: Any, job: Job, loader: Any, name: str) -> None:
        self._trainer, self._job, self._loader, self._name = trainer, job, loader, name
        self._has_begun = False
        self._step: Step | None = None
        self._first = (
            b""  # The first batch's results. They are empty unless the rest may be shared.
        )
        self._given = b""  # Those of the batch that the loop has now, if they are known.

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def __len__(self) -> int:
        return len(self._loader)

    def __iter__(self) -> Iterator[Any]:
        has_begun, self._has_begun = self._has_begun, True
        return iter(self._loader) if has_begun else self._batches()

    def predict(self, step: Step, batch: Any) -> Any:
        if given := self._given:
            self._given = b""
            return self._replayed(given)
        if self._step is not None:
            return step(batch)
        self._step, codes = step, list[CodeType]()
        sys.settrace(lambda frame, *_: codes.append(frame.f_code))
        try:
            found, metrics = self._apart(batch)
        finally:
            sys.settrace(None)
        self._add(metrics)
        leaves, self._form = tree_flatten(found)
        self._kinds = [(x.dtype, x.device) if torch.is_tensor(x) else None for x in leaves]
        self._first = b"" if any(map(is_own, codes)) else self._packed(found, metrics)
        return found

    def _batches(self) -> Iterator[Any]:
        """The last is not taken early, since Accelerate would then trim each to that one's size."""
        batches, left = iter(self._loader), len(self._loader) - 2
        first = next(batches)
        self._model, generators = _Model(self._trainer.model), SavedGenerators()
        yield first
        width = -(-2 * len(self._first) // _WORD) * _WORD
        shares = 0 < width * left <= _MOST_RESULTS and width < MAX_BYTES // _WORD

        def is_calm() -> bool:
            return generators.are_current() and self._model.is_unchanged()

        while shares and left and is_calm():
            ahead, size = list[Any](), 0
            while shares and left and size < _MOST_AHEAD and (len(ahead) + 2) * width < MAX_BYTES:
                ahead.append(batch := next(batches))
                left, shares = left - 1, isinstance(batch, Mapping) and generators.are_current()
                size += sum(getattr(x, "nbytes", 0) for x in tree_leaves(shares and dict(batch)))
            results = self._shared(ahead, width) if shares and is_calm() else [b""] * len(ahead)
            for batch, result in zip(ahead, results, strict=True):
                shares = shares and bool(
                    result
                )  # Later batches may depend on what that one leaves.
                self._given = result * shares
                yield batch
        yield from batches

    def _shared(self, ahead: list[Any], width: int) -> list[bytes]:
        """The name has all that decides the results, besides the job's state."""
        try:
            content = digests({"batches": list(map(dict, ahead))})
        except UsageError:  # A batch holds more than data.
            return [b""] * len(ahead)
        name = f"{self._name}: batches {digest_of([sorted(content.items()), self._first]):x}"
        manifest, size = Manifest.from_counts([len(ahead)]), -(-len(ahead) // _MOST_PARTS)
        self._ahead, self._width = ahead, width
        sums = self._job.evaluate(manifest, self._compute, batch=size, name=name)
        del self._ahead
        rows = sums["results"].view(np.uint8)
        return [row[_WORD : _WORD + row[:_WORD].view(np.uint64)[0]].tobytes() for row in rows]

    def _compute(self, part: EvaluationPart) -> dict[str, Any]:
        """A row has a length, and that many bytes. Only one part fills it, so the sum has all."""
        table = np.zeros((len(self._ahead), self._width // _WORD + 1), np.uint64)
        for at in part.ids:
            generators = SavedGenerators()
            packed = self._packed(*self._apart(self._ahead[at]))
            if not (generators.are_current() and self._model.is_unchanged()):
                self._model.put_back()
            elif len(packed) <= self._width:
                table[at, 0] = len(packed)
                table[at, 1:].view(np.uint8)[: len(packed)] = np.frombuffer(packed, np.uint8)
        return {"results": table}

    def _apart(self, batch: Any) -> tuple[Any, dict[str, dict[str, list[Any]]]]:
        """Also returns what TRL has noted of the batch, which the trainer does not get."""
        assert self._step is not None
        if not tallies.is_trls(trainer := self._trainer):
            return self._step(batch), {}
        kept, trainer._metrics = trainer._metrics, defaultdict(partial(defaultdict, list))
        try:
            return self._step(batch), trainer._metrics
        finally:
            trainer._metrics = kept

    def _add(self, metrics: dict[str, dict[str, list[Any]]]) -> None:
        for mode, lists in metrics.items():
            for name, values in lists.items():
                self._trainer._metrics[mode][name] += values

    def _packed(self, found: Any, metrics: Any) -> bytes:
        """Empty unless it has the first batch's form."""
        leaves, form = tree_flatten(found)
        tensors = [each for each in leaves if each is not None]
        if form != self._form or not all(map(_is_plain, tensors)):
            return b""
        if [x if x is None else (x.dtype, x.device) for x in leaves] != self._kinds:
            return b""
        arrays = [x.detach().cpu().reshape(-1).view(torch.uint8).numpy() for x in tensors]
        if sum(each.nbytes for each in arrays) > MAX_BYTES:
            return b""
        shapes = [list(each.shape) for each in tensors]
        return msgspec.msgpack.encode([shapes, [each.data for each in arrays], metrics])

    def _replayed(self, packed: bytes) -> Any:
        shapes, contents, metrics = msgspec.msgpack.decode(packed)
        self._add(metrics)
        tensors = (
            torch.frombuffer(bytearray(content), dtype=dtype).reshape(shape).to(device)
            for shape, content, (dtype, device) in zip(
                shapes, contents, filter(None, self._kinds), strict=True
            )
        )
        return tree_unflatten([kind and next(tensors) for kind in self._kinds], self._form)


def _is_plain(leaf: Any) -> bool:
    return type(leaf) is torch.Tensor and leaf.is_contiguous() and leaf.numel() > 0


class _Model:
    """Its layers' attributes and buffers. A rotary embedding may replace these for a long batch."""

    def __init__(self, model: torch.nn.Module) -> None:
        tables = (x for layer in model.modules() for x in (vars(layer), layer._buffers))
        self._tables = [(table, dict(table)) for table in tables]
        self._buffers = [each for each in model.buffers() if not each.is_inference()]
        self._versions = [each._version for each in self._buffers]

    def is_unchanged(self) -> bool:
        return self._versions == [each._version for each in self._buffers] and all(
            len(now) == len(first) and all(map(is_, now.values(), first.values()))
            for now, first in self._tables
        )

    def put_back(self) -> None:
        for now, first in self._tables:
            now.clear()
            now.update(first)
