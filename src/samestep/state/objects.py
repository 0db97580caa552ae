"""Which object lies at each place of the state. Modules are left to `torch/structure.py`.

An object that the state had at `join` is known by the place that it had then, and a later one by
"+" and its first place now. A restore makes a later one as a copy of a first one, which it leaves
alone. The record is empty while nothing has moved:

    places  place -> the object that lies there.
    copies  later object -> the first one that it is made from.
    shared  later object -> the attributes that hold the very same as that one's did.
    plain   object -> the plain attributes in which it differs from that one.
    others  place -> digests of the other settings that differ. Only a wrapper can give those back.

The last three tell of attributes that no `state_dict` lists, so ranks may differ in them.
"""

from numbers import Number
from typing import Any

from samestep.core.errors import UsageError
from samestep.state import settings
from samestep.state.contents import Content, parts
from samestep.state.digest import array_digest
from samestep.state.outside.kinds import attributes_of, is_scratch
from samestep.state.outside.saved import Saved
from samestep.state.tensors import is_module, is_optimizer, is_trainable, parameters_of
from samestep.state.torch.modules import unrestorable
from samestep.state.tree import (
    FUNCTIONS,
    Builder,
    Flattener,
    class_name,
    is_array,
    is_stateful,
    unique_name,
)
from samestep.state.weak import reference

Record = dict[str, Any]

OF_THE_RANK = "shared", "plain", "others"
_CLASS = "its class"


class Objects:
    def __init__(self, values: dict[Any, Any]) -> None:
        self._values = values
        labels: dict[int, str] = {}
        places = _places(values)
        self._began = {place: labels.setdefault(id(x.get()), place) for place, x in places.items()}
        first = {label: places[label].get() for label in labels.values()}
        self._first = {label: reference(each) for label, each in first.items()}
        self._kinds = {label: type(each) for label, each in first.items()}
        self._settings = {x: settings.settings_of(_attributes(each)) for x, each in first.items()}
        self._held = {
            label: {key: reference(x) for key, x in _attributes(each).items() if _may_change(x)}
            for label, each in first.items()
        }
        # The attributes that a checkpoint of 0.4.0 gave to a first object, to play its replacement.
        self._inherited: Record = {}

    def describe(self) -> Record:
        """What has changed. Raises `UsageError` if a restore could not do the same."""
        record: Record = {key: {} for key in ("places", "copies", *OF_THE_RANK)}
        labels = self._labels()
        for place, part in _places(self._values).items():
            each, began = part.get(), self._began.get(place)
            if began is None:
                continue
            if id(each) not in labels:
                self._describe_new(place, each, labels, record, wrapped=part.wrapped)
            if (label := labels.get(id(each), began)) != began:
                record["places"][place] = label
            if label in self._inherited:
                record["plain"][label] = self._inherited[label]
        found = {key: {x: y for x, y in sorted(own.items()) if y} for key, own in record.items()}
        return {key: own for key, own in found.items() if own}

    def arrange(self, record: Record) -> None:
        """Puts the objects in their places, with their plain settings, ready to be loaded."""
        found = {label: held() for label, held in self._first.items()}
        for label, model in record.get("copies", {}).items():
            found[label] = self._copy(model, record.get("shared", {}).get(label, []))
        for label, plain in record.get("plain", {}).items():
            for key, node in plain.items():
                object.__setattr__(found[label], key, Builder({}).build(node))
        self._inherited = {k: x for k, x in record.get("plain", {}).items() if k in self._first}
        wanted = self._began | record.get("places", {})
        # A wrapper takes its own places along, so those are looked up after it has moved.
        for _ in range(1 + max((place.count(".") for place in wanted), default=0) if record else 0):
            moved: list[str] = []
            for place, part in _places(self._values).items():
                each = found.get(wanted.get(place, ""))
                is_wrong = each is not None and each is not part.get()
                if is_wrong and not place.startswith(tuple(moved)):
                    part.holder[part.key] = each
                    moved.append(f"{place}.")
            if not moved:
                break

    def restored(self, record: Record) -> None:
        """Raises `UsageError` if a wrapper has not given back the object that it had."""
        labels, wanted = self._labels(), self._began | record.get("places", {})
        for place, part in _places(self._values).items():
            each, label = part.get(), wanted.get(place, "")
            is_first = label in self._first and place not in record.get("others", ())
            if is_first and id(each) not in labels:  # The wrapper's own now stands for it.
                labels[id(each)], self._first[label] = label, reference(each)
        ours = self.describe().get("others", {}) if "others" in record else {}
        for place, others in record.get("others", {}).items():
            if keys := [key for key in others if ours.get(place, {}).get(key) != others[key]]:
                raise UsageError(
                    f"state {place!r} was replaced during training by an object that differs in "
                    f"{keys[0]!r}, and is the first one again after a restore; let the "
                    "load_state_dict of the object that holds it make the right one"
                )

    def _labels(self) -> dict[int, str]:
        return {id(each): x for x, held in self._first.items() if (each := held()) is not None}

    def _describe_new(
        self, place: str, new: Any, labels: dict[int, str], record: Record, *, wrapped: bool
    ) -> None:
        if wrapped and not Saved(self._values, [new]).has(new):
            return  # No snapshot reaches it.
        own, attributes = self._began[place], _attributes(new)
        others = [] if wrapped else [x for x, kind in self._kinds.items() if kind is type(new)]
        for model in [own, *others]:
            if not (difference := self._difference(model, new)).others:
                labels[id(new)] = label = f"+{place}"
                record["copies"][label], record["plain"][label] = model, difference.plain
                record["shared"][label] = [
                    key
                    for key, held in self._held[model].items()
                    if attributes.get(key) is held() is not None
                ]
                return
        unlike = self._difference(own, new).others
        if not wrapped:
            what = f"was replaced by a {type(new).__name__} that differs in {next(iter(unlike))!r}"
            raise unrestorable(place, what)
        record["others"][place] = unlike

    def _difference(self, label: str, new: Any) -> settings.Difference:
        if type(new) is not self._kinds[label]:
            return settings.Difference({}, {_CLASS: class_name(type(new))})
        attributes = _attributes(new)
        return settings.difference(self._settings[label], attributes, _saved(new, attributes))

    def _copy(self, label: str, shared: list[str]) -> Any:
        """It refers to the same other objects, layers and parameters as that first one."""
        model = self._first[label]()
        found = [part.get() for part in parts(self._values)]
        kept = [each for each in found if is_stateful(each) or is_trainable(each)]
        kept += [
            x for each in filter(is_module, kept) for x in (*each.modules(), *each.parameters())
        ]
        kept += parameters_of(model) if is_optimizer(model) else []
        # `copy` would go by `__getstate__`, which omits most of an optimizer.
        new = model.__new__(type(model))
        memo = {id(each): each for each in kept} | {id(model): new}
        for key, value in attributes_of(model).items():
            if key in shared and key in self._held[label]:
                object.__setattr__(new, key, self._held[label][key]())
            # A scheduler wraps its optimizer's `step`.
            elif not (key == "step" and is_optimizer(model)):
                object.__setattr__(new, key, settings.copied(value, memo))
        return new


