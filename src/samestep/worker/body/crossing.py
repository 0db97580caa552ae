"""Large tensors on their way between a device and shared memory, while the program computes.

A device reaches a region through a second, shared mapping that the program never sees. The first
would not do, since `Region.seal` moves it.
"""

import os
import weakref
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from samestep.core.reduce import arithmetic, tree
from samestep.core.reduce.packing import SMALL_BYTES
from samestep.core.reduce.spec import Name, Spec, TensorKind
from samestep.core.reduce.tree import Span, Spans
from samestep.device import arrays, cuda
from samestep.state.tensors import imported_torch, tensor_copy
from samestep.transport.memory import Bytes, Pool, Region, region_of

_pinned: weakref.WeakKeyDictionary[Region, Any] = weakref.WeakKeyDictionary()


def crosses(kind: TensorKind, size: int) -> bool:
    """Whether so many bytes cross in the background. For fewer, the device is waited for."""
    return kind == "cuda" and size >= SMALL_BYTES


class _Copy(NamedTuple):
    """Neither side's memory may be reused before the event."""

    event: cuda.Event
    tensor: Any
    data: Bytes


class Crossing:
    """The copies of one run of the body."""

    def __init__(self, pool: Pool) -> None:
        self.places: dict[Name, Any] = {}
        """The device that each key came from, to which its result goes back."""
        self.leaving: deque[tuple[_Copy, Callable[[Bytes], None]]] = deque()
        self._pool = pool
        self._arriving: dict[Name, _Copy] = {}

    def send(self, vector: Any, then: Callable[[Bytes], None]) -> None:
        """Copies a vector that nothing else refers to. `pass_on` calls `then` with its bytes."""
        data = self._pool.allocate(vector.nbytes)
        event = cuda.copy_out(_pinned_view(data).view(vector.dtype), vector)
        self.leaving.append((_Copy(event, vector, data), then))

    def pass_on(self, *, wait: bool = False) -> None:
        """Passes on the vectors that have crossed. With `wait`, that is at least one."""
        if wait:
            self.leaving[0][0].event.synchronize()
        while self.leaving and self.leaving[0][0].event.query():
            copy, then = self.leaving.popleft()
            then(copy.data)

    def fetch(self, spec: Spec, data: Bytes) -> None:
        """Begins to copy a result to the device, before the program asks for it."""
        if region_of(data) is None:  # It came through the socket, so `take` will copy it.
            return
        if earlier := self._arriving.get(spec.name):
            earlier.event.synchronize()
        dtype = getattr(imported_torch(), spec.result_dtype.name)
        source = _pinned_view(data).view(dtype).view(spec.result_shape)
        tensor, event = cuda.copy_in(source, self.places.get(spec.name, cuda.PLACE))
        self._arriving[spec.name] = _Copy(event, tensor, data)

    def take(self, name: Name, result: arrays.Array) -> Any:
        """A copy of a result on the device: the fetched one, unless that was taken before."""
        copy = self._arriving.get(name)
        if copy is None or copy.tensor is None:
            return tensor_copy(result, device=True).to(self.places.get(name, cuda.PLACE))
        cuda.hand_over(copy.tensor, copy.event)
        self._arriving[name] = copy._replace(tensor=None)
        return copy.tensor

    def close(self) -> None:
        for copy in [*(copy for copy, _ in self.leaving), *self._arriving.values()]:
            copy.event.synchronize()
        self.leaving.clear()
        self._arriving.clear()


class DeviceSubtrees:
    """Like `Subtrees`, but adds on the device, so that only whole subtrees cross.

    A device's sums of floats have the CPU's bits, except in a NaN. The agent folds whatever it is
    sent, even a whole tree, and so makes every NaN the canonical one. Anything but a sum or mean
    of floats crosses leaf by leaf.
    """

    def __init__(
        self, spec: Spec, own: Spans, crossing: Crossing, send: Callable[[Span, Bytes], None]
    ) -> None:
        self._spec, self._crossing, self._send = spec, crossing, send
        self._adds = spec.op in ("sum", "mean") and "float" in spec.dtype
        self._final = set(tree.cover_all(own, spec.leaves))
        self._waiting: dict[Span, Any] = {}

    def expect(self, more: Spans) -> None:
        """The worker has been given these leaves too."""
        self._final.update(tree.cover_all(more, self._spec.leaves))

    def add(self, leaf: int, array: arrays.Array, frozen: Bytes | None) -> None:
        torch, values = imported_torch(), arrays.as_tensor(array)
        span, siblings = tree.merge_siblings(
            (leaf, leaf + 1), self._waiting, self._spec.leaves, self._final
        )
        if siblings:
            wide = getattr(torch, arithmetic.partial_dtype(array.dtype).name)
            for _, other in siblings:  # The order of two addends changes only a NaN.
                values = other.to(wide).add_(values.reshape(-1))
        else:  # The program may change its tensor.
            values = values.clone(memory_format=torch.contiguous_format).view(-1)
        if self._adds and span not in self._final:
            self._waiting[span] = values
        else:
            self._crossing.send(values, partial(self._send, span))

    def give_up(self) -> None:
        """Sends what still waits for a slot that will not come, so that the step cannot commit."""
        while self._waiting:
            span, values = self._waiting.popitem()
            self._crossing.send(values, partial(self._send, span))


def _pinned_view(data: Bytes) -> Any:
    """The same bytes as a pinned tensor. Pinning is slow, so it lasts as long as the region."""
    region = region_of(data)
    assert region is not None
    if region not in _pinned:
        twin = Region(os.dup(region.fileno())).lend(region.size)
        unpin = cuda.pin(twin.ctypes.data, twin.nbytes)
        # It refers to the twin, which must stay mapped for as long as it is pinned.
        weakref.finalize(region, lambda _: unpin(), twin).atexit = False
        _pinned[region] = arrays.as_tensor(twin)
    return _pinned[region][: len(data)]
