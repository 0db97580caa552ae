"""One micro-batch of a trainer, as a slot."""

from collections.abc import Callable, Iterator
from contextlib import nullcontext
from copy import copy
from functools import lru_cache
from statistics import fmean
from typing import Any

from samestep.torch.body import LossFunction
from samestep.transformers import ranks, tallies, weights
from samestep.transformers.callbacks import run_by_passes
from samestep.transformers.forked import Forked
from samestep.transformers.log_guards import only_logs_by_rank
from samestep.worker.seeding import generators_kept, part_seed, prepare_seed, seed_generators
from samestep.worker.step import Part


def slot_functions(
    trainer: Any, loader: Any, forked: Forked | None, mirrors: Any, begin: Callable[[], None]
) -> tuple[Callable[[Part], Any], LossFunction]:
    """The function that collates a part, and the one that gives its loss, after `begin`."""
    # The search for carried data follows a closure's cells, and so finds what these read.
    data, collator, seed = loader.dataset, loader.collate_fn, trainer.args.seed
    also_read = trainer.compute_loss, run_by_passes(trainer), mirrors
    with_rank = ranks.as_rank_zero if only_logs_by_rank(trainer) else nullcontext

    def batch_with(ids: list[int]) -> Any:
        fetch_many = getattr(data, "__getitems__", None)
        return collator(fetch_many(ids) if fetch_many else [data[each] for each in ids])

    def collate(part: Part) -> Any:
        return batch_with(part.ids.tolist())

    def count_in(inputs: Any) -> Any:
        return trainer._get_num_items_in_batch([inputs], trainer.args.device)

    def counts_of(step: int) -> Iterator[float]:
        """The labels of each slot that has records. It collates them all, with their own draws."""
        own = trainer._samestep
        for slot in range(own.slots):
            if ids := own.job._feed.ids(step, slot, own.slots).tolist():
                with generators_kept():
                    seed_generators((prepare_seed if forked else part_seed)(seed, step, slot))
                    count = count_in(trainer._prepare_inputs(batch_with(ids)))
                yield float(len(ids) if count is None else count)

    @lru_cache(1)
    def mean_count(step: int) -> float:
        return fmean(counts_of(step))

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
        given = weights.watched(count := count_in(inputs))
        if count and getattr(trainer, "aux_loss_enabled", False):
            # TRL divides a router's loss by this, so that each slot's counts equally.
            trainer.current_gradient_accumulation_steps = float(count) / mean_count(part.step)
        with tallies.counting(trainer) as tally, tallies.taking_logs(trainer, tally):
            tally.sums[tallies.FLOS] = trainer.floating_point_ops(inputs)
            with trainer.compute_loss_context_manager(), with_rank(trainer):
                loss = trainer.compute_loss(
                    trainer.model_wrapped, copy(inputs), num_items_in_batch=given
                )
            trainer._track_num_input_tokens(inputs)
        trainer.current_gradient_accumulation_steps = 1
        weight = weights.weight_of(
            loss, given, len(part.ids), is_by_count=trainer.loss_is_scaled_for_ga
        )
        if weight == 0 and part.slot == 0 and not any(counts_of(part.step)):
            # With no weight at all, the step would not apply the momentum or the decay.
            tally.sums[tallies.NAN_LOSS] = float(loss.isnan())
            loss, weight = weights.zero_like(loss), 1
        return loss, weight, dict(tally.sums)

    return collate, mean_loss
