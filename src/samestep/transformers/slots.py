"""One micro-batch of a trainer, as a slot."""

from collections.abc import Callable
from typing import Any

from samestep.state.holders import spots
from samestep.state.outside.kinds import attributes_of
from samestep.state.tree import CONTAINERS, is_array
from samestep.torch.body import LossFunction
from samestep.transformers import tallies
from samestep.transformers.callbacks import own_methods, run_by_passes
from samestep.worker.function_digests import sampled_digest
from samestep.worker.seeding import generators_kept, prepare_seed, seed_generators
from samestep.worker.step import Part


class _Forked:
    """Whether the preparers' copies of the data set and the collator still equal this process's.

    The stock loader forks anew in each epoch, so a callback may change those.
    """

    def __init__(self, trainer: Any) -> None:
        owners = [x for x in (trainer.train_dataset, trainer.data_collator) if type(x) is not list]
        skipped = trainer, trainer.model, trainer.processing_class
        inner = (x for _, x in spots(owners, skipped) if not any(x is each for each in skipped))
        self._objects = owners + [x for x in inner if not (type(x) in CONTAINERS or is_array(x))]
        self._methods = own_methods(self._objects)  # They lead to the globals that they read.
        self._first, self._step, self._is_current = self._digest(), -1, True

    def is_current(self, step: int) -> bool:
        if self._is_current and step != self._step:
            self._step, self._is_current = step, self._digest() == self._first
        return self._is_current

    def _digest(self) -> int:
        return sampled_digest([self._methods, [(x, attributes_of(x)) for x in self._objects]])


def slot_functions(trainer: Any, loader: Any) -> tuple[Callable[[Part], Any], LossFunction]:
    """The function that collates a part, and the one that gives its loss."""
    # The search for carried data follows a closure's cells, and so finds what these read.
    data, collator, compute_loss = loader.dataset, loader.collate_fn, trainer.compute_loss
    also_read = run_by_passes(trainer)
    forked = _Forked(trainer) if trainer.args.dataloader_num_workers else None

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
            seed_generators(prepare_seed(trainer.args.seed, part.step, part.slot))
            return collate(part)

    def mean_loss(part: Part) -> Any:
        _ = also_read
        inputs = trainer._prepare_inputs(batch_of(part))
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
