"""An optimizer's saved state, which is read one parameter at a time.

samestep opens no pickle. So for torch's own formats the program gives what it has opened.
"""

import copy
import os
import warnings
from collections import defaultdict
from functools import cache, partial
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from samestep.core.errors import DataError, UsageError, trying_to
from samestep.state import safetensors_file
from samestep.state.subclasses import is_wrapper, unwrap
from samestep.state.torch.outline import OUTLINE, optimizers_in, rebuilt
from samestep.state.tree import child_name
from samestep.torch.sharded.first_state import Reader
from samestep.torch.shared.rules import State

_GROUPS = "param_groups"
_SOURCES = (
    "Give load_optimizer a file of `samestep export RUN --key optimizer`, a "
    "torch.distributed.checkpoint.FileSystemReader(folder), or torch.load(file, mmap=True)"
)


class Saved(NamedTuple):
    """It knows a parameter by its name, or by its place in the groups, as a text."""

    groups: list[dict[str, Any]]
    readers: dict[str, Reader]
    common: State  # What its `state` has for no parameter, such as a count of steps.


def open_saved(source: Any, key: str | None) -> Saved:
    if hasattr(source, "read_metadata"):
        return _in_folder(_Folder(source), key)
    values = _exported(source) if isinstance(source, str | os.PathLike) else source
    found = dict(optimizers_in(values))
    saved = found[_chosen(list(found), key)]
    listed = {each for group in saved[_GROUPS] for each in group["params"]}
    common = {key: value for key, value in saved["state"].items() if key not in listed}
    readers = {str(x): partial(_filled, y) for x, y in saved["state"].items() if x in listed and y}
    return Saved(saved[_GROUPS], dict(readers), common)


def _chosen(found: list[str], key: str | None) -> str:
    if key in found or (key is None and len(found) == 1):
        return found[0] if key is None else key
    if not found:
        raise UsageError(f"that holds no optimizer's state, with its {_GROUPS}. {_SOURCES}")
    raise UsageError(f"say which optimizer to load, with `key` as one of {found}")


def _exported(path: str | os.PathLike[str]) -> Any:
    """A mapped file takes memory only for as long as the system can spare that."""
    with trying_to(f"read {path}"):
        try:
            arrays, metadata = safetensors_file.read(np.asarray(np.memmap(path, mode="c")))
            return rebuilt(metadata[OUTLINE], arrays)
        except (IsADirectoryError, DataError, KeyError, ValueError) as error:
            raise UsageError(f"{path} is no exported optimizer. {_SOURCES}") from error


def _filled(entry: State, like: State) -> State:
    """An exported file has only the inner tensors of a subclass."""
    found = dict(entry)
    for key, value in entry.items():
        if isinstance(value, dict) and is_wrapper(like.get(key)):
            inner = unwrap(like[key])[0]
            if all(name in value and value[name].shape == x.shape for name, x in inner.items()):
                for name, each in inner.items():
                    each.copy_(value[name])
                found[key] = like[key]
    return found


def _in_folder(folder: "_Folder", key: str | None) -> Saved:
    """Its names are `KEY.state.PARAMETER.NAME`, and `KEY.param_groups.GROUP.NAME`.

    In the form that torchtitan saves, each parameter has a group, which is named after it.
    """
    splits = (f".{name}".partition(f".{_GROUPS}.") for name in folder.stored)
    key = _chosen(sorted({before[1:] for before, found, _ in splits if found}), key)

    def under(part: str) -> dict[str, dict[str, str]]:
        prefix, names = f"{child_name(key, part)}.", defaultdict[str, dict[str, str]](dict)
        for name in (each for each in folder.stored if each.startswith(prefix)):
            owner, _, own = name.removeprefix(prefix).rpartition(".")
            names[owner][own] = name
        return names

    groups = sorted(under(_GROUPS).items(), key=lambda each: (len(each[0]), each[0]))
    common = (entries := under("state")).pop("", {})
    return Saved(
        [{"params": [owner]} | folder.read(names, {}) for owner, names in groups],
        {owner: partial(folder.read, names) for owner, names in entries.items()},
        folder.read(common, {}) if common else {},
    )


class _Folder:
    def __init__(self, reader: Any) -> None:
        import torch.distributed.checkpoint as dcp  # It takes a second.

        self._dcp: Any = dcp
        self._reader = copy.copy(reader)
        self._reader.read_metadata = cache(self._reader.read_metadata)  # Each `load` would read it.
        with trying_to("read the optimizer's checkpoint"):
            self.stored = self._reader.read_metadata().state_dict_metadata

    def read(self, names: dict[str, str], like: State) -> State:
        """Joins the shards of these tensors, however many ranks have written them."""
        values = {name: self._room(name, like.get(key)) for key, name in names.items()}
        try:
            with warnings.catch_warnings(action="ignore"):  # That there is no process group.
                self._dcp.load(values, storage_reader=self._reader)
        except self._dcp.CheckpointException as error:  # It is no `Exception`.
            cause = next(iter(error.failures.values()))[0]
            raise DataError(f"cannot read {list(values)} of the checkpoint: {cause}") from error
        return {key: values[name] for key, name in names.items()}

    def _room(self, name: str, like: Tensor | None) -> Tensor | None:
        stored = self.stored[name]
        if not hasattr(stored, "size"):
            return None
        if like is not None and is_wrapper(like) and like.shape == stored.size:
            return like  # Its 8-bit codes then stay as they are.
        return torch.empty(stored.size, dtype=stored.properties.dtype, device="cpu")
