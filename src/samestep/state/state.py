"""The user's state: copied out as one safetensors file, and restored in place.

After `restore(snapshot)`, the state gives that same snapshot again, byte for byte. If an
object's `load_state_dict` breaks this, the restore fails rather than train on other values.

A snapshot holds the values, and a record of layouts, identities, shared memory and the tensors that
lay on a device. Both depend on the state alone, and not on the program's variables or on whether
this worker was restored. Ranks may rightly differ only in modes, settings and shared memory, so
those lie apart, under the key `MODES`.
"""

import json
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samestep.core.blocks import Block
from samestep.core.errors import DataError, UsageError
from samestep.core.listing import ALL
from samestep.core.past import FirstFile, Past
from samestep.device import cuda
from samestep.device.arrays import on_device
from samestep.state import older, own_blocks, safetensors_file, twins
from samestep.state.aliasing import SHARING, Aliasing, Arrays, Kinds, views_of
from samestep.state.attributes import Attributes
from samestep.state.bulk import scan_all
from samestep.state.contents import Content, parts
from samestep.state.departed import Departed
from samestep.state.digest import layout_digests
from samestep.state.identities import Identities
from samestep.state.jax.forms import Forms
from samestep.state.lent_blocks import LentBlocks
from samestep.state.mapped_files import MappedFiles
from samestep.state.objects import OF_THE_RANK, Objects
from samestep.state.outside.guard import Guard
from samestep.state.outside.kinds import is_scratch
from samestep.state.restore import Restorer, restride
from samestep.state.safetensors_file import LINKS, MODES
from samestep.state.sets import settle_sets
from samestep.state.tensors import is_module, is_optimizer, is_tensor, parameters_of
from samestep.state.torch import modules, replaced
from samestep.state.torch.modes import Modes
from samestep.state.torch.optimizers import (
    Lookups,
    lay_out_like_parameters,
    mere_lookups,
    optimizer_kept,
)
from samestep.state.torch.structure import Structure
from samestep.state.tree import (
    CONTAINERS,
    Builder,
    Flattener,
    Node,
    array_of,
    child_name,
    is_array,
    items_of,
)
from samestep.state.versions import VersionedBuilder, versions_in
from samestep.state.weak import reference
from samestep.system.collector import paused

Record = dict[str, Any]
# By optimizer, the name that each of its parameters has in the pieces, if it has one.
ShardedNames = dict[str, list[str | None]]

_VERSIONS = "1", "2", "3"  # For the first two, see `older.py`.
_ATTRIBUTES = "plain", "borrowed", "members", "copied"  # Those of a layer that training has added.
_NO_PAST = Past()
_TIME_PER_CHECK_TIME = 200  # Checks between passes take at most 0.5% of the time.


