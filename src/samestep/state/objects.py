"""Which object lies at each place of the state. Modules are left to `torch/structure.py`.

A restore cannot make an object, so each must be one that the state had at `join`, and is known by
the place that it had then. One that training has made anew is *played* by the one that it replaced,
or by a copy if that is still in the state. The record is empty while nothing has moved:

    places  place -> the object that lies there. A copy is known by "+" and its first place.
    copies  copy -> the object that it is made from.
    plain   object -> the plain settings in which it differs from how it began.
    others  place -> digests of the other settings that differ. Only a wrapper can give those back.
"""

import copy
from typing import Any

from samestep.core.errors import UsageError
from samestep.state import settings
from samestep.state.contents import Content, parts
from samestep.state.digest import array_digest
from samestep.state.outside.kinds import attributes_of, is_scratch
from samestep.state.outside.saved import Saved
from samestep.state.tensors import is_module, is_optimizer, parameters_of
from samestep.state.torch.modules import replaced
from samestep.state.tree import Builder, Flattener, class_name, is_array, is_stateful, unique_name

Record = dict[str, Any]

_CLASS = "its class"


class Objects:
    def __init__(self, values: dict[Any, Any]) -> None:
        self._values = values
        labels: dict[int, str] = {}
        places = _places(values)
        self._began = {place: labels.setdefault(id(x.get()), place) for place, x in places.items()}
        first = {label: places[label].get() for label in labels.values()}
        self._first = {label: settings.reference(each) for label, each in first.items()}
        self._kinds = {label: type(each) for label, each in first.items()}
        self._settings = {x: settings.settings_of(_attributes(each)) for x, each in first.items()}
        self._playing: set[str] = set()  # Those that a restore has given another's settings.

    def describe(self) -> Record:
        """What has changed. Raises `UsageError` if a restore could not do the same."""
        places = {x: part for x, part in _places(self._values).items() if x in self._began}
        first = {id(each): x for x, held in self._first.items() if (each := held()) is not None}
        record: Record = {"places": {}, "copies": {}, "plain": {}, "others": {}}
        labels: dict[int, str] = {}
        for wrapped in False, True:  # What an object only refers to must not keep a label in use.
            own = {place: part.get() for place, part in places.items() if part.wrapped == wrapped}
            taken = set(labels.values())
            known = {id(x): first[id(x)] for x in own.values() if id(x) in first}
            labels |= {key: label for key, label in known.items() if label not in taken}
            for place, each in own.items():
                if id(each) not in first and id(each) not in labels:
                    self._find_player(place, each, labels, record, wrapped=wrapped)
                if labels.get(id(each), self._began[place]) != self._began[place]:
                    record["places"][place] = labels[id(each)]
        for label in sorted(self._playing & set(labels.values())):
            if (each := self._first[label]()) is not None and labels.get(id(each)) == label:
                record["plain"][label] = self._difference(label, each).plain
        record["plain"] = {label: plain for label, plain in record["plain"].items() if plain}
        return {key: dict(sorted(found.items())) for key, found in record.items() if found}

    def arrange(self, record: Record) -> None:
        """Puts the objects in their places, with their plain settings, ready to be loaded."""
        found = {label: held() for label, held in self._first.items()}
        for label, model in record.get("copies", {}).items():
            found[label] = self._copy(found[model])
        for label, plain in record.get("plain", {}).items():
            for key, node in plain.items():
                object.__setattr__(found[label], key, Builder({}).build(node))
        self._playing = record.get("plain", {}).keys() & self._first.keys()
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
        ours = self.describe().get("others", {}) if "others" in record else {}
        for place, others in record.get("others", {}).items():
            if keys := [key for key in others if ours.get(place, {}).get(key) != others[key]]:
                raise UsageError(
                    f"state {place!r} was replaced during training by an object that differs in "
                    f"{keys[0]!r}, and is the first one again after a restore; let the "
                    "load_state_dict of the object that holds it make the right one"
                )

    def _find_player(
        self, place: str, new: Any, labels: dict[int, str], record: Record, *, wrapped: bool
    ) -> None:
        own, taken = self._began[place], set(labels.values())
        if wrapped and not Saved(self._values, [new]).has(new):
            return  # No snapshot reaches it.
        others = [] if wrapped else [x for x, kind in self._kinds.items() if kind is type(new)]
        for label in [own, *others]:
            if not (difference := self._difference(label, new)).others:
                is_free = label not in taken and (label == own or own in taken)
                labels[id(new)] = name = label if is_free else f"+{place}"
                record["copies"] |= {} if is_free else {name: label}
                record["plain"][name] = difference.plain
                return
        unlike = self._difference(own, new).others
        if not wrapped:
            raise replaced(place, new, next(iter(unlike)))
        record["others"][place] = unlike

    def _difference(self, label: str, new: Any) -> settings.Difference:
        if type(new) is not self._kinds[label]:
            return settings.Difference({}, {_CLASS: class_name(type(new))})
        attributes = _attributes(new)
        return settings.difference(self._settings[label], attributes, _saved(new, attributes))

    def _copy(self, model: Any) -> Any:
        """It refers to the same other objects and parameters as `model`."""
        kept = [
            x for part in parts(self._values) if is_stateful(x := part.get()) and x is not model
        ]
        kept += [x for each in filter(is_module, kept) for x in each.parameters()]
        kept += parameters_of(model) if is_optimizer(model) else []
        return copy.deepcopy(model, {id(each): each for each in kept})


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
