"""What a trainer and its callbacks keep in plain attributes. See journal/trainer-jax-trial.md.

Their code runs in the passes, and may act on such data at any later step, or only at the end. No
check would then show that a new worker lacks it. So it counts as data that the step function reads.
"""

from types import FunctionType
from typing import Any

from transformers import TrainerCallback
from transformers.trainer_callback import ExportableState

from samestep.core.errors import UsageError
from samestep.state.digest import digests
from samestep.state.holders import spots
from samestep.state.outside.kinds import has_state_dict, is_own_code, is_scratch
from samestep.state.tree import is_array
from samestep.transformers.reporters import Reporters, is_logger


def all_callbacks(trainer: Any) -> list[Any]:
    listed = trainer.callback_handler.callbacks
    return [x for one in listed for x in (one.members() if isinstance(one, Reporters) else [one])]


def callbacks_of(trainer: Any) -> list[Any]:
    """All but libraries' loggers and those of transformers, which export what they decide by."""
    return [
        each
        for each in all_callbacks(trainer)
        if not type(each).__module__.startswith(("transformers.", "samestep."))
        if (_own_classes(type(each)) or not is_logger(each)) and not is_scratch(each)
    ]


def listens(callback: Any, event: str) -> bool:
    method = getattr(callback, event, None)
    return getattr(method, "__func__", method) not in (None, getattr(TrainerCallback, event))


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
        self._trainer, self._deeds = trainer, list[str]()
        self._had = self._arrays()

    def may_change_state(self) -> bool:
        """Whether an evaluation's result may get into the job's state."""
        return any(
            has_state_dict(type(each))
            or isinstance(each, ExportableState)
            or self._trainer._samestep.extra_state is not None
            for each in self._hearers()
        )

    def note(self, *, has_evaluated: bool) -> None:
        now = self._arrays().items()
        self._deeds = [f"{name} made tensors" for key, (name, _) in now if key not in self._had]
        self._deeds += (
            f"{type(each).__name__} heard the result of eval_on_start"
            for each in self._hearers()
            if has_evaluated
        )
        self._matters = bool(self._deeds) or has_evaluated
        self._had, self._weights = {}, self._digests()

    def check(self) -> bool:
        """Returns whether those events saw the job's weights, as far as that matters."""
        is_same = self._digests() == self._weights
        if self._deeds and not is_same:
            raise UsageError(
                f"{self._deeds[0]} before the job began, when this worker had other weights than "
                "the job's first. Call transformers.set_seed with one seed on all ranks before "
                "you make the model"
            )
        return is_same

    def _hearers(self) -> list[Any]:
        callbacks = (x for x in callbacks_of(self._trainer) if not is_logger(x))
        return [x for x in callbacks if listens(x, "on_evaluate") or listens(x, "on_log")]

    def _digests(self) -> dict[str, int]:
        return digests({"model": self._trainer.model}) if self._matters else {}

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
