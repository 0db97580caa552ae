"""Gradients on their way out of a step's sums: each is its sum divided by the total weight."""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from samestep.state.tensors import as_array, empty_tensor
from samestep.torch.buckets import Bucket, gradient_dtype, shaped_like
from samestep.worker.step import Step


class Means:
    """Turns a step's sums into gradients. Until `take`, it holds on to their shared memory.

    Each gradient is a tensor of its own, aligned as autograd's are. A view into a bucket would not
    be, and BLAS gives other bits at another alignment.
    """

    def __init__(self, weight: float) -> None:
        self.weight = weight
        self._sums: dict[Tensor, tuple[Bucket, NDArray[Any]]] = {}
        self._on_device: dict[Tensor, Tensor] = {}

    def receive(self, step: Step, buckets: list[Bucket]) -> None:
        for bucket in buckets:
            total = step.lent_result(bucket.key)
            if bucket.device:  # The sum is this rank's own copy.
                vector = total.to(bucket.device).div_(self.weight)
                self._on_device |= {each: bucket.view(vector, each) for each in bucket.offsets}
            else:
                self._sums |= dict.fromkeys(bucket.offsets, (bucket, total))

    def piece(self, parameter: Tensor, part: slice) -> Tensor:
        """A slice of a gradient that is not complex, in the order of the parameter's memory."""
        vector = torch.empty(part.stop - part.start, dtype=self._sums[parameter][0].dtype)
        self._divide(self._sum(parameter)[part], vector)
        return vector.to(parameter.dtype)

    def in_turn(self, parameters: list[Tensor]) -> Iterator[Tensor]:
        """Yields each parameter's gradient, in memory that the next one overwrites."""
        longest = max((self._sum(x).nbytes for x in parameters if x in self._sums), default=0)
        memory = empty_tensor((longest,), np.dtype(np.uint8))
        for each in parameters:
            if each in self._on_device:
                yield self._on_device[each].to(gradient_dtype(each), copy=True)
                continue
            dtype = self._sums[each][0].dtype.to_real()
            yield self._gradient(each, memory[: self._sum(each).nbytes].view(dtype))

    def take(self, parameters: Iterable[Tensor]) -> dict[Tensor, Tensor]:
        """Returns the parameters' gradients, and frees the sums for the next step to reuse."""
        gradients = {}
        for each in parameters:
            if each in self._on_device:
                gradients[each] = self._on_device.pop(each).to(gradient_dtype(each), copy=True)
            else:
                total = self._sum(each)
                gradients[each] = self._gradient(each, empty_tensor(total.shape, total.dtype))
        self._sums, self._on_device = {}, {}
        return gradients

    def _sum(self, parameter: Tensor) -> NDArray[Any]:
        bucket, total = self._sums[parameter]
        start, width = bucket.offsets[parameter], 2 if bucket.dtype.is_complex else 1
        return total[start * width : (start + parameter.numel()) * width]

    def _gradient(self, parameter: Tensor, vector: Tensor) -> Tensor:
        self._divide(self._sum(parameter), vector)
        gradient = shaped_like(vector.view(self._sums[parameter][0].dtype), parameter)
        return gradient.to(gradient_dtype(parameter)).detach()  # A view would refuse `detach_`.

    def _divide(self, total: NDArray[Any], vector: Tensor) -> None:
        if vector.dtype is torch.bfloat16:  # NumPy's arithmetic on these is not vectorized.
            np.copyto(as_array(vector), total)
            vector.div_(self.weight)
        else:
            with np.errstate(all="ignore"):  # The program may have asked NumPy to raise.
                np.divide(total, self.weight, out=as_array(vector))