class State:
    @paused()
    def __init__(self, user_state: dict[Any, Any] | None) -> None:
        if user_state is not None and type(user_state) is not dict:
            raise UsageError(
                f"state must be a dict or None, not a {type(user_state).__name__}; "
                'write state={"model": model, "optimizer": optimizer}, for example'
            )
        self.values = {} if user_state is None else user_state
        self._lookups: Lookups | None = None
        self._flatten()  # Refuses at once what could not be saved later.
        objects = settle_sets(self.values)
        lookups = mere_lookups(found := list(parts(self.values)))
        flat = self._flatten()[1]
        self._identities = Identities(flat, self._flatten()[1], ignored=lookups)
        self._objects = Objects(self.values)
        # Training may add keys and grow arrays, so a snapshot's contents cannot show whether it
        # came from another program. How the state began can, so every snapshot carries that.
        self._declared = _outline(self.values, "")
        dicts = (each for each in flat.mutable.values() if isinstance(each, dict))
        self.first_keys = {key for each in dicts for key in each if type(key) is str}
        self.first_keys.update(flat.arrays, flat.mutable, flat.code)
        self._attributes, self._settings = Attributes(flat), dict(flat.settings.values())
        self.memory, self._flags = Aliasing(flat, found), _gradient_flags(flat)
        self._layout, self.modes = Structure(found, flat.code), Modes(found)
        self.forms = Forms(flat)
        self._guard: Guard | None = None
        self._files: MappedFiles | None = None
        self._check_s, self._pass_ended_at = 0.0, time.monotonic()
        self._is_checked = False  # Whether it has been checked since the loop's last pass.
        self._members = objects + self.modes.layers
        self._doubts, self._past = twins.Doubts({}, flat), _NO_PAST
        self._kind = FirstFile.CURRENT  # The form that a snapshot is to have.
        own = (
            flat.sources | flat.jax_arrays,
            flat.code,
            {x: y.value for x, y in flat.jax_nodes.items()},
        )
        self._firsts = [reference(x) for each in own for x in each.values()]
        self.links = ""  # Those that came with the restored snapshot. See `outside.links`.
        # The order in which the pieces have a tensor's axes, if it is not the tensor's own.
        self.sharded_axes: dict[str, list[int]] = {}
        # Each one's name in the pieces, from the first pass on. Until then a snapshot's word holds.
        self.sharded_parameters: dict[Any, str] = {}
        self._sharded_names: ShardedNames = {}

    def first_values(self) -> list[Any]:
        """The arrays, containers and objects that it had at `join`, unless they have been freed.

        Call it once. It then lets go of them, since tuples and dicts have no weak references.
        """
        firsts, self._firsts = self._firsts, []
        alive = (x for held in firsts if (x := held()) is not None)
        return [*self._identities.first.values(), *alive]

    def admitted(self, step: int, past: Past = _NO_PAST) -> None:
        """Call once it is the state of `step`."""
        self._past = past
        self._doubts.places = self._doubts.places if step else {}  # No pass has parted any.
        self._kind = FirstFile.CURRENT if step else past.first_file
        self._tidy(step)

    def begin_loop(self) -> None:
        """Call once, when the program's own preparations are over."""
        self.modes.begin()
        self._files = MappedFiles(self._flatten()[1].arrays)
        self._guard, self._is_checked = Guard(self.values), False

    def end_pass(self, step: int = 1) -> None:
        """Call after each pass of the loop, before any snapshot of `step`, which follows it."""
        self.modes.note()
        self.forms.release()
        self._identities.release()
        members = settle_sets(self.values) + self.modes.layers
        self._tidy(step)
        self._is_checked, self._kind = False, FirstFile.CURRENT
        if self._doubts.places:
            self._doubts.review(self._flatten()[1], is_compared=step <= self._past.compared)
        known, self._members = {id(each): each for each in self._members}, members
        if any(id(each) not in known and not is_scratch(each) for each in members):
            self._described(self._flatten()[1])  # It refuses what a restore could not make.
        before, self._pass_ended_at = self._pass_ended_at, time.monotonic()
        # A step waits for every rank that checks, so all ranks should check at the same steps. Each
        # takes the multiples of some power of two, and those coincide even if the powers differ.
        period_s = (step & -step) * (self._pass_ended_at - before)
        if period_s >= _TIME_PER_CHECK_TIME * self._check_s:
            self.check()

    @paused()
    def check(self) -> None:
        """Raises `UsageError` if training has changed anything that a restore would miss."""
        began = time.thread_time()
        self._described(flat := self._flatten()[1])
        self._check_surroundings(flat)
        self._check_s = time.thread_time() - began

    def check_once(self) -> None:
        """Calls `check`, unless there has been a check or a snapshot since the loop's last pass."""
        if not self._is_checked:
            self.check()

    @paused()
    def layout(self) -> dict[str, int]:
        """By key, digests of what a snapshot holds besides the values and the `MODES`."""
        record = self._record(self._flatten()[1])
        _take_modes(record)
        return layout_digests(self.values, record)

    def own_modes(self) -> str:
        """What this rank's snapshot has under `MODES`."""
        modes = _take_modes(self._record(self._flatten()[1]))
        return json.dumps(modes, separators=(",", ":")) if modes else ""

    def snapshot(
        self,
        allocate: Callable[[int], NDArray[np.uint8]],
        links: str = "",
        share: tuple[int, int] = ALL,
        carried: bytes = b"",
    ) -> NDArray[np.uint8]:
        """Writes the state as a safetensors file, into the buffer from one call of `allocate`."""
        return safetensors_file.write(*self._file(links), allocate, share=share, carried=carried)

    def lend(self, links: str, share: tuple[int, int], carried: bytes) -> LentBlocks:
        """The blocks of that same file, which stay in the state's arrays."""
        return LentBlocks(*safetensors_file.with_carried(*self._file(links), carried), share)

    def sharded_names(self, flat: Flattener | None = None) -> ShardedNames:
        if not (names := self.sharded_parameters):
            return self._sharded_names
        objects = (flat or self._flatten()[1]).code.items()
        found = {at: list(map(names.get, parameters_of(x))) for at, x in objects if is_optimizer(x)}
        return {at: own for at, own in found.items() if any(own)}

    @paused()
    def _file(self, links: str) -> tuple[Arrays, dict[str, str]]:
        tree, flat = self._flatten()
        record = self._record(flat) | {"sharded_axes": self.sharded_axes}
        record["sharded_names"] = self.sharded_names(flat)
        self._check_surroundings(flat)
        if is_older := self._kind is not FirstFile.CURRENT:
            record = older.first_record(self._kind, record, flat, self._flatten()[1])
            modes, versions, repeated = {}, {}, set(record["memory"].get("same", ()))
        else:
            modes, versions = _take_modes(record), versions_in(flat)
            repeated = set(record["memory"].get("omitted", ()))
        record = {key: value for key, value in record.items() if value}
        metadata = {
            "samestep.version": _VERSIONS[bool(record) if is_older else -1],
            "samestep.tree": json.dumps(tree, separators=(",", ":")),
            "samestep.declared": json.dumps(self._declared, separators=(",", ":"), sort_keys=True),
        }
        for key, value in (
            ("samestep.record", record),
            ("samestep.layers", versions),
            (MODES, modes),
        ):
            if value:
                metadata[key] = json.dumps(value, separators=(",", ":"))
        metadata |= {LINKS: links} if links else {}
        return {name: x for name, x in flat.arrays.items() if name not in repeated}, metadata

    def fill(self, target: NDArray[np.uint8], lacking: dict[Block, int]) -> tuple[Block, ...]:
        """Writes those blocks of another snapshot that it has too, each at its offset."""
        return tuple(own_blocks.fill(target, lacking, self._flatten()[1].arrays.values()))

    @paused()
    def restore(self, buffer: Any) -> None:
        """Loads the snapshot in `buffer` into the state, in place, and keeps no reference to it."""
        tree, arrays, declared, record, _, is_older, self.links = _read(buffer)
        for name in sorted(declared.keys() | self._declared.keys()):
            saved, ours = declared.get(name, "absent"), self._declared.get(name, "absent")
            if saved != ours:
                raise UsageError(
                    f"state {name!r} is {ours} in this program, but was {saved} when the job "
                    "began; give every rank and every restart the same state, or start a new run"
                )
        self.sharded_axes = record.get("sharded_axes", {})
        self._sharded_names = record.get("sharded_names", {})
        self._lookups = None  # The snapshot's entries keep their order.
        behind: set[int] | None = None
        if is_older:
            replaced.require_no_doubt(record.get("layout", {}), self._layout.first())
            behind = older.left_behind(record, self._identities.first)
            places = twins.saved_places(tree, arrays)
            record["doubts"] = twins.in_doubt(record, places, self._flatten()[1])
            stored = Builder(arrays).arrays_in(tree)[0]
            record = older.as_current(twins.as_stated(record), list(places), stored)
        else:
            record = twins.as_stated(record)
        # These keep the arrays and objects that began in the state from being freed meanwhile.
        kept = (
            self.memory.live_homes(),
            self.memory.live_tensors(),
            [part.get() for part in parts(self.values)],
        )
        self._load(tree, arrays, record, behind)
        objects = settle_sets(self.values)
        self.modes.follow(list(parts(self.values)))
        self.modes.restore(record.get("modes", {}), rebuilt="layout" in record)
        our_tree, flat = self._flatten()
        keys = zip(self.values, our_tree[1], tree[1], strict=True)
        wrong = [str(key) for key, our_node, node in keys if our_node != node]
        wrong = wrong or _differing(arrays, flat.arrays)
        if wrong:
            raise UsageError(
                f"state {wrong[0]!r} differs from the saved one after a restore; check that its "
                "dtypes are unchanged and that load_state_dict restores all that state_dict returns"
            )
        flags = _gradient_flags(flat)
        for name, flag in record.get("requires_grad", {}).items():
            if flags.get(name, flag) != flag:
                flat.sources[name].requires_grad_(flag)
        self._identities.restored(record, flat)
        self._objects.restored(record.get("objects", {}))
        self._layout.restored(found := list(parts(self.values)))
        self.memory.restored(record.get("memory", {}), flat, found)
        self._doubts = twins.Doubts(record["doubts"], flat)
        self._members = objects + self.modes.layers
        del kept

    def _tidy(self, step: int) -> None:
        if self._lookups is not None:
            self._lookups.settle()
        elif step >= self._past.tidy_from:
            self._lookups = Lookups(list(parts(self.values)))

    def _load(self, tree: Node, arrays: Arrays, record: Record, behind: set[int] | None) -> None:
        """`behind` is given for a snapshot of an older version. See `older.left_behind`."""
        claims = self._identities.claims(record)
        departed = Departed(self._flatten()[1], claims, record["containers"])
        # Objects are moved in a copy of the containers, since the program may keep one as it is.
        self.values.update(_scratch_copy(self.values))
        self._objects.arrange(record.get("objects", {}))
        memory, (saved, tensors) = record.get("memory", {}), Builder(arrays).arrays_in(tree)
        self.memory.reshape(memory, saved)
        groups = self._layout.rebuild(record.get("layout", {}), list(parts(self.values)))
        objects = {id(part.get()): part.get() for part in parts(self.values)}.values()
        optimizers = list(filter(is_optimizer, objects))
        flat = self._flatten()[1]
        kinds: Kinds = {name: name in tensors for name in saved}
        if cuda.is_present():  # Otherwise what lay on a device comes back on the CPU.
            kinds |= dict.fromkeys(record.get("device", ()), "cuda")
        spared = set() if behind is None else older.not_reusable(memory, flat, saved, behind)
        targets = self.memory.fill(memory, saved, views_of(flat.sources), kinds, spared)
        self.memory.repoint(memory, targets)
        firsts = [*self.memory.live_tensors().values(), *flat.sources.values()]
        departed.spare_arrays(flat := self._flatten()[1], targets)
        restorer = Restorer(
            arrays,
            targets,
            flat.sources,
            firsts=firsts,
            first_places=record.get("containers", {}),
            claims=claims,
            settings=self._settings,
            reserved=set(map(id, self._identities.first.values())),
            attributes=self._attributes.wanted(record.get("attributes", {})),
            forms=self.forms.at(record.get("forms", {})),
            bits=record.get("bits", {}),
            first_bits=self._identities.first_bits,
        )
        del flat  # A bytearray cannot be refilled while it has a view.
        listed = record.get("params_at", {})
        places = {x.get(): listed[x.name] for x in parts(self.values) if x.name in listed}
        with ExitStack() as stack:
            for each in optimizers:
                stack.enter_context(optimizer_kept(each, groups.get(each), places.get(each)))
            for module in filter(is_module, objects):
                stack.enter_context(modules.own_keys_accepted(module))
            restorer.build(tree, self.values)
        restorer.rebind(self._flatten()[1], self.memory.placed(memory), saved)
        self._identities.rejoin(record, self._flatten()[1], restorer.made)
        if "strides" in memory:
            restride(self._flatten()[1], memory["strides"])
        for optimizer in (
            () if behind is None or memory.keys() & {"orders", "strides"} else optimizers
        ):
            lay_out_like_parameters(optimizer)
        for module in filter(is_module, objects):
            module.apply(modules.apply_masks)
        departed.finish(self._flatten()[1])

    def _record(self, flat: Flattener) -> Record:
        flags = _gradient_flags(flat).items()
        return self._described(flat) | {
            **self._identities.describe(flat),
            "doubts": self._doubts.places,
            "requires_grad": {name: x for name, x in flags if x != self._flags.get(name, False)},
            "memory": self.memory.describe(flat, list(parts(self.values))),
            "device": [name for name in flat.sources if on_device(flat.arrays[name])],
        }

    def _described(self, flat: Flattener) -> Record:
        """The part of the record for which `UsageError` is raised if it cannot be restored."""
        for name, (text, _) in flat.settings.items():
            if text not in self._settings:
                raise modules.unrestorable(name, f"became a tensor with the setting {text}")
        found: list[Content] = list(parts(self.values))
        self.modes.follow(found)
        return {
            "objects": self._objects.describe(),
            "layout": self._layout.describe(found, flat.code),
            "modes": self.modes.saved(),
            "params_at": self._layout.places_of_params(found),
            "attributes": self._attributes.describe(flat),
            "forms": self.forms.describe(flat),
        }

    def _check_surroundings(self, flat: Flattener) -> None:
        if self._guard is not None:
            self._guard.check()
        if self._files is not None:
            self._files.check(flat.arrays)
        self._is_checked = True

    def _flatten(self) -> tuple[Node, Flattener]:
        flattener = Flattener()
        try:
            return flattener.flatten(self.values, ""), flattener
        except RecursionError:
            raise UsageError("the state contains itself, so it cannot be saved") from None


