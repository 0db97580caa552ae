"""One torch module's own layers, tensors and attributes as plain values, and back.

A new module is made without its constructor, from a class that the program has already imported.
"""

import importlib
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from enum import Enum
from functools import cache
from inspect import getclosurevars
from types import FunctionType
from typing import Any

from samestep.core.errors import UsageError
from samestep.state import settings
from samestep.state.tensors import imported_torch, is_module, is_tensor, is_trainable
from samestep.state.tree import FUNCTIONS, Builder, class_name
from samestep.system.seals import has_trust

Description = dict[str, Any]

_FIELDS = ("_parameters", "_buffers", "_modules")
# The settings that torch's layers leave out of `__constants__`, other than sizes and functions.
_UNLISTED = {
    "BCEWithLogitsLoss": ("reduction",),
    "CTCLoss": ("zero_infinity",),
    "CrossMapLRN2d": ("alpha", "beta", "k"),
    "KLDivLoss": ("log_target",),
    "MultiheadAttention": ("dropout", "add_zero_attn"),
    "SmoothL1Loss": ("beta",),
}


class Model:
    """What a module was at `join`."""

    def __init__(self, module: Any) -> None:
        self.kind = class_of(module)
        self.attributes = _attributes(module)
        self.hooks, self.hook_tables = _hooks(module), _hook_tables(module)
        self.has_full_backward_hooks = vars(module).get("_is_full_backward_hook")
        self._sizes = _sizes(module)

    def changed_sizes(self, module: Any, resized: set[tuple[int, int]]) -> dict[str, int]:
        """The integer attributes, such as `config.vocab_size`, that changed along with a tensor.

        `resized` has the old and new length of each axis that has changed.
        """
        return {k: n for k, n in _sizes(module).items() if (self._sizes.get(k), n) in resized}

    def set_sizes(self, module: Any, sizes: dict[str, int], resized: set[tuple[int, int]]) -> None:
        """Takes only what `changed_sizes` could give, since a holder may lie outside the state."""
        for path, size in sizes.items():
            old = self._sizes.get(path)
            if not ((type(size) is int and (old == size or (old, size) in resized)) or has_trust()):
                raise UsageError(
                    f"the checkpoint would set {path!r} of a {self.kind.__name__}, which is not "
                    "the size of a tensor that it has resized. If the job is yours, give --trust"
                )
            holder, _, key = path.rpartition(".")
            vars(getattr(module, holder) if holder else module)[key] = size


def counts(module: Any) -> dict[str, Any]:
    """Where torch's containers of parameters list their entries, as a snapshot holds that."""
    nn = imported_torch().nn
    keys = {"_size": nn.ParameterList, "_keys": nn.ParameterDict}
    listed = [key for key, kind in keys.items() if isinstance(module, kind)]
    return {key: settings.plain_node(vars(module)[key]) for key in listed}


def unrestorable(name: str, what: str) -> UsageError:
    return UsageError(
        f"state {name.lstrip('+')!r} {what} during training, and a restarted worker could not do "
        "the same; set it up before join, and let the loop decide when to use it"
    )


def class_of(module: Any) -> type:
    """The module's class, ignoring the subclass that torch makes for a parametrized module."""
    kind: type = nn_utils("parametrize").type_before_parametrizations(module)
    return kind


def describe(module: Any, labels: dict[int, str]) -> Description:
    """The module's own layers, parameters and buffers.

    `labels` has a name for each module and parameter, by id.
    """
    caches = module._non_persistent_buffers_set
    return {
        "children": [[k, labels[id(x)]] for k, x in module._modules.items() if x is not None],
        "parameters": [
            [key, labels[id(x)], *_form(x)]
            for key, x in module._parameters.items()
            if x is not None
        ],
        "buffers": [
            [k, *_form(x)] for k, x in module._buffers.items() if x is not None and k not in caches
        ],
        # These also have the keys whose value is None, such as an absent bias.
        "keys": {
            field: [k for k, _ in getattr(module, field).items() if k not in caches]
            for field in _FIELDS
        },
        "pruned": [hook._tensor_name for hook in _pruning_hooks(module).values()],
    }


