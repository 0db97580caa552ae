"""An optimizer's `state_dict` in a safetensors file, so that a program can load it without pickle.

The file's metadata has it as JSON, in which each tensor is `{"tensor": NAME}`.
"""

import json
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samestep.state.subclasses import is_wrapper, unwrap
from samestep.state.tensors import as_array, tensor_view
from samestep.state.tree import child_name, is_array, items_of, unique_name

OUTLINE = "state_dict"  # Its key in the metadata.


def optimizers_in(value: Any, name: str = "") -> Iterator[tuple[str, Any]]:
    """Each `state_dict` of an optimizer in these plain values, by its name."""
    match value:
        case {"state": {}, "param_groups": [{"params": _}, *_]}:
            yield name, value
        case dict() | list() | tuple():
            for key, item in items_of(value):
                if isinstance(item, dict | list | tuple):
                    yield from optimizers_in(item, child_name(name, key))


def outlined(value: Any) -> tuple[str, dict[str, NDArray[Any]]]:
    arrays: dict[str, NDArray[Any]] = {}

    def plain(value: Any, name: str) -> Any:
        if is_array(value):
            arrays[name := unique_name(name, arrays)] = as_array(value)
            return {"tensor": name}
        value = unwrap(value)[0] if is_wrapper(value) else value
        if isinstance(value, dict | list | tuple):
            items = {str(key): plain(x, child_name(name, key)) for key, x in items_of(value)}
            return items if isinstance(value, dict) else list(items.values())
        return value.item() if isinstance(value, np.generic) else value

    return json.dumps(plain(value, "")), arrays


def rebuilt(outline: str, arrays: Mapping[str, NDArray[Any]]) -> Any:
    """Its tensors view the arrays. A subclass of Tensor comes back as a dict of its inner ones."""

    def build(node: dict[str, Any]) -> Any:
        if node.keys() == {"tensor"}:
            return tensor_view(arrays[node["tensor"]])
        return {int(key) if key.isdigit() else key: value for key, value in node.items()}

    return json.loads(outline, object_hook=build)
