"""The arithmetic of `clip_grad_norm_`, starting from the norm of each gradient."""

from typing import Any

import torch
from torch import Tensor
from torch.utils import _foreach_utils


def norm_of(gradient: Tensor) -> float:
    """It is taken whole, since the norms of pieces would give other bits."""
    return float(torch.linalg.vector_norm(gradient).item())


def total_norm(parameters: Any, norms: list[float]) -> Tensor:
    """The norm of all the parameters' gradients, which torch adds up dtype by dtype."""
    groups = _foreach_utils._group_tensors_by_device_and_dtype([parameters], with_indices=True)
    by_dtype = [
        torch.tensor([norms[index] for index in indices], dtype=dtype.to_real(), device="cpu")
        for (_, dtype), (_, indices) in groups.items()
    ]
    total: Tensor = torch.linalg.vector_norm(torch.cat(by_dtype))
    return total


def clip_factor(total: Tensor, clip: float) -> Tensor:
    return torch.clamp(clip / (total + 1e-6), max=1.0)


def unclipped_norm(gradients: list[Tensor]) -> Tensor:
    """What `clip_grad_norm_` would return. This changes no gradient, and takes sparse ones too."""
    dense: Any = [each.values() if each.is_sparse else each for each in gradients]
    if not dense:
        return torch.zeros((), device="cpu")
    groups: Any = _foreach_utils._group_tensors_by_device_and_dtype([dense]).values()
    norms = [torch.stack(torch._foreach_norm(alike)) for [alike], _ in groups]
    total: Tensor = torch.linalg.vector_norm(torch.cat([x.to(dense[0].device) for x in norms]))
    return total
