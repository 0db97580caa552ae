"""Gives a resumed program the data that its ranks carried when the checkpoint was written."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from samestep.core.carried import NOTHING_SINCE
from samestep.core.errors import DataError
from samestep.state import generators
from samestep.state.outside.aliases import alike_but_for_aliases, unplaced
from samestep.state.outside.census import Census, Known, Path, parts_of
from samestep.state.outside.changes import Change, has_place
from samestep.state.outside.decoding import Decoder
from samestep.state.outside.kinds import is_a
from samestep.state.outside.merging import Bases, credential_in, merged
from samestep.state.outside.parts import containers, kind_of, objects
from samestep.state.outside.parts.base import CONTENT, PLACE, YIELD, Items, Kind
from samestep.state.outside.parts.running import Generator, Gone
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.outside.roots import Root
from samestep.state.outside.saved import Saved

VERSION = 2
_OLDER = 1  # Version 0.5 wrote the same fields. See `older.py`.
_INDUCTORS = "torch._inductor.runtime.compile_tasks."  # Version 0.6 took these for the program's.


class Load(msgspec.Struct, array_like=True):
    """What one rank carries. Checkpoints store it, after one byte with the `VERSION`."""

    since: int  # It lacks what the passes before this step did, since its worker began afresh.
    changes: list[Change]
    unsaved: list[str]
    left: list[str]  # The names of sinks. Version 0.5 left more than those.
    program: int = 0  # A digest of its source.
    borrowed: list[str] = []  # The names that it took from other ranks, and has not changed since.
    seal: bytes = b""  # Of all that comes before it, so it stays last. See `system.seals`.


def _by_name(changes: list[Change]) -> dict[str, list[Change]]:
    found = defaultdict(list)
    for change in changes:
        found[change.name].append(change)
    return found


def is_load(data: bytes) -> bool:
    return bool(data) and data[: len(NOTHING_SINCE)] != NOTHING_SINCE


@contextmanager
def _decoding() -> Iterator[None]:
    try:
        yield
    except DataError:
        raise
    except Exception as error:
        raise DataError(f"the checkpoint's carried data is damaged: {error}") from None


@_decoding()
def read_load(data: bytes) -> Load:
    if not is_load(data):
        return Load(int(data[len(NOTHING_SINCE) :] or 0), [], [], [])
    if data[0] not in (_OLDER, VERSION):
        raise DataError(
            f"the checkpoint's carried data has format version {data[0]}, and this samestep reads "
            f"up to version {VERSION}; use the samestep that wrote it"
        )
    load = msgspec.msgpack.decode(memoryview(data)[1:], type=Load)
    return replace(load, changes=[x for x in load.changes if not x.name.startswith(_INDUCTORS)])


class _Head(msgspec.Struct, array_like=True):
    since: int


class Share(NamedTuple):
    """What one rank gets of all the ranks' data."""

    own: list[Change]
    common: list[Change]  # From other ranks.
    afresh: list[str]  # The names that it lacks, or has only in part.
    since: int  # The least of any rank.
    unsaved: list[str]
    left: list[str]
    program: int
    borrowed: list[str]
    withheld: Sequence[str] = ()  # Those of `afresh` that all ranks have alike.

    def without(self, names: set[str]) -> "Share":
        """Leaves these to the other ranks."""
        return self._replace(
            common=[each for each in self.common if each.name not in names],
            afresh=sorted({*self.afresh, *names}),
            borrowed=[each for each in self.borrowed if each not in names],
        )


