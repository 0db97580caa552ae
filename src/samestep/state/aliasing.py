"""Which arrays of the state lie where they did at `join`, and which share their memory.

An array's home is the memory that it had at `join`, to which the program's variables may refer. A
restore fills an array that is at home in place. It gives any other new memory, and leaves the home
alone. The record has these keys:

    first   The names of the arrays that are at home.
    same    name -> an earlier name with the same elements.
    omitted Those names of `same` that lie in a home. They are not stored again.
    views   name -> [kind, base, offset, strides]. It lies in the array `base`, in the home of
            `base`, or in a new block named after `base`. A block also keeps a tensor's alignment.
    tensors name at `join` -> the array that this very tensor has been pointed at, as by `.data =`.
    orders  name -> its axes from the slowest to the fastest, where that has changed.
    resized name -> True, if `ndarray.resize` has changed its size, and taken its home along.
    strides name -> a tensor's strides, where those of its axes of length 1 need restoring.

Ranks may differ in what is shared outside the homes. Two rows of a constant are one on a rank that
took both from it, and two on a rank that got the earlier one in a restore.
"""

import math
import weakref
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.core.reduce.spec import TensorKind
from samestep.device import arrays as device_arrays
from samestep.device.arrays import memory_at, on_device, view_in
from samestep.state.addresses import (
    MemoryPlace,
    in_read_only_memory,
    is_dense,
    order_of,
    overlapping,
    place_of,
)
from samestep.state.bulk import copy_changed
from samestep.state.contents import Content
from samestep.state.digest import array_digest
from samestep.state.tensors import (
    imported_torch,
    is_module,
    is_tensor,
    new_tensor,
    skew_of,
    storage_of,
    tensor_on_storage,
    view_of,
)
from samestep.state.tree import Flattener, array_of, child_name, is_array
from samestep.state.weak import weak

SHARING = "same", "views", "tensors", "orders", "strides"  # Ranks may differ in these keys.

Arrays = dict[str, NDArray[Any]]
Kinds = dict[str, TensorKind]
Record = dict[str, Any]


def views_of(sources: dict[str, Any]) -> Arrays:
    return {name: array_of(value, name) for name, value in sources.items()}


def readable(value: Any) -> NDArray[Any] | None:
    """A view of the value, if it is an array or a tensor that a snapshot could hold."""
    with suppress(UsageError):
        return array_of(value, "") if is_array(value) else None
    return None


class _Home:
    """The memory that an array had at `join`. That of a tensor can still be freed."""

    def __init__(self, source: Any, array: NDArray[Any]) -> None:
        self.place, self._writeable = place_of(array), array.flags.writeable
        owner = source.untyped_storage() if is_tensor(source) else source
        while isinstance(getattr(owner, "base", None), np.ndarray):
            owner = owner.base
        # NumPy will not resize an array that has a weak reference.
        self.owner: Callable[[], Any] = weakref.ref(owner) if is_tensor(source) else lambda: owner
        self._bounds, self._is_whole = _bounds(owner), owner is source

    def is_array(self, array: NDArray[Any] | None) -> bool:
        """Whether the home is that very array, and so follows it through a `resize`."""
        return self._is_whole and self.owner() is array

    def has(self, array: NDArray[Any], place: MemoryPlace) -> bool:
        """Whether that array, which lies in `place`, is as good as a view of the home."""
        is_alike = place == self.place and array.flags.writeable == self._writeable and array.size
        return bool(is_alike) and (x := self.owner()) is not None and _bounds(x) == self._bounds

    def holds(self, place: MemoryPlace) -> bool:
        return place == self.place and self.view(0, place) is not None

    def view(self, offset: int, like: MemoryPlace) -> NDArray[Any] | None:
        """An array `offset` bytes from the home. None if the memory has been freed."""
        if (owner := self.owner()) is None or _bounds(owner) != self._bounds:
            return None
        low, high = self._bounds
        if low == high:
            return np.asarray(owner)
        memory, start = memory_at(low, high - low, owner), self.place.address + offset - low
        if not self._writeable:
            memory.flags.writeable = False
        return view_in(memory, like.shape, like.dtype, start, like.strides)


