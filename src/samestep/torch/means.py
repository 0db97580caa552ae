"""Gradients on their way out of a step's sums: each is its sum divided by the total weight."""

from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from samestep.state.tensors import as_array, empty_tensor
from samestep.torch.buckets import Bucket, shaped_like
from samestep.worker.step import Step

_THREADED_BYTES = 1 << 20  # A smaller copy takes less time than starting a thread does.


class Means:
    """Turns a step's sums into gradients. Until `take`, it holds on to their shared memory.

    Pass `ahead` if every gradient will be wanted whole. The step's commit does not depend on the
    division, so a thread then divides the large sums while the step commits.
    """

    def __init__(self, weight: float, *, ahead: bool) -> None:
        self._weight, self._ahead = weight, ahead
        self._sums: dict[Tensor, tuple[Bucket, NDArray[Any]]] = {}
        self._gradients: dict[Tensor, Tensor] = {}
        self._copies: list[Future[None]] = []

    def receive(self, step: Step, buckets: list[Bucket]) -> None:
        thread = ThreadPoolExecutor(1)
        try:
            for bucket in buckets:
                total = step.result(bucket.key)
                if bucket.device:  # The sum is this rank's own copy.
                    vector = total.to(bucket.device).div_(self._weight)
                elif not self._ahead:
                    self._sums |= dict.fromkeys(bucket.offsets, (bucket, total))
                    continue
                elif total.nbytes < _THREADED_BYTES:
                    self._divide(total, vector := empty_tensor(total.shape, total.dtype))
                else:
                    vector = empty_tensor(total.shape, total.dtype)
                    self._copies.append(thread.submit(self._divide, total, vector))
                self._gradients |= {each: bucket.view(vector, each) for each in bucket.offsets}
        finally:
            thread.shutdown(wait=False)

    def piece(self, parameter: Tensor, part: slice) -> Tensor:
        """A slice of a gradient that is not complex, in the order of the parameter's memory."""
        vector = torch.empty(part.stop - part.start, dtype=self._sums[parameter][0].dtype)
        self._divide(self._sum(parameter)[part], vector)
        return vector.to(parameter.dtype)

    def in_turn(self, parameters: list[Tensor]) -> Iterator[Tensor]:
        """Yields each parameter's gradient, in memory that the next one overwrites."""
        longest = max((self._sum(each).nbytes for each in parameters), default=0)
        memory = empty_tensor((longest,), np.dtype(np.uint8))
        for each in parameters:
            dtype = self._sums[each][0].dtype.to_real()
            yield self._gradient(each, memory[: self._sum(each).nbytes].view(dtype))

    def take(self, parameters: Iterable[Tensor]) -> dict[Tensor, Tensor]:
        """Returns the parameters' gradients, and frees the sums for the next step to reuse."""
        for copy in self._copies:
            copy.result()
        gradients = {}
        for each in parameters:
            if each in self._gradients:
                gradients[each] = self._gradients[each].to(each.dtype)
            else:
                total = self._sum(each)
                gradients[each] = self._gradient(each, empty_tensor(total.shape, total.dtype))
        self._sums, self._gradients = {}, {}
        return gradients

    def _sum(self, parameter: Tensor) -> NDArray[Any]:
        bucket, total = self._sums[parameter]
        start, width = bucket.offsets[parameter], 2 if bucket.dtype.is_complex else 1
        return total[start * width : (start + parameter.numel()) * width]

    def _gradient(self, parameter: Tensor, vector: Tensor) -> Tensor:
        self._divide(self._sum(parameter), vector)
        return shaped_like(vector.view(self._sums[parameter][0].dtype), parameter).to(
            parameter.dtype
        )

    def _divide(self, total: NDArray[Any], vector: Tensor) -> None:
        if vector.dtype is torch.bfloat16:  # NumPy's arithmetic on these is not vectorized.
            np.copyto(as_array(vector), total)
            vector.div_(self._weight)
        else:
            np.divide(total, self._weight, out=as_array(vector))