def share_of(
    saved: Sequence[bytes | None],
    rank: int,
    any_will_do: Callable[[list[list[Change]]], bool] = lambda _: False,
) -> Share | None:
    """A rank that the checkpoint lacks gets each name on which the oldest ranks agree.

    It gets the lowest one's of a name that they all have, if `any_will_do` of two ranks' changes.
    """
    given = {at: data for at, data in enumerate(saved) if data is not None}
    if not given:
        return None
    heads = {at: _since(data) for at, data in given.items()}
    since = min(heads.values())
    if rank in given:
        own = read_load(given[rank])
        return Share(own.changes, [], [], since, own.unsaved, own.left, own.program, own.borrowed)
    whole = list({bytes(given[at]): None for at, each in heads.items() if each == since})
    first = read_load(whole[0])
    agreed, names = _by_name(first.changes), {x.name for x in first.changes if not x.is_quiet}
    for other in map(read_load, whole[1:]):
        theirs = _by_name(other.changes)
        agreed = {
            name: x
            for name, x in agreed.items()
            if name in theirs
            if _are_alike(x, theirs[name]) or any_will_do([x, theirs[name]])
        }
        names.update(change.name for change in other.changes if not change.is_quiet)
    common = [change for change in first.changes if change.name in agreed]
    withheld: list[str] = []
    if names - agreed.keys() and any(b"same" in each for each in whole):
        more, withheld = alike_but_for_aliases([read_load(each).changes for each in whole], agreed)
        common += more
    agreed = {name: x for name, x in _by_name(common).items() if not _is_a_share(x)}
    return Share(
        [],
        [change for change in common if change.name in agreed],
        sorted(names - agreed.keys()),
        since,
        first.unsaved,
        first.left,
        first.program,
        sorted(agreed),
        withheld,
    )


@_decoding()
def _since(data: bytes) -> int:
    if data and data[0] in (_OLDER, VERSION):
        return msgspec.msgpack.decode(memoryview(data)[1:], type=_Head).since
    return read_load(data).since


def _are_alike(ours: list[Change], theirs: list[Change]) -> bool:
    one, other = _values(ours), _values(theirs)
    if one != other and (b"within" in one or b"within" in other):
        with suppress(RecursionError):
            one, other = (
                _values([replace(x, node=unplaced(x.node)) for x in each])
                for each in (ours, theirs)
            )
    return one == other


def _values(changes: list[Change]) -> bytes:
    return msgspec.msgpack.encode([replace(change, base=None) for change in changes])


def _is_a_share(changes: list[Change]) -> bool:
    """Whether it is a list that the step function fills, with its own rank's records."""
    match changes:
        case [Change(is_bodys=True, node=["items", *_])]:
            return True
    return False


class _Put(NamedTuple):
    change: Change
    owner: Any
    kind: Kind
    known: Known | None
    item: Any
    shape: Any  # See `Base`. This is the new process's.


