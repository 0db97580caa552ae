"""Checks of the program's update, for mistakes that would otherwise end in a useless model."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor
from torch.optim.optimizer import register_optimizer_step_pre_hook

from samestep.core.errors import UsageError
from samestep.device import cuda
from samestep.state.digest import array_digest
from samestep.state.tensors import parameters_of, view_of
from samestep.torch.inventory import Names
from samestep.torch.shared.clipping import unclipped_norm

_CHECKED_STEPS = 2


class LostGradientCheck:
    """Stops a loop that clears gradients before it applies them, or updates only every n steps.

    Both are habits from DDP, and here they would silently lose data. Both show in a job's first
    steps, so only those are checked: later, a program may skip an update on purpose, as when the
    loss spikes. A step whose gradients overflowed is not checked, since a GradScaler skips it.
    """

    def __init__(self) -> None:
        self._steps_left = 0

    @contextmanager
    def around_update(self, number: int, loss: Tensor, trained: Names) -> Iterator[None]:
        if number == 0:
            self._steps_left = _CHECKED_STEPS
        finite = (bool(_gradient(each).isfinite().all()) for each in trained)
        if not self._steps_left or not loss.isfinite() or not all(finite):
            yield
            return
        self._steps_left -= 1
        stamps = list(map(_stamp, trained))
        nonzero = {each for each in trained if _gradient(each).any()}
        stepped: list[object] = []

        def before_update(optimizer: Any, *_: object) -> None:
            stepped.append(optimizer)
            own = [each for each in parameters_of(optimizer) if each in nonzero]
            if own and not any(_gradient(each).any() for each in own):
                raise UsageError(
                    f"the gradients were cleared before {type(optimizer).__name__} applied them, "
                    "so it would learn nothing. Remove zero_grad(): the code in the loop runs "
                    "after backward"
                )

        with register_optimizer_step_pre_hook(before_update), _writes_through_data() as written:
            yield
        if (
            stepped
            or any(each in trained for each in written)
            or stamps != list(map(_stamp, trained))
        ):
            return
        if any(_gradient(each).any() for each in trained):
            raise UsageError(
                "a step's gradients were neither applied nor cleared, and they do not add up "
                "across steps. To accumulate, raise global_batch and slots in join and update at "
                "every step. If they were applied or skipped on purpose, call model.zero_grad() "
                "afterwards"
            )


def _stamp(parameter: Tensor) -> tuple[int, int]:
    """An update changes it, unless that both bypasses torch's count and leaves every bit."""
    return parameter._version, array_digest(view_of(parameter))


@contextmanager
def _writes_through_data() -> Iterator[list[Tensor]]:
    """After the block, the list has each parameter whose `.data` was set or written to."""
    written: list[Tensor] = []
    handed_out: list[tuple[Tensor, Tensor]] = []
    plain: Any = Tensor.data

    def read(parameter: Tensor) -> Tensor:
        handed_out.append((parameter, plain.__get__(parameter)))
        return handed_out[-1][1]

    def write(parameter: Tensor, value: Tensor) -> None:
        written.append(parameter)
        plain.__set__(parameter, value)

    torch.nn.Parameter.data = property(read, write)  # type: ignore[assignment]
    try:
        yield written
    finally:
        del torch.nn.Parameter.data
    # Each result of `.data` counts its own writes.
    written += (each for each, data in handed_out if not data.is_inference() and data._version)


def _gradient(parameter: Tensor) -> Tensor:
    """The gradient's values in a dense tensor, which is empty if there is no gradient."""
    if parameter.grad is None:
        return torch.empty(0)
    return parameter.grad._values() if parameter.grad.is_sparse else parameter.grad


class NanCheck:
    """Stops the job before it commits a step that was computed from a NaN parameter.

    Each rank reads all of them. A share would go unread if its rank followed, or were killed.
    """

    def __init__(self) -> None:
        self._last_step = 0
        self._last_trained: Names = {}

    def before_update(self, number: int, trained: Names) -> None:
        self._last_step, self._last_trained = number, trained

    def find(self) -> UsageError | None:
        """The error to raise if the last update has made a parameter NaN."""
        trained = self._last_trained
        if not _any_has_nan(list(trained)):
            return None
        names = [name for each, name in trained.items() if _has_nan(each)]
        others = f" and {len(names) - 1} more" if len(names) > 1 else ""
        return UsageError(
            f"parameter {names[0]!r}{others} turned NaN in the update of step "
            f"{self._last_step}. Lower the learning rate, clip the gradients, or skip the "
            "update when the loss or a gradient is not finite"
        )


@torch.no_grad()
def _any_has_nan(tensors: list[Tensor]) -> bool:
    """A device is waited for only once. A norm is NaN only if an element is."""
    on_device = [each for each in tensors if cuda.holds(each)]
    if on_device and unclipped_norm(on_device).isnan():
        return True
    return any(_has_nan(each) for each in tensors if not cuda.holds(each))


def _has_nan(tensor: Tensor) -> bool:
    # A sum is much faster than `isnan`, but infinities of both signs also make it NaN.
    values = tensor.detach()
    return bool(values.sum().isnan() and values.isnan().any())
