"""The user's state: copied out as one safetensors file, restored in place, and digested.

After `restore(snapshot)`, the state gives that same snapshot again, byte for byte. If an
object's `load_state_dict` breaks this, the restore fails rather than train on other values.
"""

import json
import sys
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core import snapshot
from samestep.core.errors import DataError, UsageError
from samestep.worker import state_digest
from samestep.worker.state_tree import (
    Builder,
    Flattener,
    Node,
    array_of,
    child_name,
    is_array,
    is_module,
    is_stateful,
)
from samestep.worker.tensors import is_tensor

FORMAT_VERSION = "1"


class State:
    def __init__(self, user_state: dict[Any, Any] | None) -> None:
        if user_state is not None and type(user_state) is not dict:
            raise UsageError(
                f"state must be a dict or None, not a {type(user_state).__name__}; "
                'write state={"model": model, "optimizer": optimizer}, for example'
            )
        self.values = {} if user_state is None else user_state
        self._flatten()  # Refuses at once what could not be saved later.
        # Training may add keys and grow arrays. What tells of another program is a
        # difference in how the state began, so every snapshot carries that.
        self._declared = _outline(self.values, "")

    def snapshot(self, allocate: Callable[[int], NDArray[np.uint8]]) -> NDArray[np.uint8]:
        """Fill the buffer from one call of `allocate(nbytes)` with a safetensors file."""
        tree, arrays = self._flatten()
        metadata = {
            "samestep.version": FORMAT_VERSION,
            "samestep.tree": json.dumps(tree, separators=(",", ":")),
            "samestep.declared": json.dumps(self._declared, separators=(",", ":"), sort_keys=True),
        }
        return snapshot.write(arrays, metadata, allocate)

    def restore(self, buffer: Any) -> None:
        """Become the snapshot in `buffer`, in place, and keep no reference to it."""
        tree, arrays, declared = _read(buffer)
        for name in sorted(declared.keys() | self._declared.keys()):
            saved, ours = declared.get(name, "absent"), self._declared.get(name, "absent")
            if saved != ours:
                raise UsageError(
                    f"state {name!r} is {ours} in this program, but was {saved} when the job "
                    "began; give every rank and every restart the same state, or start a new run"
                )
        _Restorer(arrays).build(tree, self.values)
        self._check_restored(tree, arrays)

    def _flatten(self) -> tuple[Node, dict[str, NDArray[Any]]]:
        flattener = Flattener()
        try:
            return flattener.flatten(self.values, ""), flattener.arrays
        except RecursionError:
            raise UsageError("the state contains itself, so it cannot be saved") from None

    def _check_restored(self, tree: Node, arrays: dict[str, NDArray[Any]]) -> None:
        our_tree, ours = self._flatten()
        keys = zip(self.values, our_tree[1], tree[1], strict=True)
        wrong = [str(key) for key, our_node, node in keys if our_node != node]
        wrong = wrong or [name for name in arrays if not _same_bits(ours[name], arrays[name])]
        if wrong:
            raise UsageError(
                f"state {wrong[0]!r} differs from the saved one after a restore; check that its "
                "dtypes are unchanged and that load_state_dict restores all that state_dict returns"
            )


def decode(buffer: Any) -> dict[Any, Any]:
    """A snapshot as plain values, with each object's `state_dict()` in the object's place.

    Tensors come back as tensors if torch has been imported, and as arrays otherwise.
    """
    tree, arrays, _ = _read(buffer)
    values: dict[Any, Any] = Builder(arrays).build(tree)
    return values


