"""Tensors that the loss depends on and that require a gradient, but that the job does not train.

Most are harmless, such as an input or the weights of a teacher. But the ranks cannot add up their
gradients, since a rank cannot know what tensors the others met. So each gets a placeholder as its
`.grad`, which stops the job if the program tries to use it.
"""

import sys
import traceback
from collections.abc import Container, Iterable
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from samestep.state.weak import Reference, weak
from samestep.torch.placeholders import Placeholder


class UnsharedLeaves:
    def __init__(self) -> None:
        # Weak, since an input dies with its slot.
        self._leaves: dict[int, Reference] = {}

    def find(self, nodes: list[Any], trainable: Container[Tensor]) -> None:
        for node in nodes:
            leaf = getattr(node, "variable", None)
            if isinstance(leaf, Tensor) and leaf not in trainable:
                self.add([leaf])

    def add(self, leaves: Iterable[Tensor]) -> None:
        self._leaves.update({id(leaf): weak(leaf) for leaf in leaves})

    def clear_gradients(self) -> None:
        for leaf in self._living():
            leaf.grad = None

    def set_placeholders(self, trainable: Container[Tensor]) -> None:
        for leaf in self._living():
            if leaf not in trainable:  # It may have been added to an optimizer since it was found.
                leaf.grad = Placeholder.on(
                    torch.empty_like(leaf), partial(_not_added_up, weak(leaf))
                )

    def _living(self) -> list[Tensor]:
        leaves = {key: x for key, each in self._leaves.items() if (x := each()) is not None}
        self._leaves = {key: self._leaves[key] for key in leaves}
        return list(leaves.values())


def _not_added_up(leaf: Reference) -> str:
    return (
        f"the loop uses the gradient of {_name(leaf())}, which is not in the model that the loop "
        "was given, nor trained by an optimizer in the job's state. So the ranks have not added "
        "up its gradients. Put both it and its optimizer in the state, or give the loop a "
        "torch.nn.ModuleDict that holds it and the model"
    )


def _name(leaf: Tensor | None) -> str:
    """What the program calls the tensor, going by the variables of its running functions."""
    for frame, _ in reversed(list(traceback.walk_stack(sys._getframe()))):
        for variable, value in frame.f_locals.items():
            named = value.named_parameters(variable) if isinstance(value, nn.Module) else []
            for name, tensor in [(variable, value), *named]:
                if tensor is leaf is not None:
                    return repr(name)
    return "a tensor" if leaf is None else f"a tensor of shape {list(leaf.shape)}"
