"""A checkpoint's arrays as a plain safetensors file: all that were asked for, or none."""

import json
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.core.errors import UsageError, trying_to
from samestep.postmortem.load import (
    add_sharded_entries,
    find_checkpoint,
    lacks_entries,
    load_sharded,
    read_snapshot,
)
from samestep.state import safetensors_file
from samestep.state.safetensors_file import DTYPE_NAMES, entries_of, head_of
from samestep.state.state import arrays_under
from samestep.state.torch.outline import OUTLINE, optimizers_in, outlined
from samestep.state.tree import Builder, unique_name
from samestep.system.atomic import write_durably

Arrays = dict[str, NDArray[Any]]


def export_state(run: Path, step: int | str | None, key: str | None, output: Path) -> int:
    """With `key`, names are those inside it, as in its `state_dict()`. Returns their count."""
    arrays, metadata = (_everything(run, step), {}) if key is None else _of_key(run, step, key)
    if not arrays:
        raise UsageError("that holds no arrays. `samestep.load_state` gives plain values too")
    entries = entries_of(arrays, {"format": "pt"} | metadata)  # transformers needs the format.
    parts = (arrays[name].ravel().view(np.uint8).data for name in list(entries)[1:])
    with trying_to(f"write {output}"):
        write_durably(output.absolute(), head_of(entries), *parts)
    return len(arrays)


def _everything(run: Path, step: int | str | None) -> Arrays:
    number, is_sharded = _settled(run, step)  # A running job's newest may change between reads.
    arrays, _ = _read(run, number, None)
    for tensor, state in (load_sharded(run, number) if is_sharded else {}).items():
        for key, held in state.items():
            parts = {f".{n}": x for n, x in enumerate(held)} if type(held) is list else {"": held}
            for suffix, array in parts.items():
                arrays[unique_name(f"sharded.{tensor}.{key}{suffix}", arrays)] = array
    return arrays


def _of_key(run: Path, step: int | str | None, key: str) -> tuple[Arrays, dict[str, str]]:
    """The arrays, and the metadata that an optimizer needs besides."""
    store, file = find_checkpoint(run, step)
    found, values = _read(run, file[0], key)
    if optimizers := [each for _, each in optimizers_in(values)]:
        reader = store.open(*file)
        is_short = reader.listing.pieces and any(map(lacks_entries, optimizers))
        if is_short and not add_sharded_entries(values, reader):
            raise UsageError(
                f"the job has sharded state, and this checkpoint does not say which is that of "
                f"{key!r}. If 0.6.0 or an earlier release wrote it, fork the job for one step. Or "
                "leave out --key, and the file has it under names that begin with `sharded.`"
            )
        with suppress(TypeError):  # JSON cannot hold some value, such as a set.
            outline, arrays = outlined(values[key])
            if {name.removeprefix(f"{key}.") for name in found} <= arrays.keys():
                return arrays, {OUTLINE: outline}
        if is_short:
            raise UsageError(f"{key!r} has values that fit no such file. Use `samestep.load_state`")
    arrays = {name.removeprefix(f"{key}."): each for name, each in found.items()}
    assert len(arrays) == len(found)
    return arrays, {}


def _settled(run: Path, step: int | str | None) -> tuple[int, bool]:
    """The checkpoint's step, and whether it has sharded state."""
    store, file = find_checkpoint(run, step)
    return file[0], bool(store.open(*file).listing.pieces)


def _read(run: Path, step: int | str | None, key: str | None) -> tuple[Arrays, dict[Any, Any]]:
    """The arrays by their whole names, and the state's values, which only view them."""
    keys = None if key is None else [key]
    stored = arrays_under(snapshot := read_snapshot(run, step, keys), keys)
    viewer, others = _Viewer(stored), arrays_under(snapshot, None).keys() - stored.keys()
    _, items, *_ = json.loads(safetensors_file.read(snapshot)[1]["samestep.tree"])
    values = viewer.build(["dict", [item for item in items if key in (None, item[0])]])
    arrays: Arrays = {}
    for name, array in (stored | viewer.typed).items():
        if (dtype := array.dtype) not in DTYPE_NAMES:
            dtype = dtype.newbyteorder("=")
        if dtype not in DTYPE_NAMES:
            raise UsageError(
                f"{name!r} is an array of {dtype}, and safetensors has no such type. Export other "
                "parts with --key, and read this one with `samestep.load_state`"
            )
        plain = name.rpartition("#")[0]  # A checkpoint numbers a name that two keys spell.
        own = plain if plain and plain in others else name
        arrays[unique_name(own, arrays)] = array.astype(dtype, copy=False)
    return arrays, values


class _Viewer(Builder):
    """Copies no array, and notes each in its own type and shape. Some are stored as bytes."""

    def __init__(self, arrays: Arrays) -> None:
        super().__init__(arrays)
        self.typed: Arrays = {}

    def build(self, node: Any, current: Any = None, name: str = "") -> Any:
        match node:
            case ["generator", _, inner]:  # To make one would need its library, or its device.
                node = inner
        return super().build(node, current, name)

    def view(self, stored: str, dtype: str, shape: list[int]) -> NDArray[Any]:
        return self.typed.setdefault(stored, super().view(stored, dtype, shape))

    def build_array(self, stored: str, source: NDArray[Any], tensor: bool) -> Any:
        return source

    def build_jax_array(self, elements: NDArray[Any], detail: str | bool, current: Any) -> Any:
        return elements
