"""Small trials of what the shared update assumes of Linux and of torch, made once by each worker.

None of it is promised by their manuals. A worker that fails a trial makes the plain update.
"""

from collections.abc import Callable
from functools import cache
from typing import Any

import torch
from torch import Tensor, nn

from samestep.system.written_pages import can_tell_writes
from samestep.torch.shared import aliases, clipping
from samestep.worker.machine_memory import MachineMemory


@cache
def can_share() -> bool:
    return all(map(passes, [_pages_follow, _aliases_are_counted, _clipping_is_torchs]))


def passes(trial: Callable[..., bool], *arguments: Any) -> bool:
    """A trial that raises has failed: a call that it relies on is missing, or was refused."""
    try:
        return bool(trial(*arguments))
    except Exception:
        return False


def sample(length: int, dtype: torch.dtype) -> Tensor:
    """Uneven numbers, which take nothing from the program's random generator."""
    return torch.arange(1, length + 1, dtype=torch.float32, device="cpu").sin().to(dtype)


def same_bits(left: Tensor, right: Tensor) -> bool:
    return torch.equal(left.view(torch.uint8), right.view(torch.uint8))


def _pages_follow() -> bool:
    """Whether a private page can be made to show the shared one, to stay, and to show it again."""
    if not can_tell_writes():
        return False
    memory = MachineMemory.create(1)
    memory.reserve(0, 1)
    span, seen = range(len(memory.private)), []
    for value, change in enumerate([memory.follow, memory.keep, memory.follow], 1):
        change(span)
        before = memory.private[0]
        memory.shared[0] = value
        seen.append((before, memory.private[0], memory.written([span])))
    return seen == [(0, 1, []), (1, 1, [0]), (2, 3, [])]


def _aliases_are_counted() -> bool:
    tensor = torch.frombuffer(bytearray(8), dtype=torch.float32)
    was_foreign, address = aliases.is_foreign(tensor), tensor.data_ptr()
    aliases.note_lent(tensor)
    unseen = []
    for make in Tensor.detach, Tensor.numpy, Tensor.untyped_storage:
        alias = make(tensor)
        unseen.append(aliases.is_alone(tensor))
        del alias
    was_alone = aliases.is_alone(tensor)
    del tensor
    return was_foreign and was_alone and not any(unseen) and not aliases.is_lent(address)


def _clipping_is_torchs() -> bool:
    dtypes = [torch.float32, torch.bfloat16, torch.float16] * 3
    parameters = [sample(70 + 9 * index, dtype) for index, dtype in enumerate(dtypes)]
    for each in parameters:
        each.grad = each.clone()
    total = clipping.total_norm(parameters, list(map(clipping.norm_of, parameters)))
    factor = clipping.clip_factor(total, 0.3)
    return torch.equal(total, nn.utils.clip_grad_norm_(parameters, 0.3)) and all(
        each.grad is not None and same_bits(each.grad, each.mul_(factor)) for each in parameters
    )