class Restore:
    """Call `prepare` with the changes, and then `apply`. See `merged` for `is_relative`."""

    def __init__(
        self,
        census: Census,
        roots: dict[str, Root],
        saved: Saved,
        is_relative: Callable[[str, int], bool] = lambda *_: True,
        fits: Callable[[Change, Any], bool] = lambda *_: True,
    ) -> None:
        self.restored: set[str] = set()
        self.failed: set[str] = set()
        self.overridden: set[str] = set()  # They began with other values than the saver's did.
        self._saved, self._is_relative, self._fits = saved, is_relative, fits
        self._finder, self._bases = Finder(census, roots, saved), Bases(census)
        self._decoders: list[Decoder] = []
        self._ready: list[_Put] = []

    def prepare(self, changes: list[Change], *, is_edited: bool = False) -> None:
        """Follows all paths now, since they lead through the program as it began."""
        self._decoders.append(decoder := Decoder(self._saved, self._finder.value_at))
        for change in changes:
            try:
                item = decoder.decode(change.node, change.label)
                self._prepare(change, item, is_edited=is_edited)
            except Exception:
                self._note(self.failed, change)

    def _prepare(self, change: Change, item: Any, *, is_edited: bool) -> None:
        (owner, kind, known), key, shape = self._finder.find(change.path), change.key, None
        if not self._fits(change, item):
            raise Gone
        if known:
            is_due = is_edited and change.was_there and not key.startswith("(")
            if is_due and not has_place(owner, known, key):
                raise Gone
            reading = known.readings.get(key)
            if reading and change.first_reading not in ("", repr(reading)):
                return
            theirs = change.base or self._bases.of(owner, known, key)
            ours = self._bases.check(theirs, owner, known, key)
            if credential_in(known, key) and theirs.first != ours.first:
                return
            is_place = key.startswith("(") and key not in (CONTENT, "(value)")
            is_merged = (
                is_place or theirs.shape != ours.shape or known.marks.get(key) == [change.node]
            )
            if theirs.first != ours.first and not is_merged:
                self._note(self.overridden, change)
            shape = ours.shape
        self._ready.append(_Put(change, owner, kind, known, item, shape))

    def refuse_new(self, unfit_in: Callable[[Change, Any], set[str]]) -> dict[str, str]:
        """Fails each change that brings an unfit text which its part lacks. Returns one of each."""
        found = {}
        for change, owner, kind, _, item, _ in self._ready:
            if (unfit := unfit_in(change, item)) and not change.is_quiet:
                now = parts_of(owner, kind, self._saved).values.get(change.key)
                if new := unfit - unfit_in(change, now):
                    found[change.name] = min(new)
        self.failed.update(found)
        return found

    def leave_out(self, names: set[str]) -> None:
        self._ready = [each for each in self._ready if each.change.name not in names]
        self.failed -= names
        self.overridden -= names

    def apply(self) -> None:
        # A generator that is run as far as its `yield` may draw from one of these.
        randoms = [x for x in self._saved.mutable.values() if generators.kind_of(x)]
        states = [generators.get_state(each) for each in randoms]
        self._ready.sort(key=lambda each: {YIELD: 0, PLACE: 2}.get(each.change.key, 1))
        self._guide_generators()
        for change, owner, kind, known, item, ours in self._ready:
            if type(kind) is objects.Weight and change.key == CONTENT and known:
                known.kind = kind = containers.Tensor()
            try:
                theirs = change.base.shape if change.base else None
                item = merged(owner, change.key, item, theirs, ours, self._is_relative)
                kind.put(owner, change.key, item)
            except Exception:
                self._note(self.failed, change)
                continue
            self._note(self.restored, change)
            if known and not change.is_quiet:
                known.carried.add(change.key)
        for decoder in self._decoders:
            with _decoding():
                decoder.finish()
        for each, state in zip(randoms, states, strict=True):
            containers.Random().put(each, CONTENT, state)

    def _guide_generators(self) -> None:
        """A variable may choose the `yield`, by its first value or by its saved one."""
        for change, owner, kind, _, item, _ in self._ready:
            with suppress(Exception):  # `apply` sets each part again, and names what fails.
                if type(kind) is Generator:
                    if change.key == YIELD and item is not None:
                        kind.move_towards(owner, item)
                elif change.key != PLACE and plain_node(item) is not NOT_PLAIN:
                    kind.put(owner, change.key, item)

    def _note(self, names: set[str], change: Change) -> None:
        if not change.is_quiet:
            names.add(change.name)


class Finder:
    def __init__(self, census: Census, roots: dict[str, Root], saved: Saved) -> None:
        self._census, self._roots, self._saved = census, roots, saved
        self._inner: dict[Path, Any] = {}

    def find(self, path: Path) -> tuple[Any, Kind, Known | None]:
        """An object, its kind, and its entry in the census. Raises `Gone`."""
        value = self.value_at(path)
        if len(path) == 1:
            known: Known | None = self._census.roots[str(path[0])]
        else:
            known = self._census.find(value, self._saved)
        if (kind := known.kind if known else kind_of(value)) is None:
            raise Gone
        return value, kind, known

    def value_at(self, path: Path) -> Any:
        outer, key = path[:-1], path[-1]
        try:
            if not outer:
                return self._roots[str(key)].value
            if key == CONTENT and is_a(value := self.value_at(outer), dict):
                return Items(value)
            if outer not in self._inner:
                self._inner[outer] = self._open(outer, by_index=type(key) is int)
            return self._inner[outer][key]
        except (LookupError, TypeError, StopIteration):
            raise Gone from None

    def _open(self, path: Path, *, by_index: bool) -> Any:
        if by_index:
            value = self.value_at(path)
            return (value if type(value) is Items else Items(value)).all()
        parts = parts_of(*self.find(path)[:2], self._saved)
        return parts.values | parts.passages
