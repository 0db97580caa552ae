"""Gradients on their way into a step's sums, in a few large vectors.

Each slot sends its gradient times its weight.
"""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from samestep.core.errors import UsageError
from samestep.device import cuda
from samestep.state.tensors import as_dtype, tensor_view
from samestep.torch.inventory import Names
from samestep.worker.body.subtrees import PartialSum
from samestep.worker.step import Part

_BUCKET_BYTES = 8 << 20
# On a device a bucket has at least this much, since the device is waited for to send a small one.
_DEVICE_BUCKET_BYTES = 16 << 20
# A gradient times its slot's weight could overflow float16.
_WIDER = {torch.float16: torch.float32, torch.complex32: torch.complex64}


class Bucket:
    """Parameters of one dtype and device, whose gradients lie end to end in one real vector."""

    def __init__(self, key: str, dtype: torch.dtype, device: torch.device | None) -> None:
        self.key = key
        self.dtype = dtype
        self.device = device  # None for the CPU.
        self.size = 0
        self.offsets: dict[Tensor, int] = {}

    def has_room_for(self, parameter: Tensor) -> bool:
        if self.device:
            return self.size * self.dtype.itemsize < _DEVICE_BUCKET_BYTES
        return (self.size + parameter.numel()) * self.dtype.itemsize <= _BUCKET_BYTES

    def add(self, parameter: Tensor) -> None:
        self.offsets[parameter] = self.size
        self.size += parameter.numel()

    def new_draft(self, part: Part) -> PartialSum | None:
        """A sum that takes the bucket's gradients one by one, or None if they must go whole."""
        can_draft = self.dtype is torch.float32 and not self.device
        return part.draft(self.key, self.size) if can_draft else None

    def new_vector(self, part: Part) -> NDArray[Any] | Tensor:
        length = self.size * (2 if self.dtype.is_complex else 1)
        if self.device:
            return torch.empty(length, dtype=self.dtype.to_real(), device=self.device)
        vector: NDArray[Any] = part.buffer(self.key, (length,), as_dtype(self.dtype.to_real()))
        return vector

    def view(self, vector: Tensor, parameter: Tensor) -> Tensor:
        if self.dtype.is_complex:
            vector = vector.view(self.dtype)
        return shaped_like(vector[self.offsets[parameter] :], parameter)


def gradient_dtype(parameter: Tensor) -> torch.dtype:
    return getattr(parameter, "grad_dtype", None) or parameter.dtype


def shaped_like(vector: Tensor, parameter: Tensor) -> Tensor:
    """A view of `vector` with the parameter's shape and strides, as optimizers expect."""
    strides = parameter.stride()
    if not parameter.is_contiguous():
        strides = torch.empty_like(parameter, device="meta").stride()
    return vector.as_strided(parameter.shape, strides)


def plan_buckets(parameters: Names, key_prefix: str) -> list[Bucket]:
    """Groups the parameters into buckets, in a way that depends on nothing else.

    So a restarted rank makes the same buckets as the others.
    """
    buckets: list[Bucket] = []
    filling: dict[tuple[torch.dtype, torch.device | None], Bucket] = {}
    for parameter, name in reversed(parameters.items()):  # Backward usually runs in this order.
        dtype = _WIDER.get(gradient_dtype(parameter), gradient_dtype(parameter))
        device = parameter.device if cuda.holds(parameter) else None
        bucket = filling.get((dtype, device))
        if bucket is None or not bucket.has_room_for(parameter):
            bucket = filling[dtype, device] = Bucket(key_prefix + name, dtype, device)
            buckets.append(bucket)
        bucket.add(parameter)
    return buckets


class Reentry:
    """Tells whether a slot's backward pass starts others, in which a gradient may grow again.

    A cached contrastive loss does that, and so does reentrant checkpointing.
    """

    def __init__(self, *, is_expected: bool = False) -> None:
        self._is_seen, self._outer = is_expected, -1

    @contextmanager
    def watching(self, loss: Tensor) -> Iterator[None]:
        def begin(_: Tensor) -> None:
            self._outer = torch._C._current_graph_task_id()

        with loss.register_hook(begin):  # type: ignore[no-untyped-call]
            yield

    def must_wait(self) -> bool:
        """Whether the gradient that autograd has just made must be kept until the pass ends."""
        self._is_seen |= torch._C._current_graph_task_id() != self._outer
        return self._is_seen


