"""Tensor subclasses that have no memory of their own, such as torchao's 8-bit moments.

Torch's `__tensor_flatten__` gives such a wrapper's inner tensors, and a context with its settings.
"""

import re
from typing import Any

from samestep.state.tensors import imported_torch, is_tensor

_ADDRESS = re.compile(r" at 0x[0-9a-f]+")


def is_wrapper(value: Any) -> bool:
    return hasattr(type(value), "__tensor_flatten__") and is_tensor(value) and not value.data_ptr()


def unwrap(wrapper: Any) -> tuple[dict[str, Any], Any]:
    names, context = wrapper.__tensor_flatten__()
    return {name: getattr(wrapper, name) for name in names}, context


def wrapper_class(name: str) -> Any:
    """None if the program has not imported it. A snapshot never causes an import."""
    classes = [torch.Tensor] if (torch := imported_torch()) else []
    for kind in classes:
        if f"{kind.__module__}.{kind.__qualname__}" == name:
            return kind
        classes += kind.__subclasses__()
    return None


def text_of(value: Any) -> str:
    """Its `repr`, as it is in every process."""
    return _ADDRESS.sub("", repr(value))
