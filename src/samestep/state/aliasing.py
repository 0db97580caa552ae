"""Which arrays of the state share memory, with each other or with the program's own variables.

An array's home is the memory that it had at `join`. A restore fills each array in place, unless
the snapshot's record says otherwise. The record is empty for most states, and has these keys:

    same    name -> an earlier name with the same elements. Only that one is stored.
    views   name -> [kind, base, offset, strides]. It lies in the array `base`, in the home of
            `base`, or in a new block named after `base`. A block also keeps a tensor's alignment.
    left    name -> whether anything, on any rank, may refer to the home that it has left.
    orders  name -> its axes from the slowest to the fastest, where that has changed.
    resized name -> True, if `ndarray.resize` has changed its size, and taken its home along.
    strides name -> a tensor's strides, where those of its axes of length 1 need restoring.

Homes are followed only for arrays that began with another name or another reference, and for
the tensors of objects. Nothing can tell what became of the others. A rank may have references that
the others lack, so each announces its own with its first vote. The ledger keeps their names, and
all ranks follow those arrays from that commit on, which precedes the loop's first pass.
"""

import math
import sys
import weakref
from collections import OrderedDict
from collections.abc import Callable, Collection
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.core.reduce.spec import TensorKind
from samestep.device import arrays as device_arrays
from samestep.device.arrays import memory_at, on_device
from samestep.state.addresses import (
    MemoryPlace,
    in_read_only_memory,
    is_dense,
    order_of,
    overlapping,
    place_of,
)
from samestep.state.bulk import copy_changed
from samestep.state.digest import array_digest
from samestep.state.tensors import (
    imported_torch,
    is_module,
    is_tensor,
    new_tensor,
    skew_of,
    storage_of,
    view_of,
)
from samestep.state.tree import Flattener, array_of

Arrays = dict[str, NDArray[Any]]
Kinds = dict[str, TensorKind]
Record = dict[str, dict[str, Any]]


def views_of(sources: dict[str, Any]) -> Arrays:
    return {name: array_of(value, name) for name, value in sources.items()}


class _Held:
    """Stands for a weak reference to an array, since NumPy will not resize one that has any."""

    def __init__(self, array: NDArray[Any]) -> None:
        self._array: NDArray[Any] | None = array

    def __call__(self) -> NDArray[Any] | None:
        """Lets go of the array if nothing else refers to it."""
        if self._array is not None and sys.getrefcount(self._array) == 2:  # This, and that call.
            self._array = None
        return self._array


_held: weakref.WeakValueDictionary[int, _Held] = weakref.WeakValueDictionary()  # By the array's id.


def _reference(owner: Any) -> Callable[[], Any]:
    if not (isinstance(owner, np.ndarray) and owner.flags.owndata):
        return weakref.ref(owner)
    if (held := _held.get(id(owner))) is None or held() is not owner:
        held = _held[id(owner)] = _Held(owner)
    return held


class _Home:
    """The memory that an array had at `join`. It can still be freed, by the end of a pass."""

    def __init__(self, source: Any, array: NDArray[Any]) -> None:
        self.place, self._writeable = place_of(array), array.flags.writeable
        owner = source.untyped_storage() if is_tensor(source) else source
        while isinstance(getattr(owner, "base", None), np.ndarray):
            owner = owner.base
        self.owner, self._bounds = _reference(owner), _bounds(owner)
        self._is_whole = owner is source and isinstance(owner, np.ndarray)

    def is_resized(self) -> bool:
        owner = self.owner()
        return self._is_whole and owner is not None and _bounds(owner) != self._bounds

    def view(self, offset: int, like: MemoryPlace) -> NDArray[Any] | None:
        """An array `offset` bytes from the home. None if the memory has been freed."""
        if (owner := self.owner()) is None or _bounds(owner) != self._bounds:
            return None
        low, high = self._bounds
        memory, start = memory_at(low, high - low, owner), self.place.address + offset - low
        if not self._writeable:
            memory.flags.writeable = False
        return np.ndarray(like.shape, like.dtype, memory, start, like.strides)