def _may_change(value: Any) -> bool:
    is_fixed = isinstance(value, Number | str | bytes | tuple | frozenset | None)
    return not (is_fixed or type(value) in FUNCTIONS or is_stateful(value))


def _places(values: dict[Any, Any]) -> dict[str, Content]:
    """The places in containers come before those in other objects."""
    found: dict[str, Content] = {}
    for part in sorted(parts(values), key=lambda part: part.wrapped):
        each = part.get()
        if is_stateful(each) and not is_module(each) and not (part.wrapped and is_scratch(each)):
            found[unique_name(part.name, found)] = part
    return found


def _attributes(value: Any) -> dict[str, Any]:
    found = attributes_of(value)
    if not is_optimizer(value):
        return found
    # A scheduler wraps `step`, and torch keeps its own notes under private names.
    return {
        k: x for k, x in found.items() if k not in ("state", "param_groups", "step") and k[0] != "_"
    }


def _is_listed(array: Any, lists: list[list[Any]]) -> bool:
    alike = [each for each in lists if array.shape[:1] == (len(each),)]
    return any(settings.plain_node(each) == settings.plain_node(array.tolist()) for each in alike)


def _saved(value: Any, attributes: dict[str, Any]) -> set[str]:
    """The attributes that its `state_dict` lists, by their names or by their arrays' values."""
    listed, flat = value.state_dict(), Flattener()
    keys = {str(key).strip("_") for key in listed} if isinstance(listed, dict) else set()
    found = {key for key in attributes if key.strip("_") in keys}
    lists = [each for each in listed.values() if type(each) is list] if keys else []
    arrays = {key: each for key, each in attributes.items() if lists and is_array(each)}
    found |= {key for key, each in arrays.items() if key not in found and _is_listed(each, lists)}
    digests: set[int] | None = None
    for key in attributes.keys() - found:
        own = Flattener()
        try:
            own.flatten(attributes[key], key)
        except (UsageError, RecursionError):
            continue
        if own.arrays and not own.code:
            if digests is None:
                flat.flatten(value, "")
                digests = set(map(array_digest, flat.arrays.values()))
            found |= {key} if digests.issuperset(map(array_digest, own.arrays.values())) else set()
    return found
