"""Puts back the settings of the state's layers, after code that training must not depend on."""

from typing import Any

from samestep.state.contents import parts
from samestep.state.tensors import imported_torch, is_module
from samestep.state.torch.modules import setting_names


class KeptSettings:
    """Torch's grad mode, each layer's mode, and the settings that its class lists, such as `p`."""

    def __init__(self, values: dict[Any, Any]) -> None:
        self._had_grad = (torch := imported_torch()) is None or torch.is_grad_enabled()
        roots = filter(is_module, (part.get() for part in parts(values)))
        self._kept = [
            (layer, key, getattr(layer, key))
            for root in roots
            for layer in root.modules()
            for key in ("training", *setting_names(type(layer)))
            if key == "training" or key in vars(layer)
        ]

    def put_back(self) -> None:
        if torch := imported_torch():
            torch.set_grad_enabled(self._had_grad)
        for layer, key, value in self._kept:
            if getattr(layer, key, None) is not value:
                setattr(layer, key, value)
