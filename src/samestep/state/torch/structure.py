"""How torch's modules and optimizers are put together, where training has changed that.

A `state_dict` loads only into an object that already has the right layers, tensors and groups. So
a snapshot describes each module and optimizer whose layout is no longer the one at `join`, and a
restore rebuilds it first. A parameter is known by the name that it had at `join`, wherever it has
moved since. A new one is known by "+" and its present name.
"""

from collections.abc import Iterator
from typing import Any

from samestep.state.contents import Content
from samestep.state.tensors import is_module, is_optimizer, is_trainable
from samestep.state.torch import modules
from samestep.state.tree import child_name, is_stateful
from samestep.state.weak import Reference, weak

Record = dict[str, Any]


class Structure:
    def __init__(self, parts: list[Content], code: dict[str, Any]) -> None:
        """`code` has the objects and functions that a snapshot of the state meets."""
        self._code = {name: _identity(value) for name, value in code.items()}
        self._first: dict[str, Reference] = {}  # Modules and parameters.
        self._models: dict[str, modules.Model] = {}
        self._names = {part.name for part in parts}
        known: set[int] = set()
        for name, value in self._members(parts):
            if id(value) not in known:
                known.add(id(value))
                self._first[name] = weak(value)
                if is_module(value):
                    self._models[name] = modules.Model(value)
        self._began = self._describe(parts)
        self._playing: set[str] = set()  # The modules that a restore has given another's settings.

    def describe(self, parts: list[Content], code: dict[str, Any]) -> Record:
        """What has changed. Raises `UsageError` if a restore could not rebuild it."""
        for name, value in code.items():
            if name not in self._code:
                raise modules.unrestorable(name, f"became a {type(value).__name__}")
            if self._code[name] != _identity(value):
                what = type(value).__name__ if is_stateful(value) else "function"
                raise modules.unrestorable(
                    name, f"was replaced by another kind of object, a {what},"
                )
        now = self._describe(parts)
        changed = {
            kind: {name: x for name, x in found.items() if x != self._began[kind].get(name)}
            for kind, found in now.items()
        }
        if changed["modules"]:
            self._add_attributes(changed["modules"], now["modules"], parts)
        self._add_settings(changed["modules"], now["modules"], parts)
        return {kind: found for kind, found in changed.items() if found}

    def rebuild(self, record: Record, parts: list[Content]) -> dict[Any, list[list[Any]]]:
        """Rebuilds the modules. Returns the parameters of each group, by optimizer."""
        found: dict[str, Any] = {name: first() for name, first in self._first.items()}
        changed = record.get("modules", {})
        self._playing = {label for label, layout in changed.items() if "settings" in layout}
        for label, layout in changed.items():
            if label not in found:
                found[label] = modules.make(layout, self._models, label)
        for label, layout in changed.items():
            modules.arrange(found[label], layout, found)
        for label, layout in changed.items():
            modules.finish(found[label], layout)
        by_name = {part.name: part for part in parts}
        for name, label in record.get("roots", {}).items():
            by_name[name].holder[by_name[name].key] = found[label]
        return {
            by_name[name].get(): [[found[label] for label in group] for group in groups]
            for name, groups in record.get("optimizers", {}).items()
        }

    def _members(self, parts: list[Content]) -> Iterator[tuple[str, Any]]:
        """Every module, and every tensor that an optimizer might train."""
        values = {part.name: part.get() for part in parts if part.name in self._names}
        for root, value in values.items():
            for label, module in value.named_modules() if is_module(value) else ():
                yield (name := child_name(root, label) if label else root), module
                for key, parameter in module.named_parameters(recurse=False):
                    yield child_name(name, key), parameter
        for name, value in values.items():
            if is_trainable(value):
                yield name, value
        for root, value in values.items():
            for number, group in enumerate(value.param_groups if is_optimizer(value) else ()):
                for index, parameter in enumerate(group["params"]):
                    yield f"{root}.param_groups.{number}.{index}", parameter

    def _labels(self, parts: list[Content]) -> dict[str, Any]:
        """Each module and parameter under its label: its name at `join`, or "+" and a new name."""
        members = list(self._members(parts))
        alive = {name: x for name, first in self._first.items() if (x := first()) is not None}
        labels = {id(value): name for name, value in alive.items()}
        present = {labels.get(id(value)) for _, value in members}
        found = {}
        for name, value in members:
            if id(value) not in labels:
                # A replacement of the same kind takes over the original's label, and a restore then
                # changes the original in place. But if the original is still in use, the
                # replacement counts as new.
                if is_module(value):
                    model = self._models.get(name)
                    alike = model is not None and model.kind is modules.class_of(value)
                    inherits = alike and name not in present
                else:
                    inherits = name in self._first and name not in alive
                labels[id(value)] = name if inherits else f"+{name}"
            found[labels[id(value)]] = value
        return found

    def _describe(self, parts: list[Content]) -> Record:
        found = self._labels(parts)
        labels = {id(value): label for label, value in found.items()}
        values = {part.name: part.get() for part in parts if part.name in self._names}
        described: Record = {
            "roots": {name: labels[id(x)] for name, x in values.items() if is_module(x)},
            "modules": {k: modules.describe(x, labels) for k, x in found.items() if is_module(x)},
            "optimizers": {
                name: [[labels[id(each)] for each in group["params"]] for group in x.param_groups]
                for name, x in values.items()
                if is_optimizer(x)
            },
        }
        owned = {x[1] for each in described["modules"].values() for x in each["parameters"]}
        for name, groups in described["optimizers"].items():
            for label in (label for group in groups for label in group):
                if label not in self._first and label not in owned:
                    raise modules.unrestorable(
                        name,
                        f"was given a new parameter of shape {list(found[label].shape)} "
                        "that belongs to no module of the state",
                    )
        return described

    def _add_attributes(self, changed: Record, now: Record, parts: list[Content]) -> None:
        found = self._labels(parts)
        resized: set[tuple[int, int]] = set()
        for label, layout in changed.items():
            if (first := self._began["modules"].get(label)) is not None:
                resized |= modules.resized(first, layout)
                modules.check_hooks(label, found[label], self._models[label], first, layout)
            else:
                layout |= modules.describe_new(label, found[label], self._models)
        for label, model in self._models.items():
            if label in now and (sizes := model.changed_sizes(found[label], resized)):
                changed[label] = (now | changed)[label] | {"sizes": sizes}

    def _add_settings(self, changed: Record, now: Record, parts: list[Content]) -> None:
        """Adds the attributes in which a module differs from the one that a restore starts from."""
        for label, module in self._labels(parts).items():
            if label not in self._models:
                continue
            plain = modules.counts(module) if label in changed else {}
            if module is not self._first[label]() or label in self._playing:
                difference = self._models[label].difference(module)
                if difference.others and module is not self._first[label]():
                    raise modules.replaced(label, module, next(iter(difference.others)))
                plain |= difference.plain
            if plain:
                changed[label] = (now | changed)[label] | {"settings": plain}


def _identity(value: Any) -> Any:
    """What identifies an object or function of the state. Training must not change it."""
    if is_stateful(value):
        return "module" if is_module(value) else type(value)
    while hasattr(value, "func") or hasattr(value, "__func__"):  # A partial, or a method.
        value = getattr(value, "func", None) or value.__func__
    return getattr(value, "__code__", value)