def describe_new(label: str, module: Any, models: dict[str, Model]) -> Description:
    """Describes a module that was added during training, so that `make` can create it.

    An attribute that is not a plain value is "borrowed": a module that was there at `join` must
    have an equal one, which a restore then uses. Or it is "copied", like the hooks, from the
    module of the same class that it has replaced.
    """
    kind, plain, borrowed, members = class_of(module), [], [], []
    if _is_local(kind, imported_torch().nn.Module) and not any(
        model.kind is kind for model in models.values()
    ):
        raise unrestorable(label, f"became a {kind.__name__}, a class that was defined")
    first, copied = models.get(label.removeprefix("+")), []
    had = first.attributes | first.hook_tables if first and first.kind is kind else {}
    for key, table in _hook_tables(module).items() if (hooks := _hooks(module)) else ():
        if not _is_made_alike([*had.get(key, {}).values()], [*table.values()]):
            raise unrestorable(label, f"was added with the hook {hooks[0]}")
        copied.append(key)
    for key, value in _attributes(module).items():
        if (node := settings.plain_node(value)) is not None or value is None:
            plain.append([key, node])
            continue
        lenders = (name for name, x in models.items() if _equal(x.attributes.get(key), value))
        lender = next(lenders, None)
        if (
            key in had
            and (lender is None or type(value) in FUNCTIONS)
            and _is_made_alike(had[key], value)
        ):
            copied.append(key)
        elif lender is not None:
            borrowed.append([key, lender])
        elif _is_member(value):
            members.append([key, class_name(type(value)), value.name])
        else:
            raise unrestorable(label, f"was added with an attribute {key!r} that cannot be saved")
    caches = sorted(module._non_persistent_buffers_set)
    found = {"class": class_name(kind), "plain": plain, "borrowed": borrowed, "caches": caches}
    return found | {key: x for key, x in (("members", members), ("copied", copied)) if x}


def _is_made_alike(old: Any, new: Any) -> bool:
    """Whether a copy of `old` will do. That of a closure would still refer to the first layers."""
    olds, news = (each if type(each) is list else [each] for each in (old, new))
    for each in (x for x in news if type(x) is FunctionType and all(x is not y for y in olds)):
        if any(is_module(x) or is_trainable(x) for x in getclosurevars(each).nonlocals.values()):
            return False
    return settings.setting_of(old).whole == settings.setting_of(new).whole


def _hook_tables(module: Any) -> dict[str, Any]:
    pruning = _pruning_hooks(module)
    tables = {key: vars(module).get(key) for key in sorted(_module_fields()) if "_hooks" in key}
    found = {
        key: OrderedDict((number, x) for number, x in table.items() if number not in pruning)
        for key, table in tables.items()
        if table
    }
    return {key: table for key, table in found.items() if table}


def copy_settings(module: Any, keys: list[str], first: Model, memo: dict[int, Any]) -> None:
    """`memo` has what now lies at the place of each first layer and parameter, by that one's id."""
    for key in keys:
        if key in first.hook_tables:
            vars(module)[key].update(settings.copied(first.hook_tables[key], memo))
            module._is_full_backward_hook = first.has_full_backward_hooks
        else:
            own = module._buffers if key in module._non_persistent_buffers_set else vars(module)
            own[key] = settings.copied(first.attributes[key], memo)


def check_hooks(label: str, module: Any, model: Model, old: Description, new: Description) -> None:
    """Raises `UsageError` if a hook was added or removed together with a parameter.

    Such a hook computes with the parameter, as that of `weight_norm` does, and a restore cannot
    recreate it.
    """
    hooks = sorted(set(_hooks(module)) ^ set(model.hooks))
    if hooks and [x[0] for x in old["parameters"]] != [x[0] for x in new["parameters"]]:
        raise unrestorable(label, f"gained or lost the hook {hooks[0]}")


def resized(old: Description, new: Description) -> set[tuple[int, int]]:
    """The old and new length of each axis that has changed."""
    shapes = {each[0]: each[-2] for each in old["parameters"] + old["buffers"]}
    return {
        (before, after)
        for each in new["parameters"] + new["buffers"]
        for before, after in zip(shapes.get(each[0], ()), each[-2], strict=False)
        if before != after
    }