def decode(buffer: Any, keys: Sequence[Any] | None = None) -> dict[Any, Any]:
    """A snapshot as plain values, with each object's `state_dict()` in the object's place.

    Tensors come back as tensors if torch has been imported, and as arrays otherwise.
    """
    tree, arrays, _, _, versions, *_ = _read(buffer)
    arrays = arrays if keys is None else arrays_under(buffer, keys)  # No others have been read.
    values: dict[Any, Any] = VersionedBuilder(arrays, versions).build(_only(tree, keys))
    return values


def arrays_under(buffer: Any, keys: Sequence[Any] | None) -> Arrays:
    """Views of the arrays that `decode` needs for these keys. It looks only at the header."""
    found, names = _read(buffer), []
    todo = [_only(found.tree, keys)]
    while todo:
        match todo.pop():
            case ["array" | "tensor", str(name), str(), list()] | [
                "bytes" | "bytearray" | "jax",
                str(name),
                *_,
            ] if name in found.arrays:
                names.append(name)
            case ["sparse", list(stored), list(), _]:
                names += (each[0] for each in stored)
            case list(items):
                todo += reversed(items)
    return {name: found.arrays[name] for name in names}


def _only(tree: Node, keys: Sequence[Any] | None) -> Node:
    if keys is None:
        return tree
    known = [Builder({}).build(key) for key, _ in tree[1]]
    if absent := [key for key in keys if key not in known]:
        raise UsageError(f"the state has no key {absent[0]!r}. Its keys are {known}")
    return [tree[0], [x for key, x in zip(known, tree[1], strict=True) if key in keys], *tree[2:]]


