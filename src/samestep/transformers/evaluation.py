"""An evaluation is the stock loop, on every rank that calls it. See journal/trainer-rule.md.

So whatever the program does in it, each rank has done once to every batch. Only forward passes that
run none of its code may be shared.
"""

import json
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from torch.utils._pytree import tree_leaves
from transformers.trainer_pt_utils import find_batch_size

from samestep.data.manifest import Manifest
from samestep.transformers import tallies
from samestep.transformers.history import as_json
from samestep.transformers.shared_batches import SharedBatches, may_share
from samestep.worker.compilers import forget_history
from samestep.worker.job import Job

Metrics = dict[str, Any]

_FEW_BYTES = 256 << 10
_WORD = 8  # `job.evaluate` only adds, and does not widen a uint64.


class Evaluation:
    def __init__(self, trainer: Any, prefix: str) -> None:
        self._trainer, self._prefix = trainer, f"{prefix}_"
        self._losses: list[tuple[int, Any]] = []  # Each batch's records and mean.
        self._logged: list[str] = []

    def run(self, stock_loop: Callable[[Any], Any], loader: Any, job: Job | None) -> Any:
        """It is given the job if all ranks make this evaluation."""
        forget_history()
        trainer, shared = self._trainer, None
        if job and may_share(trainer, job, loader):
            shared = SharedBatches(trainer, job, loader, self._prefix)
        with tallies.counting(trainer) as tally, self._watching_batches(tally, shared):
            output = stock_loop(shared or loader)
        if shared and trainer.callback_handler.eval_dataloader is shared:
            trainer.callback_handler.eval_dataloader = loader
        for name, mean in tallies.means(tally.sums).items():
            if (name := self._prefix + name.removeprefix(self._prefix)) not in output.metrics:
                output.metrics[name] = mean
                self._logged.append(name)
        return output

    def for_state(self, output: Any, loader: Any, *, loss_only: bool) -> Metrics:
        """The metrics in the form that a job's state has, and that a replay must arrive at.

        If the predictions are few, the loss is summed in float64, and follows `compute_metrics`.
        """
        args, loss = self._trainer.args, f"{self._prefix}loss"
        metrics: Metrics = dict(output.metrics)
        arrays = tree_leaves([output.predictions, output.label_ids])
        if (
            sum(getattr(each, "nbytes", 0) for each in arrays) > _FEW_BYTES
            or not hasattr(loader.dataset, "__len__")
            or (not loss_only and (args.batch_eval_metrics or "inputs" in args.include_for_metrics))
        ):
            return metrics
        if self._losses and all(size and x.numel() == 1 for size, x in self._losses):
            pairs = [(size, each.item()) for size, each in self._losses]
            finite = [each for each in pairs if math.isfinite(each[1])]
            pairs = finite if finite and args.logging_nan_inf_filter else pairs
            metrics[loss] = sum(size * x for size, x in pairs) / sum(size for size, _ in pairs)
        last = {name: metrics.pop(name) for name in (loss, *self._logged) if name in metrics}
        return metrics | last

    @contextmanager
    def _watching_batches(
        self, tally: tallies.Tally, shared: SharedBatches | None
    ) -> Iterator[None]:
        trainer, own = self._trainer, vars(self._trainer)
        step, was_assigned = trainer.prediction_step, "prediction_step" in own

        def watched(model: Any, inputs: Any, *arguments: Any, **options: Any) -> Any:
            size = find_batch_size(inputs)

            def on(batch: Any) -> Any:
                return step(model, batch, *arguments, **options)

            with tallies.taking_logs(trainer, tally):
                found = shared.predict(on, inputs) if shared else on(inputs)
            if found[0] is not None:
                self._losses.append((size, found[0].detach()))
            return found

        own["prediction_step"] = watched
        try:
            yield
        finally:
            own["prediction_step"] = step
            if not was_assigned:
                del own["prediction_step"]


def agreed(job: Job, metrics: Metrics, prefix: str) -> Metrics:
    """One rank's metrics, as JSON holds them. All ranks get the same, and so does a replay."""
    text = as_json(metrics).encode()
    words = np.frombuffer(text + b" " * (-len(text) % _WORD), np.uint64)
    one, name = Manifest.from_counts([1]), f"{prefix}: metrics"
    sums = job.evaluate(one, lambda _: {"json": words}, name=name, varying=["json"])
    found: Metrics = json.loads(sums["json"].tobytes().rstrip(b"\0"))
    return found
