"""Stops a job in which an optimizer that `train` was not given never makes an update.

A pass may step that optimizer itself, but only in some steps, or in a late phase. So "never" is
known only when the loop ends. Until then the log says "not yet", once.
"""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from torch import Tensor
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_post_hook

from samestep.core.errors import UsageError
from samestep.state.digest import array_digest
from samestep.state.tensors import parameters_of, view_of
from samestep.state.tree import is_array
from samestep.torch.inventory import Inventory, Names, held_by
from samestep.torch.outcome import PendingUpdate
from samestep.worker.step import Step

_PATIENCE = 20  # In passes that have left such gradients unused.
_ADVICE = (
    "`train` steps only the optimizers that it is given, so pass them all, as in "
    "train(job, model, [first, second], loss), or call this one's step() in the loop. To hold "
    "parameters still, set their requires_grad to False"
)


class UntrainedCheck:
    def __init__(
        self, first: Inventory, given: Callable[[], list[Optimizer]], *, last_step: int
    ) -> None:
        """`first` has the job's first state. A restored worker tells earlier updates by that."""
        self._given, self._last_step, self._passes = given, last_step, 0
        others = held_by(first.optimizers) - held_by(given())
        # Those that have not been seen in an update, and those of them that have had a gradient.
        self._unstepped = {each: _digest(each) for each in others if is_array(each)}
        self._waiting: Names = {}
        self._optimizers = first.optimizers

    @contextmanager
    def around_pass(self, step: Step, outcome: PendingUpdate) -> Iterator[None]:
        if not self._unstepped:
            yield
            return
        self._optimizers, trained = outcome.inventory.optimizers, outcome.trained
        for optimizer in self._given():
            self._note_update(optimizer)
        new = {x: name for x, name in trained.items() if x in self._unstepped and _moves(x)}
        self._waiting |= new
        with register_optimizer_step_post_hook(self._note_update):
            yield
        if step.number == self._last_step and (error := self.find()):
            raise error
        self._passes += bool(new)
        if new and self._passes == _PATIENCE and step.rank == 0 and (words := self._describe()):
            print(
                f"samestep: so far, {words}. If that stays so, the job will fail at its end. "
                f"{_ADVICE}",
                file=sys.stderr,
            )

    def find(self) -> UsageError | None:
        """The error to raise, if the loop ends here."""
        words = self._describe()
        return UsageError(f"in the whole job, {words}. {_ADVICE}") if words else None

    def _note_update(self, optimizer: Optimizer, *_: object) -> None:
        for each in parameters_of(optimizer):
            self._unstepped.pop(each, None)
            self._waiting.pop(each, None)

    def _describe(self) -> str | None:
        for optimizer in self._optimizers:
            held = [each for each in parameters_of(optimizer) if each in self._unstepped]
            if any(_digest(each) != self._unstepped[each] for each in held):
                self._note_update(optimizer)  # By hand, or before this worker began.
            elif names := [self._waiting[each] for each in held if each in self._waiting]:
                others = f" and {len(names) - 1} more" if len(names) > 1 else ""
                return (
                    f"the parameter {names[0]!r}{others} got gradients, but the state's "
                    f"{type(optimizer).__name__} made no update"
                )
        return None


def _moves(parameter: Tensor) -> bool:
    """A term of the loss that has no weight yet, such as a late discriminator's, gives zeros."""
    gradient = parameter.grad
    return gradient is not None and (gradient.is_sparse or bool(gradient.any()))


def _digest(parameter: Tensor) -> int:
    return array_digest(view_of(parameter))