def unversioned(buffer: Any) -> list[str]:
    """The keys with a `state_dict()` whose layers' versions an older release did not save."""
    found = _read(buffer)
    keys = found.tree[1] if found.is_older and not found.versions else ()
    return [str(key) for key, node in keys if '["OrderedDict", [[' in json.dumps(node)]


def sharded_axes(buffer: Any) -> dict[str, list[int]]:
    """See `State.sharded_axes`. It looks only at the header."""
    return dict(_read(buffer).record.get("sharded_axes", {}))


def sharded_names(buffer: Any) -> ShardedNames:
    """It looks only at the header. Releases up to 0.6.0 did not save them."""
    return dict(_read(buffer).record.get("sharded_names", {}))


def has_changed_modes(buffer: Any) -> bool:
    """Whether the loop had left a layer in another train or eval mode than it began in."""
    return any("training" in own for own in _read(buffer).record.get("modes", {}).values())


def _take_modes(record: Record) -> Record:
    """Removes what a step function may set to suit its own records, and returns that."""
    layers = record["layout"].get("modules", {}).items()
    added = {
        name: {k: x.pop(k) for k in _ATTRIBUTES if k in x} for name, x in layers if "class" in x
    }
    objects = {key: record["objects"].pop(key) for key in OF_THE_RANK if key in record["objects"]}
    memory = {key: record["memory"].pop(key) for key in SHARING if key in record["memory"]}
    taken = {"modes": record.pop("modes"), "added": added, "objects": objects, "memory": memory}
    taken["params_at"] = record.pop("params_at")  # One rank's `load_state_dict` moves that key.
    return {key: each for key, each in taken.items() if each}


