"""Loads a torch optimizer so that whatever refers to its groups and its state stays valid."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from samestep.state.tensors import imported_torch, is_sparse, is_tensor


@contextmanager
def optimizer_kept(optimizer: Any, parameters: list[list[Any]] | None) -> Iterator[None]:
    """Inside this block, `load_state_dict` keeps the optimizer's own lists and dicts.

    torch would replace them, and a wrapper or variable that refers to them would go stale. If
    `parameters` is given, the optimizer first gets one group for each list in it.
    """
    groups, state = optimizer.param_groups, optimizer.state
    own_groups: list[Any] = []

    def before(*_: object) -> None:
        if parameters is not None:
            del groups[len(parameters) :]
            groups.extend({"params": []} for _ in parameters[len(groups) :])
            for group, members in zip(groups, parameters, strict=True):
                group["params"][:] = members
        own_groups[:] = groups

    def after(*_: object) -> None:
        pairs = [*zip(own_groups, optimizer.param_groups, strict=True), (state, optimizer.state)]
        for own, loaded in pairs:
            if own is not loaded:
                own.clear()
                own.update(loaded)
        optimizer.param_groups, optimizer.state = groups, state

    with (
        optimizer.register_load_state_dict_pre_hook(before),
        optimizer.register_load_state_dict_post_hook(after, prepend=True),
    ):
        yield


def lay_out_like_parameters(optimizer: Any) -> None:
    """Gives each tensor of the optimizer's state the strides of its parameter.

    Fused kernels assume that, and a snapshot of version 1 does not record strides.
    """
    for parameter, values in optimizer.state.items():
        if is_tensor(parameter) and not parameter.is_contiguous():
            for key, value in values.items():
                if is_tensor(value) and not is_sparse(value) and value.shape == parameter.shape:
                    like = imported_torch().empty_like(parameter, dtype=value.dtype)
                    values[key] = like.copy_(value)
