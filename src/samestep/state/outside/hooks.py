"""The hooks that torch keeps on modules, tensors and optimizers. No snapshot holds them."""

import sys
from functools import partial
from types import FunctionType, MethodType
from typing import Any

from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.tensors import imported_torch

HAVE_GLOBAL_HOOKS = "torch.nn.modules.module", "torch.optim.optimizer"
# These add their hooks whenever they miss them. Those of transformers collect the layers' outputs.
_ADD_ON_DEMAND = "samestep.", "transformers.utils."
# Torch's hooks of these classes compute an attribute afresh before each forward pass.
_DERIVING = {"SpectralNorm", "WeightNorm"}


def hooks_on(value: Any) -> tuple[int, ...]:
    """The number that torch gave to each when it was registered."""
    if is_a(value, imported_torch().Tensor):
        tables = [value._backward_hooks, value._post_accumulate_grad_hooks]
    else:
        tables = [x for key, x in attributes_of(value).items() if _is_table(key)]
    hooks = (pair for table in tables if is_a(table, dict) for pair in dict.items(table))
    return tuple(key for key, hook in hooks if type(key) is int and not _comes_back(hook))


def global_hooks() -> tuple[int, ...]:
    modules = (sys.modules[name] for name in HAVE_GLOBAL_HOOKS if name in sys.modules)
    return tuple(key for module in modules for key in hooks_on(module))


def derived_by_hooks(module: Any) -> set[str]:
    hooks = attributes_of(module)["_forward_pre_hooks"].values()
    return {x.name for x in hooks if _home(x).startswith("torch.") and _kind(x) in _DERIVING}


def _is_table(attribute: str) -> bool:
    """A snapshot holds whatever the hooks of `state_dict` make of it, and a restore is checked."""
    return attribute.endswith("_hooks") and "state_dict" not in attribute


def _comes_back(hook: Any) -> bool:
    """Whether a restarted worker gets it anyway: on demand, or with the layer's pruning."""
    prune = sys.modules.get("torch.nn.utils.prune")
    return _home(hook).startswith(_ADD_ON_DEMAND) or bool(
        prune and is_a(hook, prune.BasePruningMethod)
    )


def _home(hook: Any) -> str:
    while type(hook) in (partial, MethodType):
        hook = hook.func if type(hook) is partial else hook.__func__
    return str((hook if type(hook) is FunctionType else type(hook)).__module__)


def _kind(hook: Any) -> str:
    return type(hook).__name__
