"""What a forward pass leaves in a module outside its state_dict, and whether that matters.

A module may keep a buffer with `persistent=False`, or a plain attribute, from one pass to the
next. No restore brings those back, and each worker's depend on the slots that it has run. For a
true cache that is harmless. For anything else the result would depend on faults and on the world
size. Nothing in the values tells the two apart, so the loss is sometimes computed a second time,
with the values that a new worker would have, and the job stops if that gives another number.
"""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

import torch
from torch import Tensor, nn

from samestep.core.errors import UsageError

_Place = tuple[nn.Module, str]
_Seen = tuple[Any, object]  # A value, and a stamp that changes if it is changed in place.

_WATCHED_TYPES = frozenset([Tensor, bool, int, float, tuple, type(None)])
_ABSENT = object()
_NOTHING: _Seen = _ABSENT, None
# A trial is the second computation of a loss. After a value has changed for the first time, or has
# grown, this many slots in a row get one. After that, one slot in this many does.
_TRIAL_SLOTS = 16
# A buffer up to this size is compared by value, since some kernels change a buffer without raising
# its version counter.
_COMPARED_ELEMENTS = 256
# A larger tensor is copied only if it is a buffer, since it may be the whole data set.
_COPIED_BYTES = 1 << 20


class Leftovers:
    def __init__(self) -> None:
        self._last: dict[_Place, _Seen] = {}
        # Each value from before the loss function changed it, and a copy of that.
        self._fresh: dict[_Place, tuple[Any, Any]] = {}
        # What the loss function has changed, with the most elements that each has had.
        self._changed: dict[_Place, int] = {}
        self._slots_since_growth = 0

    @contextmanager
    def watching(self, modules: dict[nn.Module, str]) -> Iterator[None]:
        """Notes what one slot's forward and backward passes change."""
        before = _look(modules)
        # The program changed these outside the loss function. A new worker would run that code too,
        # so they count as its values.
        for place in _differences(self._last, before):
            value, _ = before.get(place, _NOTHING)
            self._fresh[place] = value, _copy(place, value)
        self._slots_since_growth += 1
        try:
            yield
        finally:
            self._last = _look(modules)
            for place in _differences(before, self._last):
                value, _ = self._last.get(place, _NOTHING)
                size = value.numel() if isinstance(value, Tensor) else 0
                if size > self._changed.get(place, -1):
                    self._changed[place], self._slots_since_growth = size, 0

    def is_trial_due(self) -> bool:
        slots = self._slots_since_growth
        return bool(self._changed) and (slots < _TRIAL_SLOTS or slots % _TRIAL_SLOTS == 0)

    def refuse_influence(
        self, modules: dict[nn.Module, str], loss: float, compute_again: Callable[[], float]
    ) -> None:
        """Raises `UsageError` if a new worker's leftovers would give another loss.

        `compute_again` must repeat the forward pass that gave `loss`.
        """
        fresh_loss = loss
        # If it raises, part of a cache lives outside the modules, and the trial shows nothing.
        with self._as_in_a_new_worker(modules), suppress(Exception):
            fresh_loss = compute_again()
        self._last = _look(modules)
        if repr(fresh_loss) != repr(loss):  # As text, one NaN equals another.
            places = sorted(self._changed, key=lambda place: not _is_buffer(place))
            names = [f"{modules.get(module, '')}.{key}".lstrip(".") for module, key in places[:4]]
            raise UsageError(
                f"the loss depends on what earlier forward passes left in "
                f"{' or '.join(map(repr, names))}: it is {loss} here, but would be {fresh_loss} in "
                "a new worker. No state_dict holds that value, so a restart or another world size "
                "would change the result. Keep it in a buffer without persistent=False, or "
                "compute it afresh in each forward pass"
            )

    @contextmanager
    def _as_in_a_new_worker(self, modules: dict[nn.Module, str]) -> Iterator[None]:
        with ExitStack() as undo:
            for module in modules:
                undo.callback(_restore, module, dict(vars(module)), dict(module._buffers.items()))
            for place in self._changed:
                module, key = place
                holder: dict[str, Any] = module._buffers if _is_buffer(place) else vars(module)
                value, copy = self._fresh.get(place, (_ABSENT, _ABSENT))
                current: Any = holder.get(key)
                if value is _ABSENT:
                    holder.pop(key, None)
                elif copy is not value and current is value and copy.shape == value.shape:
                    # The program changes this tensor in place, and may reach it by other names.
                    undo.callback(value.data.copy_, value.clone())
                    value.data.copy_(copy)
                else:
                    holder[key] = _copy(place, copy)
            yield


def _look(modules: dict[nn.Module, str]) -> dict[_Place, _Seen]:
    found: dict[_Place, _Seen] = {}
    for module in modules:
        for key, value in vars(module).items():
            if (kind := type(value)) in _WATCHED_TYPES:
                found[module, key] = value, _version(value) if kind is Tensor else None
        for key in module._non_persistent_buffers_set:
            if key in module._buffers:
                buffer = module._buffers[key]
                found[module, key] = buffer, None if buffer is None else _buffer_stamp(buffer)
    return found


def _version(tensor: Tensor) -> int | None:
    return None if tensor.is_inference() else tensor._version


def _buffer_stamp(buffer: Tensor) -> object:
    is_readable = buffer.is_cpu and buffer.layout is torch.strided and not buffer.is_quantized
    is_small = buffer.numel() <= _COMPARED_ELEMENTS
    return _version(buffer), buffer.tolist() if is_readable and is_small else None


def _differences(old: dict[_Place, _Seen], new: dict[_Place, _Seen]) -> list[_Place]:
    changed = [place for place in old if place not in new]
    for place, (value, stamp) in new.items():
        old_value, old_stamp = old.get(place, _NOTHING)
        if value is not old_value or stamp != old_stamp:
            changed.append(place)
    return changed


def _is_buffer(place: _Place) -> bool:
    module, key = place
    return key in module._non_persistent_buffers_set


def _copy(place: _Place, value: Any) -> Any:
    """A copy of a tensor that might be changed in place. Any other value is returned as it is."""
    if not isinstance(value, Tensor) or value.requires_grad:
        return value
    is_small = value.numel() * value.itemsize <= _COPIED_BYTES
    return value.clone() if is_small or _is_buffer(place) else value


def _restore(module: nn.Module, attributes: dict[str, Any], buffers: dict[str, Any]) -> None:
    vars(module).clear()
    vars(module).update(attributes)
    for name, buffer in buffers.items():
        module._buffers[name] = buffer