class _Contents(NamedTuple):
    tree: Node
    arrays: Arrays
    declared: dict[str, str]
    record: Record
    versions: dict[str, Node]
    is_older: bool
    links: str


def _read(buffer: Any) -> _Contents:
    arrays, metadata = safetensors_file.read(buffer)
    if (version := metadata.get("samestep.version")) not in _VERSIONS:
        raise DataError(
            f"the snapshot has format version {version}, and this samestep reads versions "
            f"up to {_VERSIONS[-1]}; use the samestep that wrote it"
        )
    record = json.loads(metadata.get("samestep.record", "{}"))
    modes = json.loads(metadata.get(MODES, "{}"))
    for name, attributes in modes.pop("added", {}).items():
        record["layout"]["modules"][name] |= attributes
    record |= modes | {x: record.get(x, {}) | modes.get(x, {}) for x in ("objects", "memory")}
    for name, stored in record.get("memory", {}).get("same", {}).items():
        arrays[name] = arrays[stored]
    tree, declared = (json.loads(metadata[f"samestep.{key}"]) for key in ("tree", "declared"))
    versions = json.loads(metadata.get("samestep.layers", "{}"))
    is_older = version != _VERSIONS[-1]
    return _Contents(tree, arrays, declared, record, versions, is_older, metadata.get(LINKS, ""))


