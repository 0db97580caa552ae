"""One micro-batch of a trainer, as a slot."""

from collections.abc import Callable
from typing import Any

from samestep.torch.body import LossFunction
from samestep.transformers import tallies
from samestep.transformers.callbacks import run_by_passes
from samestep.worker.step import Part


def slot_functions(trainer: Any, loader: Any) -> tuple[Callable[[Part], Any], LossFunction]:
    """The function that collates a part, and the one that gives its loss."""
    # The search for carried data follows a closure's cells, and so finds what these read.
    data, collator, compute_loss = loader.dataset, loader.collate_fn, trainer.compute_loss
    is_prepared, also_read = trainer.args.dataloader_num_workers > 0, run_by_passes(trainer)

    def collate(part: Part) -> Any:
        ids = part.ids.tolist()
        fetch_many = getattr(data, "__getitems__", None)
        return collator(fetch_many(ids) if fetch_many else [data[each] for each in ids])

    def mean_loss(part: Part) -> Any:
        _ = also_read
        inputs = trainer._prepare_inputs(part.prepared if is_prepared else collate(part))
        # The stock loop divides each sum by the step's tokens. A mean with its count is the same.
        count = trainer._get_num_items_in_batch([inputs], trainer.args.device)
        with tallies.counting(trainer) as tally:
            tally.sums[tallies.FLOS] = trainer.floating_point_ops(inputs)
            trainer._track_num_input_tokens(inputs)
            with trainer.compute_loss_context_manager():
                loss = compute_loss(trainer.model_wrapped, inputs, num_items_in_batch=count)
        by_records = count is None or trainer.loss_is_scaled_for_ga is False
        return loss, len(part.ids) if by_records else count, dict(tally.sums)

    return collate, mean_loss
