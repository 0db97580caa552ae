"""What a forward pass leaves in a module outside its state_dict, and whether that matters.

A module may keep a buffer with `persistent=False`, or a plain attribute, from one pass to the
next. No restore brings those back, and each worker's depend on the slots that it has run. For a
true cache that is harmless. For anything else the result would depend on faults and on the world
size. Nothing in the values tells the two apart, so the loss is sometimes computed a second time,
with the values that a new worker would have, and the job stops if that gives another number.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

from torch import Tensor, nn

from samestep.core.errors import UsageError

_Place = tuple[nn.Module, str]

_WATCHED_TYPES = frozenset([Tensor, bool, int, float, tuple, type(None)])
_ABSENT = object()
_TRIAL_SLOTS = 16  # So many slots in a row are tried after a new change, and then one in so many.
_COMPARED_ELEMENTS = 256  # Some kernels change a tensor and not its version counter.
_COPIED_BYTES = 1 << 20  # A larger tensor that is not a buffer may be the whole data set.


class _Seen(NamedTuple):
    """A value, and enough about it to notice that it has since been changed in place."""

    value: Any
    stamp: object = None

    @classmethod
    def of(cls, value: Any) -> "_Seen":
        if not isinstance(value, Tensor):
            return cls(value)
        small = value.numel() <= _COMPARED_ELEMENTS and value.is_cpu and not value.is_sparse
        version = None if value.is_inference() else value._version
        return cls(value, (version, value.tolist() if small else None))

    def matches(self, other: "_Seen") -> bool:
        return self.value is other.value and self.stamp == other.stamp


_NOTHING = _Seen(_ABSENT)


class Leftovers:
    def __init__(self) -> None:
        self._last: dict[_Place, _Seen] = {}
        self._fresh: dict[_Place, Any] = {}  # Each value from before the loss function changed it.
        self._changed: dict[_Place, int] = {}  # By the loss function, with its largest size yet.
        self._slots_since_news = 0

    @contextmanager
    def watching(self, modules: dict[nn.Module, str]) -> Iterator[None]:
        """Notes what one slot's forward and backward passes change."""
        before = _look(modules)
        # What the loop has set, a new worker's program may set too.
        reset = {module for module, _ in _differences(self._last, before)}
        for place in [place for place in self._changed if place[0] in reset]:
            del self._changed[place]
            self._fresh.pop(place, None)
        for place, seen in before.items():
            if place[0] in reset:
                self._fresh[place] = _copy(place, seen.value)
        self._slots_since_news += 1
        try:
            yield
        finally:
            self._last = _look(modules)
            for place in _differences(before, self._last):
                value = self._last.get(place, _NOTHING).value
                size = value.numel() if isinstance(value, Tensor) else 0
                if size > self._changed.get(place, -1):
                    self._changed[place], self._slots_since_news = size, 0

    def is_trial_due(self) -> bool:
        slots = self._slots_since_news
        return bool(self._changed) and (slots < _TRIAL_SLOTS or slots % _TRIAL_SLOTS == 0)

    def refuse_influence(
        self, modules: dict[nn.Module, str], loss: float, compute_again: Callable[[], float]
    ) -> None:
        """`compute_again` must repeat the forward pass that gave `loss`."""
        saved = [(module, dict(vars(module)), dict(module._buffers.items())) for module in modules]
        try:
            for place in self._changed:
                _set(place, _copy(place, self._fresh.get(place, _ABSENT)))
            fresh_loss = compute_again()
        except Exception:
            # Part of the cache lives where we cannot reset it, so the trial shows nothing.
            return
        finally:
            for module, attributes, buffers in saved:
                vars(module).clear()
                vars(module).update(attributes)
                for name, buffer in buffers.items():
                    module._buffers[name] = buffer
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


def _look(modules: dict[nn.Module, str]) -> dict[_Place, _Seen]:
    found = {}
    for module in modules:
        for key, value in vars(module).items():
            if type(value) in _WATCHED_TYPES:
                found[module, key] = _Seen.of(value)
        for key in module._non_persistent_buffers_set:
            if key in module._buffers:
                found[module, key] = _Seen.of(module._buffers[key])
    return found


def _differences(old: dict[_Place, _Seen], new: dict[_Place, _Seen]) -> list[_Place]:
    gone = [place for place in old if place not in new]
    return gone + [place for place in new if not new[place].matches(old.get(place, _NOTHING))]


def _is_buffer(place: _Place) -> bool:
    module, key = place
    return key in module._non_persistent_buffers_set


def _copy(place: _Place, value: Any) -> Any:
    """A value that later changes in place do not reach."""
    if not isinstance(value, Tensor) or value.requires_grad:
        return value
    is_small = value.numel() * value.itemsize <= _COPIED_BYTES
    return value.clone() if is_small or _is_buffer(place) else value


def _set(place: _Place, value: Any) -> None:
    module, key = place
    holder = module._buffers if _is_buffer(place) else vars(module)
    if value is _ABSENT:
        holder.pop(key, None)
    else:
        holder[key] = value