class _Restorer(Builder):
    """Builds into the arrays, containers and objects that the program already refers to."""

    def __init__(self, arrays: dict[str, NDArray[Any]], *, reuse_containers: bool = True) -> None:
        super().__init__(arrays)
        self._reuse_containers = reuse_containers
        self._used_containers: set[int] = set()
        self._used_addresses: set[tuple[int, int]] = set()

    def build_array(self, source: NDArray[Any], current: Any, *, tensor: bool) -> Any:
        if is_array(current) and is_tensor(current) == tensor:
            target = array_of(current, "")
            fits = target.shape == source.shape and target.dtype == source.dtype
            if fits and target.flags.writeable:
                # One array may have begun under two names, which have since parted or not.
                address = (target.ctypes.data, target.nbytes)
                if address not in self._used_addresses:
                    self._used_addresses.add(address)
                    np.copyto(target, source)
                    return current
                if _same_bits(target, source):
                    return current
        return super().build_array(source, current, tensor=tensor)

    def build_container(
        self, tag: str, items: list[Node], option: list[Any], current: Any, name: str
    ) -> Any:
        reuse = self._reuse_containers and id(current) not in self._used_containers
        self._used_containers.add(id(current))
        built = super().build_container(tag, items, option, current, name)
        if not reuse or type(built) is not type(current) or not hasattr(current, "clear"):
            return built
        current.clear()
        (current.update if isinstance(current, dict | set) else current.extend)(built)
        return current

    def build_object(self, node: Node, frozen: list[str], current: Any, name: str) -> Any:
        if not is_stateful(current):
            raise UsageError(
                f"state {name!r} was saved from an object with state_dict, and this rank has no "
                "such object to load it into; put the object in the state before calling join"
            )
        if is_module(current):
            for label, parameter in current.named_parameters():
                parameter.requires_grad = label not in frozen
            # Filling the module's own tensors saves a second copy of the model.
            template = current.state_dict()
            saved = _Restorer(self._arrays, reuse_containers=False).build(node, template, name)
            if hasattr(template, "_metadata"):  # The layers' versions, which loading consults.
                saved._metadata = template._metadata
        else:
            saved = Builder(self._arrays).build(node)
        try:
            current.load_state_dict(saved)
        except (RuntimeError, ValueError, KeyError) as error:
            raise UsageError(f"state {name!r} does not fit the saved one: {error}") from error
        torch = sys.modules.get("torch")
        if torch is not None and isinstance(current, torch.optim.Optimizer):
            _repair_optimizer(current, saved)
        return current


def _repair_optimizer(optimizer: Any, saved: dict[str, Any]) -> None:
    """Give the loaded tensors the dtype and the layout that training would have left them in.

    torch rounds each to its parameter's dtype, float32 state of a bfloat16 model included. A
    snapshot keeps no strides, and fused kernels assume those of the parameter.
    """
    groups = zip(optimizer.param_groups, saved.get("param_groups", ()), strict=False)
    for group, saved_group in groups:
        for parameter, number in zip(group["params"], saved_group["params"], strict=True):
            for key, value in saved["state"].get(number, {}).items():
                if is_tensor(value) and key in optimizer.state.get(parameter, ()):
                    if value.shape == parameter.shape and not parameter.is_contiguous():
                        like = sys.modules["torch"].empty_like(parameter, dtype=value.dtype)
                        value = like.copy_(value)
                    optimizer.state[parameter][key] = value


def _read(buffer: Any) -> tuple[Node, dict[str, NDArray[Any]], dict[str, str]]:
    arrays, metadata = snapshot.read(buffer)
    if (version := metadata.get("samestep.version")) != FORMAT_VERSION:
        raise DataError(
            f"the snapshot has format version {version}, and this samestep reads version "
            f"{FORMAT_VERSION}; use the samestep that wrote it"
        )
    return json.loads(metadata["samestep.tree"]), arrays, json.loads(metadata["samestep.declared"])


def _outline(value: Any, name: str) -> dict[str, str]:
    """Describe the top-level keys, and the arrays that no `load_state_dict` would check."""
    if is_array(value):
        array = array_of(value, name)
        return {name: f"{array.dtype}{list(array.shape)}"}
    outline = {} if name else dict.fromkeys(map(str, value), "a value")
    if isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            outline |= _outline(item, child_name(name, key) or "''")
    return outline


def _same_bits(left: NDArray[Any], right: NDArray[Any]) -> bool:
    return state_digest.array_digest(left) == state_digest.array_digest(right)
