"""The user's state: copied out as one safetensors file, and restored in place.

After `restore(snapshot)`, the state gives that same snapshot again, byte for byte. If an
object's `load_state_dict` breaks this, the restore fails rather than train on other values.

A snapshot of version 1 holds values alone. One of version 2 also holds a record of modes, layouts,
identities, shared memory and the tensors that lay on a device. A state that needs no such record is
written as version 1.
"""

import json
import time
from collections.abc import Callable, Collection
from contextlib import ExitStack
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import DataError, UsageError
from samestep.device import cuda
from samestep.device.arrays import on_device
from samestep.state import safetensors_file
from samestep.state.aliasing import Aliasing, Arrays, Kinds, views_of
from samestep.state.attributes import Attributes
from samestep.state.bulk import scan_all
from samestep.state.contents import Content, parts
from samestep.state.identities import Identities
from samestep.state.mapped_files import MappedFiles
from samestep.state.objects import Objects
from samestep.state.old_sharing import still_shared
from samestep.state.outside.guard import Guard
from samestep.state.restore import Restorer, restride
from samestep.state.sets import settle_sets
from samestep.state.tensors import is_module, is_optimizer, is_tensor
from samestep.state.torch import modules
from samestep.state.torch.modes import Modes
from samestep.state.torch.optimizers import Lookups, lay_out_like_parameters, optimizer_kept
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

Record = dict[str, Any]

_VERSIONS = ("1", "2")
_TIME_PER_CHECK_TIME = 200  # Checks between passes take at most 0.5% of the time.


