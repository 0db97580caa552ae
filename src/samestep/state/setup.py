"""How a program has set its state up, so that a resume can name all that its restore overrides.

The ledger keeps this for every launch, so it is small: settings in full, and digests of the rest.
"""

import json
from collections.abc import Iterator
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from samestep.core.setup import Aspect
from samestep.state.bulk import scan_all
from samestep.state.contents import parts
from samestep.state.tensors import is_module, is_tensor
from samestep.state.torch.modes import Settings
from samestep.state.tree import Flattener, child_name, is_array, is_stateful

_MAX_PLAIN_VALUES = 2000
_MOST_SETTINGS = 8  # A longer list of numbers is data.
_LONGEST_PLAIN = 80  # In characters.
_MOST_NAMES = 100  # For one aspect. Beyond that, names with the same beginning share a digest.


class _Listing(NamedTuple):
    """Lets a value that came from a `state_dict` be flattened as such, with its functions."""

    value: Any
    load_state_dict: None = None

    def state_dict(self) -> Any:
        return self.value.state_dict() if is_module(self.value) else self.value


def setup_digests(values: dict[Any, Any], layers: Settings) -> dict[str, dict[str, int]]:
    """By `Aspect` and name. Together they cover all that a snapshot holds."""
    (flat := Flattener()).flatten(values, "")
    listed, trees = plain_values(values), {}
    for name, value in _leaves(values, ""):
        trees[name] = "" if name in listed else json.dumps(Flattener().flatten(_Listing(value), ""))
    flags = {}
    for part in parts(values):
        if is_tensor(each := part.get()):
            flags[part.name] = each.requires_grad
        for key, parameter in each.named_parameters() if is_module(each) else ():
            flags[child_name(part.name, key)] = parameter.requires_grad
    scans = scan_all(list(flat.arrays.values()))
    return {
        Aspect.VALUES: _folded(dict(zip(flat.arrays, scans, strict=True))),
        Aspect.GRADIENTS: _folded(flags),
        Aspect.LAYERS: _folded(layers),
        Aspect.CONTENTS: _folded(trees),
    }


def _folded(found: dict[str, Any]) -> dict[str, int]:
    groups: dict[str, list[Any]] = {}
    for depth in range(1 + max((name.count(".") for name in found), default=0), -1, -1):
        groups = {}
        for name, value in found.items():
            groups.setdefault(".".join(name.split(".")[:depth]), []).append((name, value))
        if len(groups) <= _MOST_NAMES:
            break
    return {name: xxh3_64_intdigest(ascii(group).encode()) for name, group in groups.items()}


def plain_values(values: dict[Any, Any]) -> dict[str, str]:
    """The numbers and words in the state, such as learning rates, by name."""
    found = ((name, value) for name, value in _leaves(values, "") if _is_setting(value))
    kept = islice(found, _MAX_PLAIN_VALUES)
    return {name: ascii(str(value))[1:-1][:_LONGEST_PLAIN] for name, value in kept}


def _leaves(value: Any, name: str) -> Iterator[tuple[str, Any]]:
    if is_stateful(value) and not is_module(value):
        value = value.state_dict()
    if isinstance(value, dict):
        for key, item in value.items():
            if type(key) is str and key == "params":  # An optimizer's numbers are no setting.
                yield child_name(name, key), _Listing(item)
            else:
                yield from _leaves(item, child_name(name, key))
    elif isinstance(value, list | tuple) and any(isinstance(item, dict) for item in value[:1]):
        for index, item in enumerate(value):
            yield from _leaves(item, child_name(name, index))
    else:
        yield name, value.item() if is_array(value) and _is_number(value) else value


def _is_number(array: Any) -> bool:
    return not array.ndim and _is_setting(array.item())


def _is_setting(value: Any) -> bool:
    if isinstance(value, list | tuple):
        return 0 < len(value) <= _MOST_SETTINGS and all(map(_is_setting, value))
    is_small = isinstance(value, int) and abs(value) < 2**64
    return is_small or isinstance(value, float | str | np.number)
