"""Loads a snapshot's tree into the arrays, containers and objects that the program refers to."""

from collections.abc import Container
from contextlib import nullcontext
from typing import Any

from numpy.typing import NDArray

from samestep.core.errors import UsageError
from samestep.device.arrays import on_device
from samestep.state.addresses import MemoryPlace, place_of
from samestep.state.aliasing import Arrays, readable
from samestep.state.attributes import give
from samestep.state.bulk import copy_changed, scan_all
from samestep.state.generators import bits_of
from samestep.state.holders import Spot, spots
from samestep.state.identities import fits, refill
from samestep.state.jax import values as jax
from samestep.state.subclasses import is_wrapper, text_of, unwrap
from samestep.state.tensors import (
    imported_torch,
    is_module,
    is_optimizer,
    is_tensor,
    is_trainable,
    tensor_on_storage,
)
from samestep.state.torch.modules import writable
from samestep.state.tree import (
    MAPPINGS,
    Builder,
    Flattener,
    Node,
    array_of,
    child_name,
    is_stateful,
    unique_name,
)


class Restorer(Builder):
    """A `Builder` that reuses the program's own containers, objects and arrays.

    `targets` already hold the saved values. `sources` are the arrays that the state has now, and
    `firsts` those that it began with. `first_places` maps each later place of a container or a
    generator to its first. `claims` has the one to fill at a first place, and `reserved` the ids of
    all that may be filled only so. `attributes` are those of the dict at each place, and `forms`
    those of JAX's nodes. `bits` is the record's key of that name, and `first_bits` has the bit
    generators by their places at `join`.
    """

    def __init__(
        self,
        arrays: Arrays,
        targets: Arrays,
        sources: dict[str, Any],
        *,
        firsts: list[Any],
        first_places: dict[str, str],
        claims: dict[str, Any],
        reserved: set[int],
        settings: dict[str, Any],
        attributes: dict[str, dict[str, Any]],
        forms: dict[str, Any],
        bits: dict[str, str],
        first_bits: dict[str, Any],
    ) -> None:
        super().__init__(arrays)
        self.settings, self._forms = settings, forms
        self._bit_labels, self._bits = bits, dict(first_bits)
        self._targets, self._sources, self._attributes = targets, sources, attributes
        self._first_places, self._claims, self._reserved = first_places, claims, reserved
        self._by_place: dict[tuple[MemoryPlace, bool], Any] = {}
        for source in *firsts, *sources.values():
            self._by_place.setdefault((place_of(array_of(source, "")), is_tensor(source)), source)
        self.made: dict[str, Any] = {}
        """By their first places, the containers outside objects and the generators."""
        self._places: set[str] = set()
        # How many objects enclose the node. Inside one, containers come from `state_dict` and are
        # not reused.
        self._depth = 0
        self._lends_copies = False

    def build(self, node: Node, current: Any = None, name: str = "") -> Any:
        if not is_mutable(node):
            return super().build(node, current, name)
        self._places.add(place := unique_name(name, self._places))
        first, is_generator = self._first_places.get(place, place), node[0] == "generator"
        built = super().build(node, None if is_generator else current, name)
        if self._depth and not is_generator:
            # The object gets a copy, since it may clear its own before it reads this one.
            if hasattr(current, "_metadata") and type(built) is type(current):
                built._metadata = current._metadata  # The layers' versions, which loading consults.
            give(built, self._attributes.get(place))
            return built
        if first not in self.made:
            target = self._claims.get(first)
            if label := self._bit_labels.get(first):
                target = type(built)(self._bits.setdefault(label, bits_of(built)))
            if target is None and is_generator and id(current) not in self._reserved:
                self._reserved.add(id(target := current))
            self.made[first] = refill(target, built) if fits(target, built) else built
            give(self.made[first], self._attributes.get(place))
        return self.made[first]

    def build_array(self, stored: str, source: NDArray[Any], tensor: bool) -> Any:
        if self._lends_copies:
            return super().build_array(stored, source, tensor)
        target, old = self._targets[stored], self._sources.get(stored)
        place = place_of(target)
        if old is not None and is_tensor(old) == tensor:
            had = place_of(array_of(old, stored))
            if had == place or (
                not target.size and (had.shape, had.dtype) == (place.shape, place.dtype)
            ):
                return old
        if not target.size or (place, tensor) not in self._by_place:
            self._by_place[place, tensor] = _wrap(target, old, tensor)
        return self._by_place[place, tensor]

    def build_jax_array(self, elements: NDArray[Any], detail: str | bool, current: Any) -> Any:
        if jax.is_array(current):
            ours, our_detail = jax.elements_of(current, "")
            is_alike = (ours.shape, ours.dtype, our_detail) == (
                elements.shape,
                elements.dtype,
                detail,
            )
            if is_alike and scan_all([ours]) == scan_all([elements]):
                return current  # The program may hold it too, so a copy would double its memory.
        return super().build_jax_array(elements, detail, current)

    def build_jax_node(self, place: str, items: list[Node], current: Any, name: str) -> Any:
        if (form := self._forms.get(place)) is None or form.num_leaves != len(items):
            raise UsageError(
                f"state {name!r} was saved as a JAX tree that this program's state lacks; set it "
                "up as the job's first program did"
            )
        had, old = jax.opened(current) if jax.is_node(current) else ((), [])
        own = dict(old)
        built = [self.build(item, own.get(key), child_name(name, key)) for key, item in items]
        is_same = had == form and all(x is y for x, (_, y) in zip(built, old, strict=True))
        return current if is_same else form.unflatten(built)

    def build_nnx(self, node: Node, current: Any, name: str) -> Any:
        if (nnx := jax.nnx_of(current)) is None:
            raise UsageError(
                f"state {name!r} was saved from an object of flax.nnx, and this rank has no such "
                "object to load it into; put the object in the state before calling join"
            )
        nnx.update(current, self.build(node, nnx.state(current), name))
        return current

    def build_wrapper(self, node: Node, current: Any, name: str) -> Any:
        if not is_wrapper(built := super().build_wrapper(node, current, name)):
            raise UsageError(
                f"state {name!r} was saved as a {node[1]}, which this worker has not imported, or "
                "has only with other settings; set it up as the job's first program did"
            )
        if type(current) is type(built) and current.shape == built.shape:
            (ours, context), (saved, wanted) = unwrap(current), unwrap(built)
            if all(ours.get(k) is x for k, x in saved.items()) and text_of(context) == text_of(
                wanted
            ):
                return current
        return built

    def build_object(self, node: Node, frozen: list[str], current: Any, name: str) -> Any:
        if not is_stateful(current):
            raise UsageError(
                f"state {name!r} was saved from an object with state_dict, and this rank has no "
                "such object to load it into; put the object in the state before calling join"
            )
        for label, parameter in current.named_parameters() if is_module(current) else ():
            if parameter.requires_grad == (label in frozen):
                parameter.requires_grad = label not in frozen
        places = set(self._places)
        self._load(current, node, name)
        if not (is_module(current) or is_optimizer(current)):
            saved = self.arrays_in(node)[0]
            given = scan_all([self._targets[each] for each in saved])
            if given != scan_all(list(saved.values())):
                # It was given its own arrays, and has cleared them before it read them.
                copy_changed([(self._targets[each], array) for each, array in saved.items()])
                self._places, self._lends_copies = places, True
                self._load(current, node, name)
                self._lends_copies = False
        return current

    def _load(self, current: Any, node: Node, name: str) -> None:
        self._depth += 1
        saved = self.build(node, current.state_dict(), name)
        self._depth -= 1
        try:
            with writable(current) if is_module(current) else nullcontext():
                current.load_state_dict(saved)
        except (RuntimeError, ValueError, KeyError) as error:
            raise UsageError(f"state {name!r} does not fit the saved one: {error}") from error

    def rebind(self, loaded: Flattener, wanted: Container[str], saved: Arrays) -> None:
        """Puts the intended arrays where a `load_state_dict` has put copies or kept its own.

        That matters for the `wanted` names, and where the copy has another dtype: torch rounds an
        optimizer's state to its parameter's dtype, float32 state of a bfloat16 model included. It
        also matters for a layer that the program had moved to a device only after `join`.
        """
        wrong: dict[str, dict[MemoryPlace, list[str]]] = {}
        for name in loaded.owners.keys() & self._targets.keys():
            now, target = array_of(loaded.sources[name], name), self._targets[name]
            if array_of(self._sources.get(name, target), name).dtype != target.dtype:
                # The program has changed this dtype, which `State.restore` reports afterwards.
                continue
            left_behind = on_device(target) and not on_device(now)
            matters = name in wanted or now.dtype != target.dtype or left_behind
            if matters and now.size and place_of(now) != place_of(target):
                by_place = wrong.setdefault(loaded.owners[name], {})
                by_place.setdefault(place_of(now), []).append(name)
        for owner, by_place in wrong.items():
            for spot, place in _arrays_of(owner, loaded):
                if names := sorted(by_place.get(place, [])):
                    name = next((x for x in names if x.endswith(f".{spot.key}")), names[0])
                    self._rebind(spot, name)
        if wrong:
            # Copy the values again. A `load_state_dict` may have written through two arrays that
            # shared memory then, but should not.
            copy_changed([(target, saved[name]) for name, target in self._targets.items()])

    def _rebind(self, spot: Spot, name: str) -> None:
        old = spot.get()
        new = self.build_array(name, self._targets[name], is_tensor(old))
        if is_trainable(old):  # Optimizers refer to this very object.
            old.data = new.detach()
        else:
            spot.put(new)


