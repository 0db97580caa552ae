"""One evaluation of a trainer, shared among the ranks through `job.evaluate`.

That call only adds, and holds little. So each part writes what it has found into its own stretch
of a vector of zeros. Predictions that would not fit are all made by one worker.
"""

import json
from collections.abc import Callable, Iterator
from typing import Any

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from transformers import EvalPrediction
from transformers.trainer_pt_utils import EvalLoopContainer, nested_numpify
from transformers.trainer_utils import denumpify_detensorize

from samestep.data.manifest import Manifest
from samestep.transformers import tallies
from samestep.worker.evaluation import MAX_BYTES, EvaluationPart
from samestep.worker.job import Job

Metrics = dict[str, Any]

_MOST_PARTS = 64  # Each sends the whole vector to the leader.
_ROOM = MAX_BYTES - 64  # The rest is for the keys.
_SLACK = 2  # A batch may give so many times the bytes of the first.
_WORD = 8  # The vector is of uint64, which is added exactly and is not widened.


class Evaluation:
    def __init__(
        self, trainer: Any, job: Job, loader: Any, ignore_keys: list[str] | None, name: str
    ) -> None:
        self._trainer, self._job, self._loader, self._name = trainer, job, loader, name
        self._ignore_keys, self._args = ignore_keys, trainer.args

    def shared(self, *, loss_only: bool) -> Metrics | None:
        """None if the ranks cannot share it."""
        args, loader = self._args, self._loader
        if not loss_only and (args.batch_eval_metrics or "inputs" in args.include_for_metrics):
            return None
        batches = list(self._batches())
        if not batches:
            return None
        width = -(-len(batches) // _MOST_PARTS)
        parts = -(-len(batches) // width)
        first = self.once(lambda: len(self._found(batches[:1], loss_only)), "size")
        expected = first * (1 if loss_only else width)
        if expected * parts > _ROOM:
            return None
        words = min(_SLACK * expected + 256, _ROOM // parts) // _WORD

        def measure(part: EvaluationPart) -> dict[str, Any]:
            found = self._found([batches[at] for at in part.ids.tolist()], loss_only)
            vector, overflows = np.zeros((parts, words), np.uint64), len(found) > words * _WORD
            if not overflows:
                vector[part.slot] = _as_words(found, words)
            return {"found": vector, "overflows": overflows}

        self._trainer.callback_handler.eval_dataloader = loader
        data = Manifest.from_counts([len(batches)])
        sums = self._job.evaluate(data, measure, batch=width, name=self._name)
        if sums["overflows"]:
            return None
        metrics = self._metrics([_decoded(_as_bytes(row)) for row in sums["found"]], loss_only)
        # `compute_metrics` has run on every rank, as under DDP. All must go on with one result.
        agreed: Metrics = metrics if loss_only else self.once(lambda: metrics, "metrics")
        return agreed

    def here(self, stock_loop: Callable[[], Any]) -> Any:
        """This worker goes through all the data."""
        with tallies.counting(self._trainer) as tally:
            output = stock_loop()
        output.metrics.update(self._prefixed(tallies.means(tally.sums)))
        return output

    def once(self, function: Callable[[], Any], what: str) -> Any:
        """One worker calls it. All get its result, as JSON holds it, and so does a replay."""

        def measure(_part: EvaluationPart) -> dict[str, Any]:
            text = json.dumps(function(), default=lambda value: value.tolist()).encode()
            return {"json": _as_words(text, -(-len(text) // _WORD))}

        one, name = Manifest.from_counts([1]), f"{self._name}: {what}"
        sums = self._job.evaluate(one, measure, name=name, varying=["json"])
        return json.loads(sums["json"].tobytes().rstrip(b"\0"))

    def _batches(self) -> Iterator[list[int]]:
        """The loader's own, so a subclass may choose them. One of a stream has none."""
        if hasattr(self._loader.dataset, "__len__"):
            yield from getattr(self._loader, "batch_sampler", None) or ()

    def _found(self, batches: list[list[int]], loss_only: bool) -> bytes:
        trainer, loader, outputs = self._trainer, self._loader, []
        totals = np.zeros((2, 2))  # Records and their loss: for finite losses, and for the rest.
        with tallies.counting(trainer) as tally:
            for ids in batches:
                inputs = loader.collate_fn([loader.dataset[each] for each in ids])
                loss, logits, labels = trainer.prediction_step(
                    trainer.model, inputs, loss_only, ignore_keys=self._ignore_keys
                )
                if logits is not None and trainer.preprocess_logits_for_metrics is not None:
                    logits = trainer.preprocess_logits_for_metrics(logits, labels)
                if loss is not None:
                    totals[int(not loss.isfinite())] += len(ids), len(ids) * loss.item()
                if not loss_only:
                    wanted = loss is not None and "loss" in self._args.include_for_metrics
                    three = loss.repeat(len(ids)) if wanted else None, logits, labels
                    outputs.append([None if x is None else nested_numpify(x) for x in three])
                trainer.callback_handler.on_prediction_step(
                    self._args, trainer.state, trainer.control
                )
        return _encoded((totals, dict(tally.sums), outputs))

    def _metrics(self, parts: list[Any], loss_only: bool) -> Metrics:
        args, sums = self._args, dict[str, float]()
        joined = [EvalLoopContainer(args.eval_do_concat_batches) for _ in range(3)]
        for _, tally, outputs in parts:
            sums |= {name: sums.get(name, 0.0) + value for name, value in tally.items()}
            for output in outputs:
                for container, value in zip(joined, output, strict=True):
                    if value is not None:
                        container.add(_as_tensors(value))
        losses, logits, labels = (container.get_arrays() for container in joined)
        metrics: Metrics = {}
        if not (loss_only or logits is None or labels is None):
            prediction = EvalPrediction(predictions=logits, label_ids=labels, losses=losses)
            metrics = denumpify_detensorize(self._trainer.compute_metrics(prediction))
        finite, others = np.sum([totals for totals, _, _ in parts], axis=0).tolist()
        count, loss = (
            finite if args.logging_nan_inf_filter and finite[0] else np.add(finite, others)
        )
        if count:
            metrics[f"{self._name}_loss"] = float(loss / count)
        return self._prefixed(metrics | tallies.means(sums))

    def _prefixed(self, metrics: Metrics) -> Metrics:
        prefix = f"{self._name}_"
        return {prefix + name.removeprefix(prefix): value for name, value in metrics.items()}


def _as_words(data: bytes, words: int) -> NDArray[np.uint64]:
    return np.frombuffer(data.ljust(words * _WORD, b"\0"), np.uint64)


def _as_bytes(words: NDArray[np.uint64]) -> bytes:
    return words.tobytes().rstrip(b"\0")


def _encoded(value: Any) -> bytes:
    """It ends with a mark, so that the zeros that pad it can be stripped."""

    def array(each: Any) -> msgspec.msgpack.Ext:
        parts = each.dtype.str, each.shape, each.tobytes()
        return msgspec.msgpack.Ext(0, msgspec.msgpack.encode(parts))

    return msgspec.msgpack.encode(value, enc_hook=array) + b"."


def _decoded(data: bytes) -> Any:
    def array(_code: int, packed: memoryview) -> Any:
        dtype, shape, values = msgspec.msgpack.decode(packed)
        return np.frombuffer(values, dtype).reshape(shape).copy()

    return msgspec.msgpack.decode(data[:-1], ext_hook=array)


def _as_tensors(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: _as_tensors(each) for name, each in value.items()}
    return tuple(map(_as_tensors, value)) if isinstance(value, list) else torch.from_numpy(value)
