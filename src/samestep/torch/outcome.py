"""The result of a run of a step, which reaches the model only after the step has committed."""

from collections.abc import Container
from dataclasses import dataclass
from functools import cached_property

import torch
from torch import Tensor

from samestep.state.torch.derived import derived_of
from samestep.torch.buffers import Buffers, Changes, Place
from samestep.torch.extras import as_sparse
from samestep.torch.in_vain import Lost
from samestep.torch.inventory import Inventory, Names
from samestep.torch.means import Means
from samestep.torch.unshared import UnsharedLeaves


@dataclass(kw_only=True)
class PendingUpdate:
    loss: Tensor
    inventory: Inventory
    means: Means
    used: set[Tensor]
    touched: dict[Tensor, Tensor]
    buffers: Buffers
    new_buffers: Changes
    lost_changes: dict[Place, Lost]
    reduced: dict[str, Tensor]
    unshared: UnsharedLeaves
    _has_set_buffers: bool = False

    @cached_property
    def trained(self) -> Names:
        """The parameters that got a gradient."""
        return {each: name for each, name in self.inventory.names.items() if each in self.used}

    def set_buffers(self) -> None:
        """Leaves the modules as the forward pass would have, also on a rank that made none."""
        if self._has_set_buffers:  # After the update, this would undo a weight that a buffer views.
            return
        self._has_set_buffers = True
        self.buffers.load(self.new_buffers)
        for module in self.inventory.modules:
            for each in derived_of(module):
                if each.source is None or each.source in self.used:
                    each.compute()

    def set_gradients(self, leaving_out: Container[Tensor] = frozenset()) -> None:
        wanted = [each for each in self.trained if each not in leaving_out]
        for parameter, gradient in self.means.take(wanted).items():
            touched = self.touched.get(parameter)
            parameter.grad = gradient if touched is None else as_sparse(gradient, touched)
        self.unshared.set_placeholders(self.inventory.names)
        # A GradScaler refuses to step until `scale` has been called once, and this rank may have
        # had no records to compute a loss on.
        for scaler in self.inventory.scalers:
            scaler.scale(torch.zeros((), device=next(iter(self.inventory.trainable)).device))