def make(layout: Description, models: dict[str, Model], label: str) -> Any:
    known = [model.kind for model in models.values() if class_name(model.kind) == layout["class"]]
    kind = known[0] if known else _imported(layout["class"], imported_torch().nn.Module, label)
    module: Any = object.__new__(kind)
    imported_torch().nn.Module.__init__(module)
    module._non_persistent_buffers_set.update(layout["caches"])
    values = {key: Builder({}).build(node) for key, node in layout["plain"]}
    values |= {key: models[lender].attributes[key] for key, lender in layout["borrowed"]}
    values |= {k: _imported(x, Enum, label)[name] for k, x, name in layout.get("members", ())}
    for key, value in values.items():
        (module._buffers if key in layout["caches"] else vars(module))[key] = value
    return module


def arrange(module: Any, layout: Description, found: dict[str, Any]) -> None:
    """Gives the module the layers and tensors that `layout` describes, with arbitrary values.

    `found` has the modules and parameters by label, and new parameters are added to it.
    """
    torch, parametrize = imported_torch(), nn_utils("parametrize")
    for number, hook in _pruning_hooks(module).items():
        del module._forward_pre_hooks[number]
        vars(module).pop(hook._tensor_name, None)
    module.__class__ = class_of(module)
    parameters = {}
    for key, label, *form in layout["parameters"]:
        if label not in found:
            found[label] = torch.nn.Parameter(_tensor(None, *form), requires_grad=False)
        if _form(found[label]) != form:
            found[label].grad, found[label].data = None, _tensor(None, *form)
        parameters[key] = found[label]
    buffers = {key: _tensor(module._buffers.get(key), *form) for key, *form in layout["buffers"]}
    caches = {k: x for k, x in module._buffers.items() if k in module._non_persistent_buffers_set}
    children = {key: found[label] for key, label in layout["children"]}
    for field, values in zip(_FIELDS, (parameters, buffers | caches, children), strict=True):
        getattr(module, field).clear()
        getattr(module, field).update(dict.fromkeys(layout["keys"][field]) | values)
    if _is_parametrized(module):
        parametrize._inject_new_class(module)
    vars(module).update({k: Builder({}).build(x) for k, x in layout.get("settings", {}).items()})


def finish(module: Any, layout: Description) -> None:
    """Adds the code that computes pruned and parametrized tensors. Arrange all modules first."""
    if _is_parametrized(module):
        for key in module.parametrizations:
            nn_utils("parametrize")._inject_property(module, key)
    for key in layout["pruned"]:
        # Any pruning method would do, since each only multiplies by the mask.
        hook = nn_utils("prune").Identity()
        hook._tensor_name = key
        module.register_forward_pre_hook(hook)


@contextmanager
def writable(root: Any) -> Iterator[None]:
    """Inside this block, `load_state_dict` copies into each of the module's tensors."""
    torch = imported_torch()
    is_inference = any(each.is_inference() for each in (*root.parameters(), *root.buffers()))
    swaps = torch.__future__.get_swap_module_params_on_conversion()
    torch.__future__.set_swap_module_params_on_conversion(False)
    try:
        with torch.inference_mode() if is_inference else nullcontext():
            yield
    finally:
        torch.__future__.set_swap_module_params_on_conversion(swaps)


@contextmanager
def own_keys_accepted(root: Any) -> Iterator[None]:
    """Inside this block, a strict load takes every key that the module itself lists.

    A 4-bit layer of bitsandbytes lists its scales, and does not load them. The restore has already
    filled those in place, and checks them afterwards.
    """

    def accept(module: Any, keys: Any) -> None:
        if keys.unexpected_keys:
            own = module.state_dict()
            keys.unexpected_keys[:] = [key for key in keys.unexpected_keys if key not in own]

    # A TorchScript module hides the method, but runs the hooks.
    with imported_torch().nn.Module.register_load_state_dict_post_hook(root, accept):
        yield


def apply_masks(module: Any) -> None:
    """Computes its pruned tensors, as a forward pass would."""
    for hook in _pruning_hooks(module).values():
        hook(module, ())


