"""A restore merges three values: the saver's first one, the saved one, and this process's first.

The two first values differ after an edit, with other arguments, or where the program goes by
`job.first_step`. Settings that are new are kept, and a place is moved with its list. A difference
of shape that has no exact answer is refused.
"""

from collections.abc import Callable
from functools import cached_property
from inspect import getattr_static
from itertools import islice
from typing import Any

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from samestep.state.outside.census import Bulk, Census, Known, Opened, Path
from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.kinds import attributes_of, is_a
from samestep.state.outside.methods import reached_from
from samestep.state.outside.parts import containers, iterators, objects, process, running
from samestep.state.outside.parts.base import BASES, CONTENT, KEYS, PLACE, Items
from samestep.state.outside.plain import NOT_PLAIN, plain_node


class Turn(msgspec.Struct, array_like=True):
    """An item that a path reaches by its position."""

    kind: str
    first: int  # A digest of its first plain values.
    size: int  # Of its container.
    alike: int  # How many items there have that digest.


class Made(msgspec.Struct, array_like=True):
    """A text that has settings in it. See `former_paths.py`."""

    text: int  # A digest.
    job: str
    parts: list[tuple[int, int]]  # Digests of each setting's place, and of its value.
    inputs: int = 0  # A digest of the files of settings.


class Base(msgspec.Struct, array_like=True):
    """What the saver of a change began with. Checkpoints store it."""

    first: int  # A digest of the part's first value.
    shape: Any  # A dict's keys, a container's size, or the bounds of an iterator.
    way: list[Turn]
    inputs: int = 0  # A digest of the first values from which a `cached_property` is computed.
    sources: list[int] = []  # See `MadeTexts`,
    job: str = ""  # and the id of the job, if there are any.
    made: list[Made] = []


class Bases:
    """It serves one search, or one restore."""

    def __init__(self, census: Census) -> None:
        self._census, self._siblings = census, dict[Path, list[int]]()

    @cached_property
    def _by_path(self) -> dict[Path, Known]:
        return {each.path: each for each in (*self._census.all(), *self._census.roots.values())}

    def of(self, owner: Any, known: Known, key: str) -> Base:
        mark = known.marks.get(key, credential_in(known, key))
        way = [turn for turn, _ in self._way(known.path)]
        return Base(
            _digest(mark, 2), _shape(owner, known, key), way, self._inputs(owner, known, key)
        )

    def check(self, theirs: Base, owner: Any, known: Known, key: str) -> Base:
        """Returns this process's base. Raises `CannotSave` if the change is another object's."""
        ours = self.of(owner, known, key)
        if theirs.inputs != ours.inputs:
            raise CannotSave
        for then, (now, siblings) in zip(theirs.way, self._way(known.path), strict=False):
            if then.first != now.first:  # It has other settings, unless the items have moved.
                is_same = then.size == now.size and then.first not in siblings
            else:
                is_longer = then.size == then.alike < now.size and not now.kind
                is_same = then.alike == now.alike and (now.alike == 1 or then.size == now.size)
                is_same |= is_longer
            if then.kind != now.kind or not is_same:
                raise CannotSave
        return ours

    def _way(self, path: Path) -> list[tuple[Turn, list[int]]]:
        found = []
        for at in range(2, len(path)):
            if type(path[at]) is not int or type(key := path[at - 1]) is not str:
                continue
            end = next((x for x in range(at, len(path)) if type(path[x]) is str), len(path))
            outer, item = self._by_path.get(path[: at - 1]), self._by_path.get(path[:end])
            if outer and item and not outer.was_held and type(mark := outer.marks.get(key)) is list:
                if path[:at] not in self._siblings:
                    self._siblings[path[:at]] = [_identity(x) for x in mark if type(x) is Known]
                siblings, first = self._siblings[path[:at]], _identity(item)
                kind = item.form[0].__name__ if type(item.kind) is objects.Instance else ""
                found.append((Turn(kind, first, len(siblings), siblings.count(first)), siblings))
        return found

    def _inputs(self, owner: Any, known: Known, key: str) -> int:
        if not is_a(found := getattr_static(type(owner), key, None), cached_property):
            return 0
        names, texts = list(found.func.__code__.co_names), list(found.func.__code__.co_consts)
        for name in names:
            inner = getattr_static(type(owner), name, None)
            called = (
                [inner.func] if is_a(inner, cached_property) else reached_from(type(owner), name)
            )
            names += sorted({x for each in called for x in each.__code__.co_names} - {*names})
            texts += (x for each in called for x in each.__code__.co_consts)
        keys = sorted({f"[{each}" for each in texts + names if type(each) is str})
        roots = self._census.roots.values()
        scopes = [known, *(x for x in roots if type(x.kind) in (running.Frame, objects.Globals))]
        marks = []
        for scope in scopes:
            for mark in (scope.marks[name] for name in sorted(names) + keys if name in scope.marks):
                marks.append(mark)
                inner = mark if type(mark) is list else ()
                scopes += (x for x in inner if type(x) is Known and x not in scopes)
        return _digest([_digest(x, int(_is_read_whole(x, keys))) for x in marks], 0) or 1


def credential_in(known: Known, key: str) -> str | None:
    """The one that the environment had when the loop began. A restore spares it if it is new."""
    return known.kind.first_credential(key) if type(known.kind) is process.Process else None