class Sender:
    """Moves one slot's gradients into shared memory, and sends each bucket once it is full."""

    def __init__(self, part: Part, buckets: list[Bucket], weight: float) -> None:
        self._part = part
        self.weight = weight
        self._missing = {bucket: set(bucket.offsets) for bucket in buckets}
        # These are all made now. Making one between two layers' kernels is slower, since the CPU's
        # caches are cold then.
        self._targets: dict[Bucket, PartialSum | NDArray[Any] | Tensor] = {
            bucket: draft for bucket in buckets if (draft := bucket.new_draft(part))
        }
        self.used: set[Tensor] = set()
        self.sparse_indices: dict[Tensor, Tensor] = {}

    def run_backward(self, loss: Tensor | None, reentry: Reentry) -> None:
        """Sends each gradient as soon as autograd has finished it, and zeros for the others."""

        def on_gradient(bucket: Bucket, parameter: Tensor) -> None:
            if parameter not in self._missing[bucket]:
                raise two_gradients()
            if not reentry.must_wait():
                self._take(bucket, parameter)

        if loss is not None and loss.requires_grad:
            with reentry.watching(loss), ExitStack() as hooks:
                for bucket in self._missing:
                    for parameter in bucket.offsets:
                        register: Any = parameter.register_post_accumulate_grad_hook
                        hooks.enter_context(register(partial(on_gradient, bucket)))
                torch.autograd.backward(loss)
        for bucket, missing in self._missing.items():
            for parameter in list(missing):
                self._take(bucket, parameter)

    def send(self, gradients: dict[Tensor, Tensor]) -> None:
        """Sends gradients that were made earlier, and zeros for the others."""
        for bucket in self._missing:
            for parameter in bucket.offsets:
                self._put(bucket, parameter, gradients.get(parameter))

    def _take(self, bucket: Bucket, parameter: Tensor) -> None:
        # The next layer's gradient can then reuse this warm memory.
        gradient, parameter.grad = parameter.grad, None
        self._put(bucket, parameter, gradient)

    def _put(self, bucket: Bucket, parameter: Tensor, gradient: Tensor | None) -> None:
        if bucket not in self._targets:
            self._targets[bucket] = bucket.new_vector(self._part)
        target = self._targets[bucket]
        if gradient is not None:
            self.used.add(parameter)
            if gradient.is_sparse:
                self.sparse_indices[parameter] = gradient._indices()
            is_plain = gradient.layout is torch.strided and gradient.dtype is bucket.dtype
            if gradient.requires_grad or not is_plain:
                gradient = gradient.detach().to_dense().to(bucket.dtype)
        if isinstance(target, PartialSum):
            target.write(bucket.offsets[parameter], _elements(gradient, parameter), self.weight)
        else:
            vector = target if isinstance(target, Tensor) else tensor_view(target)
            if gradient is None:
                bucket.view(vector, parameter).zero_()
            else:
                torch.mul(gradient, self.weight, out=bucket.view(vector, parameter))
        self._missing[bucket].remove(parameter)
        if not self._missing[bucket]:
            del self._targets[bucket]
            if isinstance(target, PartialSum):
                self._part.finish_draft(target)
            else:
                self._part.contribute(bucket.key, target)


def two_gradients() -> UsageError:
    return UsageError(
        "a parameter's gradient had been sent when a hook or a custom Function ran backward again, "
        "and added to it. Have the loss function itself call backward() for the part that comes "
        "first. If that Function is for checkpointing, use torch.utils.checkpoint"
    )


def _elements(gradient: Tensor | None, parameter: Tensor) -> NDArray[np.float32]:
    """The gradient's elements as a vector, in the order of the parameter's memory."""
    if gradient is None:
        return np.zeros(parameter.numel(), np.float32)
    if gradient.is_contiguous() and parameter.is_contiguous() and not gradient.is_neg():
        return gradient.numpy().ravel()
    vector = torch.empty(parameter.numel(), dtype=torch.float32, device="cpu")
    shaped_like(vector, parameter).copy_(gradient)
    return vector.numpy()