class State:
    def __init__(self, user_state: dict[Any, Any] | None) -> None:
        if user_state is not None and type(user_state) is not dict:
            raise UsageError(
                f"state must be a dict or None, not a {type(user_state).__name__}; "
                'write state={"model": model, "optimizer": optimizer}, for example'
            )
        self.values = {} if user_state is None else user_state
        self._lookups: Lookups | None = None
        self._tidy_from = 0
        self._flatten()  # Refuses at once what could not be saved later.
        settle_sets(self.values)
        self._identities, self._objects = Identities(self.values), Objects(self.values)
        found, flat = list(parts(self.values)), self._flatten()[1]
        # Training may add keys and grow arrays, so a snapshot's contents cannot show whether it
        # came from another program. How the state began can, so every snapshot carries that.
        self._declared = _outline(self.values, "")
        self._attributes = Attributes(flat)
        self.memory, self._flags = Aliasing(flat), _gradient_flags(flat)
        self._layout, self.modes = Structure(found, flat.code), Modes(found)
        self._guard: Guard | None = None
        self._files: MappedFiles | None = None
        self._check_s, self._pass_ended_at = 0.0, time.monotonic()
        self._is_checked = False  # Whether it has been checked since the loop's last pass.
        # A replay compares the first snapshot with that of whichever release began the job.
        self._saves_versions = False

    def admitted(self, step: int, tidy_from: int = 0) -> None:
        """Call once it is the state of `step`.

        From step `tidy_from` on, look-ups in an optimizer's state are neither saved nor digested.
        """
        self._tidy_from = tidy_from
        self._tidy(step)

    def follow(self, held: Collection[str]) -> None:
        """`held` names the arrays that any rank refers to. Call before a restore or a pass."""
        if not self.memory.announced.issuperset(held):
            self.memory.follow(held, self._flatten()[1].sources)

    def begin_loop(self) -> None:
        """Call once, when the program's own preparations are over."""
        self.modes.begin()
        self.memory.begin_loop(self._flatten()[1])
        self._files = MappedFiles(self._flatten()[1].arrays)
        self._guard, self._is_checked = Guard(self.values), False

    def end_pass(self, step: int = 1) -> None:
        """Call after each pass of the loop, before any snapshot of `step`, which follows it."""
        self.memory.end_pass()
        self.modes.note()
        settle_sets(self.values)
        self._tidy(step)
        self._is_checked, self._saves_versions = False, True
        before, self._pass_ended_at = self._pass_ended_at, time.monotonic()
        # A step waits for every rank that checks, so all ranks should check at the same steps. Each
        # takes the multiples of some power of two, and those coincide even if the powers differ.
        period_s = (step & -step) * (self._pass_ended_at - before)
        if period_s >= _TIME_PER_CHECK_TIME * self._check_s:
            self.check()

    def check(self) -> None:
        """Raises `UsageError` if training has changed anything that a restore would miss."""
        began = time.thread_time()
        self._checked_layout(self._flatten()[1])
        self._check_s = time.thread_time() - began

    def check_once(self) -> None:
        """Calls `check`, unless there has been a check or a snapshot since the loop's last pass."""
        if not self._is_checked:
            self.check()

    def snapshot(self, allocate: Callable[[int], NDArray[np.uint8]]) -> NDArray[np.uint8]:
        """Writes the state as a safetensors file, into the buffer from one call of `allocate`."""
        tree, flat = self._flatten()
        record: Record = {
            **self._checked_layout(flat),
            "requires_grad": {
                name: flag
                for name, flag in _gradient_flags(flat).items()
                if flag != self._flags.get(name, False)
            },
            "memory": self.memory.describe(views_of(flat.sources)),
            "device": [name for name in flat.sources if on_device(flat.arrays[name])],
        }
        record = {key: value for key, value in record.items() if value}
        metadata = {
            "samestep.version": _VERSIONS[bool(record)],
            "samestep.tree": json.dumps(tree, separators=(",", ":")),
            "samestep.declared": json.dumps(self._declared, separators=(",", ":"), sort_keys=True),
        }
        if record:
            metadata["samestep.record"] = json.dumps(record, separators=(",", ":"))
        if self._saves_versions and (versions := versions_in(flat)):
            metadata["samestep.layers"] = json.dumps(versions, separators=(",", ":"))
        repeated = record.get("memory", {}).get("same", {})
        arrays = {name: array for name, array in flat.arrays.items() if name not in repeated}
        return safetensors_file.write(arrays, metadata, allocate)

    def restore(self, buffer: Any) -> None:
        """Loads the snapshot in `buffer` into the state, in place, and keeps no reference to it."""
        tree, arrays, declared, record, versions = _read(buffer)
        for name in sorted(declared.keys() | self._declared.keys()):
            saved, ours = declared.get(name, "absent"), self._declared.get(name, "absent")
            if saved != ours:
                raise UsageError(
                    f"state {name!r} is {ours} in this program, but was {saved} when the job "
                    "began; give every rank and every restart the same state, or start a new run"
                )
        self._saves_versions = bool(versions)
        record = self._identities.as_seen_here(record)
        if twins := self._identities.undescribed(record):
            shared = still_shared(twins, tree, arrays, self._flatten()[1].mutable_owners)
            record["containers"] = shared | record.get("containers", {})
        # These keep the arrays and objects that began in the state from being freed meanwhile.
        kept = self.memory.live_homes(), [part.get() for part in parts(self.values)]
        self._load(tree, arrays, record)
        del kept
        settle_sets(self.values)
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
        self.memory.restored(record.get("memory", {}), views_of(flat.sources))

    def _tidy(self, step: int) -> None:
        if self._lookups is not None:
            self._lookups.settle()
        elif step >= self._tidy_from:
            self._lookups = Lookups(list(parts(self.values)))

    def _load(self, tree: Node, arrays: Arrays, record: Record) -> None:
        # Objects are moved in a copy of the containers, since the program may keep one as it is.
        spared = self._identities.spared_arrays(record)
        self.values.update(_scratch_copy(self.values))
        self._objects.arrange(record.get("objects", {}))
        groups = self._layout.rebuild(record.get("layout", {}), list(parts(self.values)))
        objects = {id(part.get()): part.get() for part in parts(self.values)}.values()
        optimizers = list(filter(is_optimizer, objects))
        memory, sources = record.get("memory", {}), self._flatten()[1].sources
        saved, tensors = Builder(arrays).arrays_in(tree)
        kinds: Kinds = {name: name in tensors for name in saved}
        if cuda.is_present():  # Otherwise what lay on a device comes back on the CPU.
            kinds |= dict.fromkeys(record.get("device", ()), "cuda")
        names = {name for name, source in sources.items() if id(source) in spared}
        targets = self.memory.fill(memory, saved, views_of(sources), kinds, names)
        restorer = Restorer(
            arrays,
            targets,
            sources,
            first_places=record.get("containers", {}),
            claims=self._identities.claims(record),
            reserved=self._identities.followed(),
            attributes=self._attributes.wanted(record.get("attributes", {})),
        )
        # A `load_state_dict` that copies in place must not reach memory that the state has left.
        restorer.rebind(self._flatten()[1], memory.get("left", {}).keys(), saved)
        with ExitStack() as stack:
            for optimizer in optimizers:
                stack.enter_context(optimizer_kept(optimizer, groups.get(optimizer)))
            restorer.build(tree, self.values)
        self._identities.rejoin(record, self._flatten()[1], restorer.made)
        restorer.rebind(self._flatten()[1], self.memory.placed(memory), saved)
        if "strides" in memory:
            restride(self._flatten()[1], memory["strides"])
        for optimizer in () if memory.keys() & {"orders", "strides"} else optimizers:
            lay_out_like_parameters(optimizer)
        for module in filter(is_module, objects):
            module.apply(modules.apply_masks)

    def _checked_layout(self, flat: Flattener) -> Record:
        found: list[Content] = list(parts(self.values))
        self.modes.follow(found)
        record = {"layout": self._layout.describe(found, flat.code), "modes": self.modes.saved()}
        record |= {"objects": self._objects.describe(), **self._identities.describe(flat)}
        record["attributes"] = self._attributes.describe(flat)
        if self._guard is not None:
            self._guard.check()
        if self._files is not None:
            self._files.check(flat.arrays)
        self._is_checked = True
        return record

    def _flatten(self) -> tuple[Node, Flattener]:
        flattener = Flattener()
        try:
            return flattener.flatten(self.values, ""), flattener
        except RecursionError:
            raise UsageError("the state contains itself, so it cannot be saved") from None


def decode(buffer: Any) -> dict[Any, Any]:
    """A snapshot as plain values, with each object's `state_dict()` in the object's place.

    Tensors come back as tensors if torch has been imported, and as arrays otherwise.
    """
    tree, arrays, *_, versions = _read(buffer)
    values: dict[Any, Any] = VersionedBuilder(arrays, versions).build(tree)
    return values


def has_changed_modes(buffer: Any) -> bool:
    """Whether the loop had left a layer in another train or eval mode than it began in."""
    return any("training" in own for own in _read(buffer)[3].get("modes", {}).values())


def _read(buffer: Any) -> tuple[Node, Arrays, dict[str, str], Record, dict[str, Node]]:
    arrays, metadata = safetensors_file.read(buffer)
    if (version := metadata.get("samestep.version")) not in _VERSIONS:
        raise DataError(
            f"the snapshot has format version {version}, and this samestep reads versions "
            f"{' and '.join(_VERSIONS)}; use the samestep that wrote it"
        )
    record = json.loads(metadata.get("samestep.record", "{}"))
    for name, stored in record.get("memory", {}).get("same", {}).items():
        arrays[name] = arrays[stored]
    tree, declared = (json.loads(metadata[f"samestep.{key}"]) for key in ("tree", "declared"))
    return tree, arrays, declared, record, json.loads(metadata.get("samestep.layers", "{}"))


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