def _differing(saved: Arrays, ours: Arrays) -> list[str]:
    scans = scan_all(list(saved.values())), scan_all([ours[name] for name in saved])
    return [name for name, left, right in zip(saved, *scans, strict=True) if left != right]


def _gradient_flags(flat: Flattener) -> dict[str, bool]:
    """Whether each tensor requires a gradient. A module's `state_dict` has only detached ones."""
    tensors = {name: each for name, each in flat.sources.items() if is_tensor(each)}
    return {name: each.requires_grad for name, each in tensors.items() if each.is_leaf}


def _scratch_copy(value: Any) -> Any:
    """New dicts and lists, with the same keys and leaves as the value's containers."""
    if type(value) not in CONTAINERS:
        return value
    items = {key: _scratch_copy(item) for key, item in items_of(value)}
    return items if isinstance(value, dict) else list(items.values())


def _outline(value: Any, name: str) -> dict[str, str]:
    """Describe the top-level keys, and the arrays that no `load_state_dict` would check."""
    if is_array(value):
        array = array_of(value, name)
        return {name: f"{array.dtype}{list(array.shape)}"}
    outline = {} if name else dict.fromkeys(map(str, value), "a value")
    if isinstance(value, dict | list | tuple):
        for key, item in items_of(value):
            outline |= _outline(item, child_name(name, key) or "''")
    return outline