class Aliasing:
    """Records how the state's arrays share memory, and lays them out so again in a restore."""

    def __init__(self, flat: Flattener, parts: list[Content]) -> None:
        arrays = views_of(flat.sources)
        self._homes = {
            name: _Home(flat.sources[name], x)
            for name, x in arrays.items()
            if _has_home(flat.sources[name])
        }
        names = {place_of(array): name for name, array in arrays.items()}
        # Each tensor, with the name of its home.
        self._tensors = {
            label: (weak(each), names.get(place_of(view_of(each)), label))
            for label, each in _tensors(flat, parts).items()
        }
        self._orders = {name: order_of(array) for name, array in arrays.items()}
        self._strides = {name: (array.shape, array.strides) for name, array in arrays.items()}

    def live_homes(self, known: Arrays | None = None) -> Arrays:
        """A view of each home whose memory has not been freed, by the name of its array."""
        views = {
            name: known[name] if known and name in known else home.view(0, home.place)
            for name, home in sorted(self._homes.items())
        }
        return {name: view for name, view in views.items() if view is not None}

    def moved(self, address: int, tensor: Any) -> None:
        """Notes that samestep has moved a tensor with no alias. Its home moves with it."""
        for name, home in self._homes.items():
            if home.place.address == address and home.owner() is not None:
                self._homes[name] = _Home(tensor, view_of(tensor))

    def describe(self, flat: Flattener, parts: list[Content]) -> Record:
        """The record for a snapshot. The top of this file explains its keys."""
        arrays = views_of(flat.sources)
        owners = [name for name, home in self._homes.items() if home.is_array(arrays.get(name))]
        places = {name: place_of(x) for name, x in arrays.items()}
        stayed = {
            x
            for x in arrays.keys() & self._homes.keys()
            if self._homes[x].has(arrays[x], places[x])
        }
        self._homes |= {x: _Home(arrays[x], arrays[x]) for x in owners if x not in stayed}
        homes = self.live_homes({name: arrays[name] for name in stayed})
        at_home = stayed | {x for x in homes.keys() - stayed if places.get(x) == place_of(homes[x])}
        views = {}
        everything = {(True, name): home for name, home in homes.items()}
        everything |= {(False, name): x for name, x in arrays.items() if name not in at_home}
        for group in overlapping(everything):
            names = [name for is_home, name in group if not is_home]
            if names and (len(group) > 1 or _lies_oddly(arrays[names[0]])):
                kind, base, start = self._base([everything[key] for key in group], group)
                for name in names:
                    if (kind, base) != ("array", name):
                        offset = places[name].address - start
                        # torch chooses a kernel even by the stride of an axis of length 1.
                        laid = places[name] if storage_of(arrays[name]) is None else arrays[name]
                        views[name] = [kind, base, offset, laid.strides]
        first: dict[MemoryPlace, str] = {}
        same = {name: first.setdefault(places[name], name) for name, x in arrays.items() if x.size}
        orders = {name: order_of(x) for name, x in arrays.items() if name not in views}
        shapes = {name: shape for name, (shape, _) in self._strides.items()}
        resized = [x for x in owners if arrays[x].shape != shapes.get(x, arrays[x].shape)]
        home_places = {places[name] for name in at_home}
        record: Record = {
            "first": sorted(at_home),
            "same": {name: other for name, other in same.items() if other != name},
            "omitted": [x for x, y in same.items() if x != y and places[x] in home_places],
            "views": dict(sorted(views.items())),
            "tensors": self._repointed(_tensors(flat, parts), places),
            "resized": dict.fromkeys(sorted(resized), True),
            "orders": {name: x for name, x in orders.items() if x != self._orders.get(name)},
            "strides": {
                name: array.strides
                for name, array in arrays.items()
                if name not in views and self._needs_strides(name, array, name in at_home)
            },
        }
        return {key: value for key, value in record.items() if value}

    def _repointed(self, tensors: dict[str, Any], places: dict[str, MemoryPlace]) -> dict[str, str]:
        present, found = set(map(id, tensors.values())), {}
        names = {place: name for name, place in reversed(places.items())}
        for label, (first, home) in sorted(self._tensors.items()):
            if (tensor := first()) is not None and id(tensor) in present and tensor.numel():
                place = place_of(view_of(tensor))
                is_home = home in self._homes and self._homes[home].holds(place)
                if place in names and not is_home:
                    found[label] = names[place]
        return found

    def _needs_strides(self, name: str, array: NDArray[Any], at_home: bool) -> bool:
        """Whether a restore might give other strides to a tensor's axes of length 1.

        They place no element, but tell torch which kernel to use, as for `channels_last`.
        """
        if 1 not in array.shape or storage_of(array) is None:
            return False
        shape, first = self._strides.get(name, (None, None))
        if shape == array.shape and first != array.strides:
            return True
        stays = shape == array.shape and at_home
        usual = (math.prod(array.shape[axis + 1 :]) * array.itemsize for axis in range(array.ndim))
        return not stays and array.strides != tuple(usual)

    def _base(self, arrays: list[Any], keys: list[tuple[bool, str]]) -> tuple[str, str, int]:
        """Chooses what the offsets in a group of overlapping arrays count from.

        Returns its kind, name and address. Each key is a pair of whether it is a home, and a name.
        """
        if keys[0][0]:
            return "home", keys[0][1], arrays[0].ctypes.data
        lows, highs = zip(*map(byte_bounds, arrays), strict=True)
        whole = [
            name
            for array, (_, name) in zip(arrays, keys, strict=True)
            if array.nbytes == max(highs) - min(lows) and not _lies_oddly(array)
        ]
        if whole:
            return "array", whole[0], min(lows)
        return "block", keys[0][1], min(lows) - skew_of(arrays[lows.index(min(lows))])

    def fill(
        self, record: Record, saved: Arrays, current: Arrays, kinds: Kinds, spared: set[str]
    ) -> Arrays:
        """Lays out memory as the record says, copies `saved` into it, and returns the arrays.

        `current` has the state's arrays as they are now. `kinds` says what each is to be. If it
        names no device, those at home stay wherever the program put them. The `spared` ones get
        new memory, whatever the record says.
        """
        views = record.get("views", {})
        for name in record.get("resized", {}).keys() & self._homes.keys() & current.keys():
            if self._homes[name].is_array(current[name]):  # Variables that refer to it follow.
                current[name].resize(saved[name].shape, refcheck=False)
                self._homes[name] = _Home(current[name], current[name])
        homes = self.live_homes()
        free = {
            name: homes[name]
            for name in record.get("first", ())
            if name in homes and name not in spared and _alike(homes[name], saved[name])
        }
        if "cuda" in kinds.values():
            free = {name: x for name, x in free.items() if on_device(x) == (kinds[name] == "cuda")}
        on_cpu = {name: x for name, x in free.items() if kinds[name] and not on_device(x)}
        for name in in_read_only_memory(on_cpu):
            if not same_bits(free[name], saved[name]):
                raise UsageError(
                    f"state {name!r} lies in read-only memory, and differs from the saved one; "
                    "give every machine and every restart the same file"
                )
        bases = {base for kind, base, *_ in views.values() if kind == "array"}
        orders = self._orders | record.get("orders", {})
        shared = {name for group in overlapping(free) if len(group) > 1 for name in group}
        targets: Arrays = {}
        filled: set[MemoryPlace] = set()
        later: list[tuple[NDArray[Any], NDArray[Any]]] = []  # These copies can run in any order.
        for name in (name for name in saved if name not in views):
            home, needs_dense = free.get(name), name in bases or name in record.get("orders", {})
            if (
                home is not None
                and order_of(home) == orders.get(name)
                and (is_dense(home) or not needs_dense)
                # Two names that share memory here can go on doing so only with equal values.
                and (_is_open(home, filled) or same_bits(home, saved[name]))
            ):
                filled.add(place_of(home))
                targets[name] = home
            else:
                targets[name] = _empty(saved[name], orders.get(name), kinds[name])
            if name in shared:
                copy_changed([(targets[name], saved[name])])
            else:
                later.append((targets[name], saved[name]))
        copy_changed(later)
        blocks = {base: _flat(targets[base]) for base in bases}
        for name, (kind, base, offset, strides) in views.items():
            like = MemoryPlace(0, saved[name].shape, tuple(strides), saved[name].dtype)
            if kind == "block" and base not in blocks:
                blocks[base] = _block(base, views, saved, kinds[name])
            if kind == "home":
                view = self._home_of(base, targets, record).view(offset, like)
                assert view is not None
            else:
                view = view_in(blocks[base], like.shape, like.dtype, offset, like.strides)
            copy_changed([(view, saved[name])])
            targets[name] = view
        return targets

    def _home_of(self, name: str, targets: Arrays, record: Record) -> _Home:
        home = self._homes.get(name)
        if name in record.get("first", ()) and not (home and home.holds(place_of(targets[name]))):
            return _Home(targets[name], targets[name])
        if home is None or not home.holds(home.place):
            raise UsageError(
                f"state {name!r} was an array when the job began, and is none in this program; "
                "give every rank and every restart the same state"
            )
        return home

    def live_tensors(self) -> dict[str, Any]:
        return {x: each for x, (held, _) in self._tensors.items() if (each := held()) is not None}

    def reshape(self, record: Record, saved: Arrays) -> None:
        """Call before layers are rebuilt, which would replace a buffer of another shape."""
        names = record.get("tensors", {}).values()
        self.repoint(record, {name: _empty(saved[name], None, True) for name in names})

    def repoint(self, record: Record, targets: Arrays) -> None:
        """Points the first tensors at the memory that training had given them."""
        tensors = self.live_tensors()
        for label in record.get("tensors", {}).keys() & tensors.keys():
            tensors[label].data = tensor_on_storage(targets[record["tensors"][label]])

    def placed(self, record: Record) -> set[str]:
        """The names of the arrays that must lie exactly where `fill` put them, not in a copy."""
        views, tensors = record.get("views", {}), record.get("tensors", {})
        named = (name for key in ("first", "views", "orders") for name in record.get(key, ()))
        return {*named, *(x[1] for x in views.values()), *tensors.values()}

    def restored(self, record: Record, flat: Flattener, parts: list[Content]) -> None:
        """Call after a restore. Raises `UsageError` if arrays do not share what the record says."""
        arrays = views_of(flat.sources)
        for name, other in record.get("same", {}).items():
            if place_of(arrays[name]) != place_of(arrays[other]):
                raise UsageError(
                    f"state {name!r} shared its memory with {other!r} when it was saved, and does "
                    "not after a restore; let load_state_dict keep the arrays that it is given"
                )
        # Where this worker's home was of no use, or an object has kept a copy, that stands for it.
        tensors = _tensors(flat, parts)
        for name in record.get("first", ()):
            if name not in self._homes or not self._homes[name].holds(place_of(arrays[name])):
                self._homes[name] = _Home(flat.sources[name], arrays[name])
                if name in tensors:
                    self._tensors[name] = weak(tensors[name]), name