def _is_read_whole(mark: Any, keys: list[str]) -> bool:
    """Whether it is a container, of which the code names no key."""
    is_container = type(mark[0]) is Known and containers.is_container(mark[0].kind)
    return is_container and mark[0].marks.keys().isdisjoint(keys)


def _identity(item: Known) -> int:
    return _digest(item, int(type(item.kind) not in (containers.Array, containers.Tensor)))


def _digest(mark: Any, depth: int) -> int:
    return xxh3_64_intdigest(ascii(_flat(mark, depth)).encode())


def _flat(mark: Any, depth: int) -> Any:
    """A mark in a form that is the same in any process."""
    if type(mark) is list:
        return [_flat(each, depth) for each in mark]
    if type(mark) is Known:
        marks = mark.marks.items() if depth and not mark.was_held else ()
        return mark.form[0].__name__, [(key, _flat(each, depth - 1)) for key, each in marks]
    if type(mark) in (Opened, Bulk):
        return mark.shape[0] if type(mark) is Opened else mark.sample
    return None if type(mark) is object else mark


def _shape(owner: Any, known: Known, key: str) -> Any:
    kind, mark = type(known.kind), known.marks.get(key)
    if key == PLACE and kind is iterators.Indexed:
        source, index = iterators.source_and_index(owner)
        is_plain = type(source) in iterators.sequences() and "reverse" not in type(owner).__name__
        return [len(source), _taken(source, index)] if is_plain and index else None
    if mark is None:
        return None
    if kind is containers.Container and key == CONTENT:
        return mark.size if type(mark) is Bulk else mark[0].shape[0]
    if key == KEYS or (key == PLACE and type(owner) is islice):
        return mark[1:] if type(mark) is list else None
    return mark[0][1:] if key == PLACE and kind is iterators.Range else None


def _taken(source: Any, index: int) -> int | None:
    """A digest of the plain values in the item before this index."""
    if not 0 < index <= len(source):
        return None
    item = source[index - 1]
    inner = Items(item).ends() if is_a(item, BASES) else [item, *attributes_of(item).values()]
    return _digest([each for each in map(plain_node, inner) if each is not NOT_PLAIN], 0)


def merged(
    owner: Any, key: str, item: Any, theirs: Any, ours: Any, is_relative: Callable[[str, int], bool]
) -> Any:
    """What to set, given the two first shapes. Raises `CannotSave`.

    `is_relative` says whether the program may give this function a bound from its first step.
    """
    if key == PLACE and type(owner) is iterators.RANGE:
        first = range(*theirs) if theirs else None
        return _range(item, first, iterators.rest_of_range(owner), is_relative)
    if key == PLACE and type(owner) is islice and ours:
        return _slice(item, theirs, ours, is_relative)
    if theirs is None:
        return item
    if key == PLACE:
        return _index(iterators.source_and_index(owner)[0], item, *theirs)
    if ours is None or ours == theirs:
        return item
    if key == KEYS:
        return *item, *(each for each in ours if each not in theirs and each not in item)
    return _content(Items(owner), item, theirs)


def _range(
    rest: range, first: range | None, ours: range, is_relative: Callable[[str, int], bool]
) -> range:
    if ours.step != rest.step:
        raise CannotSave
    is_alike = first is not None and first.start == ours.start
    if is_alike and not is_relative("range", len(first or ()) - len(ours)):
        return range(rest.start, ours.stop, rest.step)
    if ours.stop == rest.stop or len(ours) == len(
        rest
    ):  # The second is of the steps that are left.
        return rest
    if ours.start != rest.start:
        raise CannotSave
    return ours


def _slice(numbers: Any, first: Any, ours: Any, is_relative: Callable[[str, int], bool]) -> Any:
    following, stop, step, taken = numbers
    if first and first[1] == ours[1]:
        return numbers
    if first and first[1] == stop and not is_relative("islice", first[1] - ours[1]):
        return following, ours[1], step, taken
    if ours[1] not in (-1, stop, stop - taken + ours[3]):  # The last has as many items left.
        raise CannotSave
    return numbers


def _index(source: Any, index: int, size: int, taken: int | None) -> int:
    """The program may have left out the items that it has done, or have added some at the end."""
    if len(source) == size or (len(source) > size and is_a(source, np.ndarray)):
        return index
    moved = index - (size - len(source))
    fitting = [at for at in (index, moved) if at == 0 or _taken(source, at) == taken]
    if len(fitting) != 1 and not (fitting and len(source) > size):
        raise CannotSave
    return fitting[0]


def _content(ours: Items, saved: list[Any], first_size: int) -> list[Any]:
    """This process's container began with another number of items than the saver's."""
    items, is_dict = ours.all(), issubclass(ours.base, dict)
    size = len(saved) // (1 + is_dict)
    if size == first_size < ours.size:  # It has a place for each step, and there are more steps.
        if is_dict:
            both = dict(zip(items[: ours.size], items[ours.size :], strict=True))
            both.update(zip(saved[:size], saved[size:], strict=True))
            return [*both, *both.values()]
        if ours.base is list:
            return saved + items[size:]
    # The program has read its history back, or has left out what it has done.
    shared = min(size, ours.size)
    agrees = all(_taken(items, at + 1) == _taken(saved, at + 1) for at in range(shared))
    if first_size and not (agrees and (size > first_size or size == ours.size)):
        raise CannotSave
    return saved
