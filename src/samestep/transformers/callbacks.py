"""What a trainer and its callbacks keep in plain attributes. See journal/trainer-jax-trial.md.

Their code runs in the passes, and may act on such data at any later step, or only at the end. No
check would then show that a new worker lacks it. So it counts as data that the step function reads.
"""

from types import FunctionType
from typing import Any

from samestep.core.errors import UsageError
from samestep.state.digest import digests
from samestep.state.holders import spots
from samestep.state.outside.kinds import has_state_dict, is_own_code, is_scratch
from samestep.state.tree import is_array
from samestep.transformers.reporters import is_logger


def callbacks_of(trainer: Any) -> list[Any]:
    """All but the loggers and those of transformers, which export what they decide by."""
    return [
        each
        for each in trainer.callback_handler.callbacks
        if not type(each).__module__.startswith(("transformers.", "samestep."))
        if not (is_logger(each) or is_scratch(each))
    ]


def searched(callback: Any) -> Any:
    """The search for carried data enters any dict, but no plain object of a library's."""
    kind = type(callback)
    return callback if has_state_dict(kind) or _own_classes(kind) else vars(callback)


def run_by_passes(trainer: Any) -> list[Any]:
    """The program's code that a pass may call, and the objects that it is called on."""
    owners = [trainer, *callbacks_of(trainer)]
    return [own_methods(owners), list(map(searched, owners)), trainer.compute_metrics]


def own_methods(owners: list[Any]) -> list[list[FunctionType]]:
    """Those that the program has written, class by class."""
    classes = dict.fromkeys(each for owner in owners for each in _own_classes(type(owner)))
    return [[x for x in vars(each).values() if type(x) is FunctionType] for each in classes]


class EarlyCopies:
    """The first events come before `join`, and so before a rank has the weights of rank 0.

    Make it before those events. Call `note` after them, and `check` after `join`.
    """

    def __init__(self, trainer: Any) -> None:
        self._trainer, self._makers = trainer, list[str]()
        self._had = self._arrays()

    def note(self) -> None:
        now = self._arrays()
        self._makers = [name for key, (name, _) in now.items() if key not in self._had]
        self._had, self._weights = {}, self._digests()

    def check(self) -> None:
        if self._digests() != self._weights:
            raise UsageError(
                f"{self._makers[0]} made tensors before the job began, when this worker had other "
                "weights than the job's first. Call transformers.set_seed with one seed on all "
                "ranks before you make the model"
            )

    def _digests(self) -> dict[str, int]:
        return digests({"model": self._trainer.model}) if self._makers else {}

    def _arrays(self) -> dict[int, tuple[str, Any]]:
        """Those that callbacks hold, by their ids, but for the model's own."""
        trainer = self._trainer
        skipped = trainer, trainer.optimizer, *trainer.model.modules()
        own = set(map(id, trainer.model.parameters()))
        return {
            id(value): (type(callback).__name__, value)
            for callback in callbacks_of(trainer)
            for _, value in spots([callback], skipped)
            if is_array(value) and id(value) not in own
        }


def _own_classes(kind: type) -> list[type]:
    return list(filter(is_own_code, kind.__mro__))
