"""What a trainer counts as it computes a batch, taken away from it as sums.

A batch may be computed twice, and each rank computes only some. So the trainer keeps nothing of
them, and gets the totals back once the step has committed.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from samestep.core.errors import UsageError

Sums = dict[str, float]

FLOS, INPUT_TOKENS, TOKENS = "total_flos", "num_input_tokens_seen", "num_tokens"
NAN_LOSS = "mean of no labels"
_SUM, _COUNT = "sum of ", "count of "


class Tally:
    def __init__(self) -> None:
        self.sums: Sums = defaultdict(float)

    def add(self, values: Mapping[str, Any]) -> None:
        """Each will be logged as a mean."""
        for name, value in values.items():
            try:
                self.sums[_SUM + name] += float(value.item() if hasattr(value, "item") else value)
            except (TypeError, ValueError, RuntimeError):
                raise UsageError(
                    f"`compute_loss` logs {name!r}, which is not one number, and so cannot be "
                    "averaged over the slots. Log it from a callback"
                ) from None
            self.sums[_COUNT + name] += 1


@contextmanager
def counting(trainer: Any) -> Iterator[Tally]:
    """The tally has TRL's metrics afterwards, and the counts of tokens."""
    tally, own, training = Tally(), vars(trainer), trainer._samestep.training
    tokens = training.progress.tokens if training else 0
    fresh: dict[str, Any] = {
        "_metrics": defaultdict(lambda: defaultdict(list)),
        "_total_train_tokens": tokens,
    }
    kept = {name: own[name] for name in fresh} if is_trls(trainer) else {}
    own.update({name: fresh[name] for name in kept})
    seen = trainer.state.num_input_tokens_seen
    try:
        yield tally
        tally.sums[INPUT_TOKENS] = trainer.state.num_input_tokens_seen - seen
        if kept:
            tally.sums[TOKENS] = trainer._total_train_tokens - tokens
            for lists in trainer._metrics.values():
                for name in sorted(lists.keys() - {TOKENS}):
                    for value in lists[name]:
                        tally.add({name: value})
    finally:
        own.update(kept)
        trainer.state.num_input_tokens_seen = seen


@contextmanager
def taking_logs(trainer: Any, tally: Tally) -> Iterator[None]:
    """The tally gets what `compute_loss` gives to `log`."""
    outer, trainer._samestep.tally = trainer._samestep.tally, tally
    try:
        yield
    finally:
        trainer._samestep.tally = outer


def is_trls(trainer: Any) -> bool:
    return hasattr(trainer, "_metrics") and hasattr(trainer, "_total_train_tokens")


def take_averaged(sums: Sums) -> Sums:
    """Removes and returns the sums that `means` reads."""
    names = [name for name in sums if name.startswith((_SUM, _COUNT))]
    return {name: sums.pop(name) for name in names}


def means(sums: Mapping[str, float]) -> Sums:
    names = sorted(name.removeprefix(_SUM) for name in sums if name.startswith(_SUM))
    return {name: sums[_SUM + name] / sums[_COUNT + name] for name in names}