def restride(loaded: Flattener, strides: dict[str, list[int]]) -> None:
    """Gives each named tensor's axes of length 1 these strides, which are in bytes."""
    in_objects: dict[str, dict[MemoryPlace, list[int]]] = {}
    for name in strides.keys() & loaded.sources.keys():
        _restride(loaded.sources[name], strides[name])
        if name in loaded.owners:  # It may only have listed a detached tensor.
            place = place_of(array_of(loaded.sources[name], name))
            in_objects.setdefault(loaded.owners[name], {})[place] = strides[name]
    for owner, by_place in in_objects.items():
        for spot, place in _arrays_of(owner, loaded):
            _restride(spot.get(), by_place.get(place))


def _arrays_of(owner: str, flat: Flattener) -> list[tuple[Spot, MemoryPlace]]:
    found = ((spot, readable(x)) for spot, x in spots([flat.code[owner]], flat.code.values()))
    return [(spot, place_of(array)) for spot, array in found if array is not None]


def _restride(tensor: Any, strides: list[int] | None) -> None:
    if strides is not None and is_tensor(tensor):
        axes = zip(tensor.shape, tensor.stride(), strides, strict=True)
        steps = [new // tensor.itemsize if length == 1 else old for length, old, new in axes]
        tensor.data = tensor.data.as_strided(tensor.shape, steps)


def is_mutable(node: Node) -> bool:
    """Whether the `Flattener` that made the node counted it so."""
    match node:
        case ["tuple", items]:
            return any(type(each) is list and each[0] in ("array", "tensor") for each in items)
        case [tag, *_]:
            return tag in MAPPINGS or tag in ("list", "deque", "set", "bytearray", "generator")
    return False


def _wrap(target: NDArray[Any], old: Any, tensor: bool) -> Any:
    if not tensor or (torch := imported_torch()) is None:
        return target
    new = tensor_on_storage(target)
    if not is_trainable(old) or old.dtype != new.dtype:
        return new
    if isinstance(old, torch.nn.Parameter):
        return torch.nn.Parameter(new, old.requires_grad)
    return new.requires_grad_()
