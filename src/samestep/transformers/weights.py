"""What a slot's loss is a mean over. That is the slot's weight in the step's mean."""

from typing import Any

import torch
from torch.utils._pytree import tree_map_only

_MEAN = 1  # As a reduction of torch's.


class _Count(torch.Tensor):
    """A `num_items_in_batch` that tells whether the loss has made use of it."""

    plain: torch.Tensor
    is_used = False

    @classmethod
    def __torch_function__(cls, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        def use(count: _Count) -> torch.Tensor:
            count.is_used = True
            return count.plain

        args, kwargs = tree_map_only(cls, use, (args, kwargs or {}))
        return function(*args, **kwargs)

    __torch_dispatch__: Any = __torch_function__  # For `torch.tensor(count)`, and for TorchScript.


def watched(count: Any) -> Any:
    if not torch.is_tensor(count):
        return count
    found = torch.Tensor._make_wrapper_subclass(
        _Count, count.shape, dtype=count.dtype, device=count.device
    )
    found.plain = count
    return found


def weight_of(loss: torch.Tensor, given: Any, records: int, *, is_by_count: bool | None) -> Any:
    """`given` came from `watched`, and `is_by_count` is what the trainer says, if it does."""
    if given is None or is_by_count is False:
        return records
    count = getattr(given, "plain", given)
    # A model's own mean over no label is NaN, and counts for nothing.
    if is_by_count or getattr(given, "is_used", True) or (count == 0 and loss.isnan()):
        return count
    return records if (labels := _labels_in_mean(loss)) is None else labels


def zero_like(loss: torch.Tensor) -> Any:
    """A loss of 0, which gives a gradient of zeros to each parameter that `loss` depends on."""
    nodes: list[Any] = [loss.grad_fn] if loss.grad_fn else []
    seen = {None, *nodes}
    for node in nodes:
        nodes += (new := dict.fromkeys(x for x, _ in node.next_functions if x not in seen))
        seen.update(new)
    leaves = (node.variable for node in nodes if hasattr(node, "variable"))
    return sum(((0 * each).sum() for each in leaves), loss.new_zeros(()))


def _labels_in_mean(loss: torch.Tensor) -> int | None:
    """None unless one mean cross-entropy is all that makes a number of this loss's tensors."""
    nodes: list[Any] = [loss.grad_fn] if loss.grad_fn else []
    reductions = []
    for node in nodes:
        sources = [(each, at) for each, at in node.next_functions if each is not None]
        if any(each._input_metadata[at].shape for each, at in sources):
            reductions.append(node)
        else:
            nodes += (each for each, _ in sources if each not in nodes)
    match reductions:
        case [only] if only.name().startswith("NllLoss") and only._saved_reduction == _MEAN:
            return int((only._saved_target % 2**32 != only._saved_ignore_index % 2**32).sum())
    return None