def _tensors(flat: Flattener, parts: list[Content]) -> dict[str, Any]:
    """The state's tensors themselves. A module lists only detached ones, so it adds the buffers."""
    found = {name: each for name, each in flat.sources.items() if is_tensor(each)}
    for part in parts:
        for key, buffer in part.get().named_buffers() if is_module(part.get()) else ():
            if readable(buffer) is not None:
                found[child_name(part.name, key)] = buffer
    return found


def _has_home(source: Any) -> bool:
    """An empty array has no memory, but may get some from `resize`."""
    return bool(source.numel() if is_tensor(source) else source.size or source.flags.owndata)


def _lies_oddly(array: NDArray[Any]) -> bool:
    """Whether it has gaps, repeats or an alignment, which can change the order of a sum."""
    return bool(skew_of(array)) or not is_dense(array)


def _is_open(home: NDArray[Any], filled: set[MemoryPlace]) -> bool:
    return home.flags.writeable and place_of(home) not in filled


def _bounds(owner: Any) -> tuple[int, int]:
    if isinstance(owner, np.ndarray):
        return byte_bounds(owner)
    return owner.data_ptr(), owner.data_ptr() + owner.nbytes()


def _alike(left: NDArray[Any], right: NDArray[Any]) -> bool:
    return (left.shape, left.dtype) == (right.shape, right.dtype)


def same_bits(left: NDArray[Any], right: NDArray[Any]) -> bool:
    return array_digest(left) == array_digest(right)


def _flat(dense: NDArray[Any]) -> NDArray[np.uint8]:
    return memory_at(dense.ctypes.data, dense.nbytes, dense)


def _block(
    base: str, views: dict[str, Any], saved: Arrays, tensor: TensorKind
) -> NDArray[np.uint8]:
    end = 0
    for name, (kind, other, offset, strides) in views.items():
        if (kind, other) == ("block", base):
            steps = zip(strides, saved[name].shape, strict=True)
            last = offset + sum(max(stride, 0) * (length - 1) for stride, length in steps)
            end = max(end, last + saved[name].itemsize)
    return _empty(np.broadcast_to(np.uint8(0), end), None, tensor)


def _empty(like: NDArray[Any], order: list[int] | None, tensor: TensorKind) -> NDArray[Any]:
    if order is not None:
        return _empty(like.transpose(order), None, tensor).transpose(np.argsort(order))
    if tensor == "cuda":
        return device_arrays.empty(like.shape, like.dtype)
    if tensor and imported_torch():
        return view_of(new_tensor(like.shape, like.dtype))
    return np.empty(like.shape, like.dtype)