def setting_names(kind: type) -> tuple[str, ...]:
    """A layer's own settings, such as a dropout's `p`."""
    own = (each.__name__ for each in kind.__mro__ if each.__module__.startswith("torch.nn."))
    return *getattr(kind, "__constants__", ()), *(k for x in own for k in _UNLISTED.get(x, ()))


def unsaved_attributes(module: Any, extra: frozenset[str] | None = None) -> dict[str, Any]:
    """Its attributes and caches that no snapshot holds, less the last pass's activations.

    `extra` has the names that its extra state may hold, if those are known.
    """
    has_extra = type(module).get_extra_state is not imported_torch().nn.Module.get_extra_state
    if has_extra and extra is None:
        return {}
    constants, tensor = {*setting_names(type(module)), *(extra or ())}, imported_torch().Tensor
    return {
        key: value
        for key, value in _attributes(module).items()
        if key not in constants and (type(value) is not tensor or value.grad_fn is None)
    }


def nn_utils(name: str) -> Any:
    return importlib.import_module(f"torch.nn.utils.{name}")


def _is_parametrized(module: Any) -> bool:
    return isinstance(module._modules.get("parametrizations"), imported_torch().nn.ModuleDict)


def _pruning_hooks(module: Any) -> dict[int, Any]:
    hooks = module._forward_pre_hooks.items()
    return {k: hook for k, hook in hooks if isinstance(hook, nn_utils("prune").BasePruningMethod)}


def _hooks(module: Any) -> list[str]:
    pruning = _pruning_hooks(module)
    hooks = {**module._forward_pre_hooks, **module._forward_hooks, **module._backward_hooks}
    return [getattr(x, "__name__", type(x).__name__) for k, x in hooks.items() if k not in pruning]


def _attributes(module: Any) -> dict[str, Any]:
    """All that a constructor set, other than layers and the tensors of the `state_dict`."""
    own = _module_fields() | {hook._tensor_name for hook in _pruning_hooks(module).values()}
    caches = {key: module._buffers.get(key) for key in sorted(module._non_persistent_buffers_set)}
    return {key: value for key, value in vars(module).items() if key not in own} | caches


@cache
def _module_fields() -> set[str]:
    return set(vars(imported_torch().nn.Module()))


def _sizes(module: Any) -> dict[str, int]:
    sizes: dict[str, int] = {}
    for key, value in _attributes(module).items():
        inner = {f"{key}.{k}": x for k, x in getattr(value, "__dict__", {}).items()}
        sizes |= {name: x for name, x in (inner | {key: value}).items() if type(x) is int}
    return sizes


def _equal(old: Any, new: Any) -> bool:
    if type(old) is type(new) and old is not new:
        with suppress(ValueError, RuntimeError):  # Containers of arrays cannot be compared.
            return bool(old.equal(new) if is_tensor(old) else old == new)
    return old is new


def _is_member(value: Any) -> bool:
    """Whether it belongs to an enum that a new worker can find by its name."""
    is_named = isinstance(value, Enum) and value.name in type(value).__members__
    return is_named and not _is_local(type(value), Enum)


def _is_local(kind: type, base: type) -> bool:
    return "<locals>" in kind.__qualname__ or len(_classes_named(class_name(kind), base)) > 1


def _imported(name: str, base: type, label: str) -> Any:
    if not (kinds := _classes_named(name, base)):
        raise UsageError(
            f"state {label.lstrip('+')!r} was saved with a {name}, which this worker has not "
            "imported; import it before join"
        )
    return kinds[0]


def _classes_named(name: str, base: type) -> list[type]:
    classes = [base]
    for kind in classes:
        classes += kind.__subclasses__()
    return [kind for kind in dict.fromkeys(classes) if class_name(kind) == name]


def _form(tensor: Any) -> list[Any]:
    return [list(tensor.shape), str(tensor.dtype).removeprefix("torch.")]


def _tensor(old: Any, shape: list[int], dtype: str) -> Any:
    if old is not None and _form(old) == [shape, dtype]:
        return old
    torch = imported_torch()
    return torch.zeros(shape, dtype=getattr(torch, dtype), device="cpu")