class Aliasing:
    """Records how the state's arrays share memory, and lays them out so again in a restore."""

    def __init__(self, flat: Flattener) -> None:
        sources, held, listed = flat.sources, _held_by_program(flat), _listed(flat)
        arrays = views_of(sources)
        shared = {name for group in overlapping(arrays) if len(group) > 1 for name in group}
        self._orders = {name: order_of(array) for name, array in arrays.items()}
        self._skews = {name: skew_of(array) for name, array in arrays.items()}
        self._strides = {name: (array.shape, array.strides) for name, array in arrays.items()}
        self._gapped = {
            name: place_of(array)._replace(address=0)
            for name, array in arrays.items()
            if array.flags.writeable and not is_dense(array)
        }
        followed = held | listed
        self._homes = {
            name: _Home(sources[name], array)
            for name, array in arrays.items()
            if name in shared or (name in followed and array.size and array.flags.writeable)
        }
        self._held = self._homes.keys() & held
        self.announced: set[str] = set()  # The arrays that the job knows some rank to refer to.
        self._held_elsewhere: set[str] = set()
        self._forgotten: set[str] = set()
        self._resized: set[str] = set()
        self._restored: tuple[dict[str, MemoryPlace], Record] | None = None

    def begin_loop(self, flat: Flattener) -> None:
        """A reference that this rank has dropped since `join` may be one that another keeps."""
        held = _held_by_program(flat) if self._held else set()
        sources, homes = flat.sources, self.live_homes()
        for name in self._held - self._forgotten - held:
            now = place_of(array_of(sources[name], name)) if name in sources else None
            if name not in homes or place_of(homes[name]) == now:
                self._held.remove(name)
                self._held_elsewhere |= {name} & self.announced

    def unannounced(self) -> tuple[str, ...]:
        return tuple(sorted(self._held - self.announced))

    def follow(self, held: Collection[str], sources: dict[str, Any]) -> None:
        """Also follows the arrays that only another rank refers to."""
        for name in (sources.keys() & held) - self._held - self.announced:
            if name not in self._homes:
                self._homes[name] = _Home(sources[name], array_of(sources[name], name))
            self._held_elsewhere.add(name)
        self.announced.update(held)

    def live_homes(self) -> Arrays:
        """A view of each home whose memory has not been freed, by the name of its array."""
        self._follow_homes()
        homes = {name: home for name, home in self._homes.items() if name not in self._forgotten}
        views = {name: home.view(0, home.place) for name, home in homes.items()}
        return {name: view for name, view in views.items() if view is not None}

    def moved(self, address: int, tensor: Any) -> None:
        """Notes that samestep has moved a tensor with no alias. Its home moves with it."""
        for name, home in self._homes.items():
            if home.place.address == address and name not in self._forgotten:
                self._homes[name] = _Home(tensor, view_of(tensor))

    def _follow_homes(self) -> None:
        """Lets go of those that the program has dropped, and finds those that it has resized."""
        for name, home in self._homes.items():
            if home.is_resized():
                self._homes[name] = _Home(home.owner(), home.owner())
                self._resized.add(name)

    def describe(self, arrays: Arrays) -> Record:
        """The record for a snapshot of `arrays`. The top of this file explains its keys."""
        homes, places = self.live_homes(), {name: place_of(x) for name, x in arrays.items()}
        if self._restored is not None and self._restored[0] == places:
            # Nothing has moved since the restore. The record depends on what the program's
            # variables refer to, and until the loop has had a pass, this worker's differ from those
            # of the worker that made the snapshot. So its record is repeated.
            return self._restored[1]
        at_home = {name for name, home in homes.items() if places.get(name) == place_of(home)}
        views = {}
        everything = {(True, name): home for name, home in homes.items()}
        everything |= {(False, name): x for name, x in arrays.items() if name not in at_home}
        for group in overlapping(everything):
            names = [name for is_home, name in group if not is_home]
            if names and (len(group) > 1 or self._lies_oddly(names[0], arrays[names[0]])):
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
        wanted = homes.keys() | self._held_elsewhere
        record: Record = {
            "same": {name: other for name, other in same.items() if other != name},
            "views": dict(sorted(views.items())),
            "left": {name: name in wanted for name in self._homes if name not in at_home},
            "resized": dict.fromkeys(sorted(self._resized & at_home), True),
            "orders": {
                name: order
                for name, order in orders.items()
                if order != self._orders.get(name)
                or (name in self._gapped and is_dense(arrays[name]))
            },
            "strides": {
                name: array.strides
                for name, array in arrays.items()
                if name not in views and self._needs_strides(name, array, name in at_home)
            },
        }
        return {key: value for key, value in record.items() if value}

    def _needs_strides(self, name: str, array: NDArray[Any], at_home: bool) -> bool:
        """Whether a restore might give other strides to a tensor's axes of length 1.

        They place no element, but tell torch which kernel to use, as for `channels_last`.
        """
        if 1 not in array.shape or storage_of(array) is None:
            return False
        shape, first = self._strides.get(name, (None, None))
        if shape == array.shape and first != array.strides:
            return True
        stays = shape == array.shape and (at_home or name not in self._homes)
        usual = (math.prod(array.shape[axis + 1 :]) * array.itemsize for axis in range(array.ndim))
        return not stays and array.strides != tuple(usual)

    def _has_new_skew(self, name: str, array: NDArray[Any]) -> bool:
        return skew_of(array) != self._skews.get(name, 0)

    def _lies_oddly(self, name: str, array: NDArray[Any]) -> bool:
        """Whether the array has gaps, repeats or an alignment that a restore must recreate.

        A plain copy of it would not do, since those can change the order of a sum.
        """
        if self._has_new_skew(name, array):
            return True
        as_it_began = place_of(array)._replace(address=0) == self._gapped.get(name)
        return not is_dense(array) and (name in self._homes or not as_it_began)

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
            if is_dense(array) and array.nbytes == max(highs) - min(lows)
            if not self._has_new_skew(name, array)
        ]
        # Prefer an array that was there at `join`, since a restore can fill that in place.
        whole.sort(key=lambda name: name not in self._orders)
        if whole:
            return "array", whole[0], min(lows)
        return "block", keys[0][1], min(lows) - skew_of(arrays[lows.index(min(lows))])

    def fill(
        self, record: Record, saved: Arrays, current: Arrays, kinds: Kinds, spared: set[str]
    ) -> Arrays:
        """Lays out memory as the record says, copies `saved` into it, and returns the arrays.

        `current` has the state's arrays as they are now, which are reused where possible. `kinds`
        says what each is to be. If it names no device, they stay wherever the program put them.
        The `spared` ones lie in a container that the state has left to the program.
        """
        views, left = record.get("views", {}), record.get("left", {})
        self._forgotten = {name for name, is_live in left.items() if not is_live}
        for name in record.get("resized", {}).keys() & self._homes.keys() & current.keys():
            if self._homes[name].owner() is current[name]:  # Variables that refer to it follow.
                current[name].resize(saved[name].shape, refcheck=False)
                self._resized.add(name)
        self._follow_homes()
        for kind, base, *_ in views.values():
            if kind == "home" and base not in self._homes:  # Only the snapshot's rank refers to it.
                self._homes[base] = _Home(current[base], current[base])
        # If nothing referred to an array's home, any variable that refers to it here has moved
        # with the array, as in `state["w"] = w = w - update`. So it gets the values too.
        free = {
            name: old
            for name, old in current.items()
            if name in saved and not left.get(name) and _alike(old, saved[name])
            if name not in spared or name in self._homes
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
        for name in views.keys() & free.keys():
            copy_changed([(free[name], saved[name])])
        bases = {base for kind, base, *_ in views.values() if kind == "array"}
        groups = {name: group[0] for group in overlapping(current) for name in group}
        orders = self._orders | record.get("orders", {})
        targets: Arrays = {}
        taken: dict[str, set[MemoryPlace]] = {}
        later: list[tuple[NDArray[Any], NDArray[Any]]] = []  # These copies can run in any order.
        shared = {name for name, first in groups.items() if name != first}
        shared |= {groups[name] for name in shared}
        for name in (name for name in saved if name not in views):
            old, places = free.get(name), taken.setdefault(groups.get(name, name), set())
            needs_dense = name in bases or name in record.get("orders", {})
            if (
                old is None
                or order_of(old) != orders.get(name)
                or (needs_dense and not is_dense(old))
            ):
                usable = False
            elif name in self._homes and name not in left:
                # A snapshot of version 1 does not record shared memory. Two names that share memory
                # here can go on doing so only if their saved values are equal.
                usable = place_of(old) not in places or same_bits(old, saved[name])
            else:
                usable = old.flags.writeable and not places
            if old is not None and usable:
                places.add(place_of(old))
                targets[name] = old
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
            view = self._homes[base].view(offset, like) if kind == "home" else None
            if view is None:
                view = np.ndarray(like.shape, like.dtype, blocks[base], offset, like.strides)
            copy_changed([(view, saved[name])])
            targets[name] = view
        return targets

    def placed(self, record: Record) -> set[str]:
        """The names of the arrays that must lie exactly where `fill` put them, not in a copy."""
        views = record.get("views", {})
        return {*self._homes, *views, *(x[1] for x in views.values()), *record.get("orders", {})}

    def restored(self, record: Record, arrays: Arrays) -> None:
        """Call after a restore. Raises `UsageError` if arrays do not share what the record says."""
        self._restored = None
        ours = self.describe(arrays)
        for name, other in record.get("same", {}).items():
            if ours.get("same", {}).get(name) != other:
                raise UsageError(
                    f"state {name!r} shared its memory with {other!r} when it was saved, and does "
                    "not after a restore; let load_state_dict keep the arrays that it is given"
                )
        if not record:
            # With no record, an array that is not at home was copied by a `load_state_dict`. That
            # is normal, so its home is no longer followed.
            self._homes = {k: x for k, x in self._homes.items() if k not in ours.get("left", {})}
        self._restored = {name: place_of(array) for name, array in arrays.items()}, record

    def end_pass(self) -> None:
        self._restored = None
        self._follow_homes()


def _listed(flat: Flattener) -> set[str]:
    """A module lists detached tensors, which cannot show every reference to their memory."""
    return {name for name in flat.owners.keys() & flat.sources if is_tensor(flat.sources[name])}


def _held_by_program(flat: Flattener) -> set[str]:
    """The arrays that something refers to besides one container or attribute.

    It counts references, so it leaves `flat` with none but those in `sources`.
    """
    for others in flat.odd_floats, flat.arrays, flat.mutable:
        others.clear()
    sources, holder = flat.sources, [np.empty(0)]
    counted = sources | {"": holder[0]}
    counts = {name: _references(counted, name) for name in counted}
    usual = counts.pop("") + 1  # Each real array has one more reference, from `sources`.
    buffers = _held_buffers(flat)
    return {name for name, count in counts.items() if count > usual} | {
        name
        for name in _listed(flat)
        if _has_other_views(sources[name]) or sources[name].data_ptr() in buffers
    }


def _held_buffers(flat: Flattener) -> set[int]:
    """The addresses of the buffers that something refers to besides their layers."""
    layers = (layer for each in flat.code.values() if is_module(each) for layer in each.modules())
    return {
        buffers[key].data_ptr()
        for buffers in (layer._buffers for layer in layers)
        if type(buffers) in (dict, OrderedDict)  # TorchScript keeps them elsewhere.
        for key in buffers
        if sys.getrefcount(buffers[key]) > 2  # The layer, and that call.
        if type(buffers[key]) is imported_torch().Tensor
        if buffers[key].layout is imported_torch().strided
    }


def _has_other_views(tensor: Any) -> bool:
    """Whether its storage has holders besides its Python object, a tensor and a detached one."""
    storage = tensor.untyped_storage()
    return bool(imported_torch()._C._storage_Use_Count(storage._cdata) > 3)


def _references(arrays: dict[str, Any], name: str) -> int:
    count = sys.getrefcount(arrays[name]) - _is_followed(arrays[name])
    if isinstance(arrays[name], np.ndarray) and isinstance(arrays[name].base, np.ndarray):
        # Leave out the references from this view and this call.
        count += sys.getrefcount(arrays[name].base) - 2 - _is_followed(arrays[name].base)
    return count


def _is_followed(array: Any) -> bool:
    return (held := _held.get(id(array))) is not None and held() is array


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
