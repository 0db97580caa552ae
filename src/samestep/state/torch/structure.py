"""How torch's modules and optimizers are put together, where training has changed that.

A `state_dict` loads only into an object that already has the right layers, tensors and groups. So
a snapshot describes each module and optimizer whose layout is no longer the one at `join`, and a
restore rebuilds it first. A parameter is known by the name that it had at `join`, wherever it has
moved since, and so is a module. A new one is known by "+" and its present name. A restore makes it
anew, and leaves alone the one that it has replaced.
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
        # The attributes that a checkpoint of 0.4.0 gave to a first module, to play its replacement.
        self._inherited: Record = {}
        self._rebuilt: dict[str, str] = {}  # The label at each name, before loading.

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
        for label, plain in sorted(self._inherited.items()):
            if plain and label in now["modules"]:
                layout = changed["modules"].setdefault(label, now["modules"][label])
                layout["settings"] = layout.get("settings", {}) | plain
        return {kind: found for kind, found in changed.items() if found}

    def places_of_params(self, parts: list[Content]) -> dict[str, list[int]]:
        """By optimizer, where `params` stands among each group's keys.

        It lists those with an added group that a restore would otherwise begin with that key.
        """
        values = {part.name: part.get() for part in parts}
        found = {}
        for name, first in self._began["optimizers"].items():
            groups = values[name].param_groups if is_optimizer(values.get(name)) else ()
            if any((places := [list(group).index("params") for group in groups])[len(first) :]):
                found[name] = places
        return found

    def first(self) -> dict[str, Any]:
        """The modules and parameters that the state had at `join`. None if one has been freed."""
        return {name: first() for name, first in self._first.items()}

    def rebuild(self, record: Record, parts: list[Content]) -> dict[Any, list[list[Any]]]:
        """Rebuilds the modules. Returns the parameters of each group, by optimizer."""
        found = self.first()
        changed = record.get("modules", {})
        for label in changed.keys() & found.keys():
            own, counts = changed[label].get("settings", {}), modules.counts(found[label])
            self._inherited[label] = {key: x for key, x in own.items() if key not in counts}
        for label, layout in changed.items():
            if label not in found:
                found[label] = modules.make(layout, self._models, label)
        resized = self._resized(changed)
        for label, layout in changed.items():
            modules.arrange(found[label], layout, found)
            if sizes := layout.get("sizes"):
                self._models[label].set_sizes(found[label], sizes, resized)
        for label, layout in changed.items():
            modules.finish(found[label], layout)
        by_name = {part.name: part for part in parts}
        for name, label in record.get("roots", {}).items():
            by_name[name].holder[by_name[name].key] = found[label]
        now = dict(self._members(parts))
        memo = {
            id(found[name]): now.get(name, found[name])
            for name in self._first
            if found[name] is not None
        }
        for label, layout in changed.items():
            if keys := layout.get("copied"):
                modules.copy_settings(found[label], keys, self._models[label[1:]], memo)
        labels = {id(value): label for label, value in found.items() if label in self._first}
        self._rebuilt = {name: labels[id(x)] for name, x in now.items() if id(x) in labels}
        return {
            by_name[name].get(): [[found[label] for label in group] for group in groups]
            for name, groups in record.get("optimizers", {}).items()
        }

    def restored(self, parts: list[Content]) -> None:
        """A layer or a parameter that loading has made stands for the one that it replaced."""
        present = self._labels(parts)
        for name, value in self._members(parts):
            label = self._rebuilt.get(name)
            if label is not None and label not in present and f"+{name}" in present:
                self._first[label] = weak(value)
        self._rebuilt = {}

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
        labels = {id(x): name for name, first in self._first.items() if (x := first()) is not None}
        return {labels.setdefault(id(x), f"+{name}"): x for name, x in self._members(parts)}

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

    def _resized(self, changed: Record) -> set[tuple[int, int]]:
        first = self._began["modules"]
        return {x for k in changed.keys() & first for x in modules.resized(first[k], changed[k])}

    def _add_attributes(self, changed: Record, now: Record, parts: list[Content]) -> None:
        found = self._labels(parts)
        resized = self._resized(changed)
        for label, layout in changed.items():
            if (first := self._began["modules"].get(label)) is not None:
                modules.check_hooks(label, found[label], self._models[label], first, layout)
                if counts := modules.counts(found[label]):
                    layout["settings"] = counts
            else:
                layout |= modules.describe_new(label, found[label], self._models)
        for label, model in self._models.items():
            if label in now and (sizes := model.changed_sizes(found[label], resized)):
                changed[label] = (now | changed)[label] | {"sizes": sizes}


def _identity(value: Any) -> Any:
    """What identifies an object or function of the state. Training must not change it."""
    if is_stateful(value):
        return "module" if is_module(value) else type(value)
    while hasattr(value, "func") or hasattr(value, "__func__"):  # A partial, or a method.
        value = getattr(value, "func", None) or value.__func__
    return getattr(value, "__code__", value)
