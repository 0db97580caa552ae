"""One micro-batch of a trainer, as a slot."""

from collections.abc import Callable
from copy import copy
from typing import Any

from samestep.torch.body import LossFunction
from samestep.transformers import tallies, weights
from samestep.transformers.callbacks import run_by_passes
from samestep.transformers.forked import Forked
from samestep.worker.seeding import generators_kept, prepare_seed, seed_generators
from samestep.worker.step import Part


def slot_functions(
    trainer: Any, loader: Any, forked: Forked | None, mirrors: Any, begin: Callable[[], None]
) -> tuple[Callable[[Part], Any], LossFunction]:
    """The function that collates a part, and the one that gives its loss, after `begin`."""
    # The search for carried data follows a closure's cells, and so finds what these read.
    data, collator, seed = loader.dataset, loader.collate_fn, trainer.args.seed
    also_read = trainer.compute_loss, run_by_passes(trainer), mirrors

    def collate(part: Part) -> Any:
        ids = part.ids.tolist()
        fetch_many = getattr(data, "__getitems__", None)
        return collator(fetch_many(ids) if fetch_many else [data[each] for each in ids])

    def batch_of(part: Part) -> Any:
        if forked is None:
            return collate(part)
        if forked.is_current(part.step):
            return part.prepared
        with generators_kept():  # With a preparer's draws, it does not matter who collates.
            seed_generators(prepare_seed(seed, part.step, part.slot))
            return collate(part)

    def mean_loss(part: Part) -> Any:
        _ = also_read
        begin()
        inputs = trainer._prepare_inputs(batch_of(part))
        # The stock loop divides each sum by the step's tokens. A mean with its count is the same.
        count = trainer._get_num_items_in_batch([inputs], trainer.args.device)
        given = weights.watched(count)
        with tallies.counting(trainer) as tally, tallies.taking_logs(trainer, tally):
            tally.sums[tallies.FLOS] = trainer.floating_point_ops(inputs)
            with trainer.compute_loss_context_manager():
                loss = trainer.compute_loss(
                    trainer.model_wrapped, copy(inputs), num_items_in_batch=given
                )
            trainer._track_num_input_tokens(inputs)
        weight = weights.weight_of(
            loss, given, len(part.ids), is_by_count=trainer.loss_is_scaled_for_ga
        )
        return loss, weight, dict(tally.sums)

    return collate, mean_loss
