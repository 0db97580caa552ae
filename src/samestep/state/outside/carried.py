"""Saves and restores the data that the program carries from pass to pass, outside its state.

When the loop of a resumed worker begins, the program's own variables are as they were in the
unbroken run at that step. What cannot be made so is named, and the job decides what to do.

`census.py` notes what the program has when its loop begins. `changes.py` finds what differs from
that later, and `restoring.py` makes the same changes in a process that has just begun its loop.
"""

import sys
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from numbers import Integral, Number
from typing import Any

import msgspec
import numpy as np
import xxhash

from samestep.core.carried import ALL_STEPS, COPY, MOST_NAMED, NOTHING_SINCE, READ, listed
from samestep.state.outside.after_join import AfterJoin, Source
from samestep.state.outside.census import Census, Known, Path, has_identity, leaves_of, parts_of
from samestep.state.outside.changes import Change, Reads, Search
from samestep.state.outside.encoding import Encoder
from samestep.state.outside.interpreter import CannotSave
from samestep.state.outside.kinds import is_a
from samestep.state.outside.links import Links, as_text
from samestep.state.outside.parts import containers, objects, running
from samestep.state.outside.parts.base import CANNOT_BE_SET, Elements, Items
from samestep.state.outside.restoring import VERSION, Load, Restore, share_of
from samestep.state.outside.roots import Relative, Root, find_roots
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved
from samestep.state.tensors import is_module

_LARGE_BYTES = 256 << 20


class Carried:
    """Make it, and call its methods, while the program's loop waits for a step.

    The loop begins at `step`. `saved` has what `save` gave on each rank, for that step.
    `firsts` are the state's values at `join`, and `links` are those of the worker that it copied.
    `program` is a digest of the source, and `reads` says what the step function can reach.
    """

    def __init__(
        self,
        values: dict[Any, Any],
        saved: Sequence[bytes | None] = (),
        *,
        rank: int = 0,
        size: int = 1,
        program: int = 0,
        step: int = 0,
        joined: AfterJoin | None = None,
        firsts: Iterable[Any] = (),
        links: str = "",
        reads: Callable[[], Reads] = Reads,
    ) -> None:
        self.names: tuple[str, ...] = ()  # What a checkpoint would hold,
        self.unsaved: tuple[str, ...] = ()  # and what it would lack.
        self.lost: dict[str, int] = {}  # What the restore lacked, each up to a step.
        self.first_digest = 0  # Of what was computed from the state between `join` and the loop.
        self._values, self._census, self._modules = values, Census(), frozenset(sys.modules)
        self._since, self._chances, self._has_warned = step, 1, False
        self._unsaved_by_last_save: set[str] = set()
        self._program, self._size, self._reads = program, size, reads
        self._sources: dict[tuple[Path, str], Source] = {}  # Of what was computed after `join`.
        self._whole_numbers: set[tuple[Path, str]] = set()  # Among those.
        self._of_passes: set[str] | None = set()  # Labels, which are kept until the first pass.
        self._of_body: set[str] = set()

        sampler = Sampler(Saved(values))
        reader = joined.read(sampler.saved) if joined else None
        self._relative: Relative = reader.relative if reader else {}
        roots, covered = find_roots(self._relative)
        self._census.roots = known = {key: Known((key,), root.kind) for key, root in roots.items()}
        reached = self._census.take([(roots[x].value, known[x]) for x in roots], sampler, covered)
        self._links = Links(self._census, reached, [*firsts, *sampler.saved.by_name.values()])
        copies, sure = joined.copies.find(reached, sampler) if joined else ([], [])
        self._copy = {COPY} if copies else set()
        places = list(reader.places() if reader else ())
        places += ((value, "", Source.STATE) for value, _ in copies)
        first = self._carry_first_values(places, roots, sampler.saved)
        self._links.apply(links, roots, sampler.saved)
        self._restore(saved, rank, roots, sampler.saved, [each for _, each in sure])
        self._digest_first_values(first, sampler)

    def look(self, *, surely: bool) -> bool:
        """Samples the program's data, at once or ever more seldom. Returns whether it has.

        That is four times while the number of calls doubles, so ranks look in the same steps.
        """
        self._chances += 1
        if looks := surely or self._chances % (1 << (self._chances // 8).bit_length()) == 0:
            self._search(whole=False)
        return looks

    def begin_pass(self) -> None:
        """What has changed before the first pass is the step function's own, such as a cache."""
        if self._of_passes is not None:
            self._search(whole=False)
            self._of_passes = None

    def leave_loop(self) -> None:
        """The last checkpoint is then taken while the program runs other code."""
        for known in self._census.roots.values():
            if isinstance(known.kind, running.Frame):
                known.kind.has_left = True

    def links(self) -> str:
        """For a worker that copies this one's state."""
        return as_text(self._links.find(find_roots(self._relative)[0], Saved(self._values)))

    def save(self) -> bytes:
        """Compares all of the program's data, and returns what has changed."""
        search, roots = self._search(whole=True)
        ended = (x for key, x in self._census.roots.items() if key not in roots and x.carried)
        lacking = search.unsaved | {f"what {str(x.path[0])[:-2]} had" for x in ended}
        if not (search.changes or lacking or search.left):
            return NOTHING_SINCE + b"%d" % self._since if self._since else b""
        load = Load(
            self._since, search.changes, sorted(lacking), sorted(search.left), self._program
        )
        data = bytes([VERSION]) + msgspec.msgpack.encode(load)
        if len(data) > _LARGE_BYTES and not self._has_warned:
            self._has_warned = True
            largest = max(search.changes, key=lambda change: len(msgspec.msgpack.encode(change)))
            _say(
                f"each checkpoint holds {len(data) >> 20:,} MiB that this rank carries outside "
                f"`state`, above all {listed([largest.name])}. If the program can make that again, "
                "keep it on an object with the attribute samestep_scratch = True"
            )
        return data

    def _search(self, *, whole: bool) -> tuple[Search, set[str]]:
        roots, covered = find_roots(self._relative)
        saved = Saved(self._values)
        search = Search(self._census, Sampler(saved), self._modules, whole=whole)
        search.run(roots, covered)
        links = {each.label: each for each in self._links.find(roots, saved)}
        search.changes = [*links.values(), *(x for x in search.changes if x.label not in links)]
        if whole:
            self._unsaved_by_last_save = search.unsaved
        unsaved = search.unsaved | self._unsaved_by_last_save
        self.unsaved = tuple(sorted(unsaved)[:MOST_NAMED])
        marks = self._copy | ({READ} if self._is_read(search) else set())
        self.names = tuple(sorted(_names(search.changes) - unsaved | marks)[:MOST_NAMED])
        return search, set(roots)

    def _is_read(self, search: Search) -> bool:
        """Marks the changes. Returns whether the step function can reach one that a pass made."""
        of_passes = []
        for change in (each for each in search.changes if not each.is_quiet):
            if source := self._sources.get((change.path, change.key)):
                change.size = self._size if Source.SIZE in source else 0
                continue
            if self._of_passes is not None and change.label not in self._of_passes:
                self._of_body.add(change.label)
            change.is_bodys = change.label in self._of_body
            of_passes += [] if change.is_bodys else [change]
        reads = self._reads() if of_passes else Reads()
        return any(reads.cover(*search.owners[each.path], each.key) for each in of_passes)

    def _is_for_another_place(self, change: Change, *, is_one_ranks: bool) -> bool:
        """Whether it was computed after `join` from another world size or rank."""
        source = self._sources.get((change.path, change.key), Source.NONE)
        return change.size not in (0, self._size) or (is_one_ranks and Source.RANK in source)

    def _restore(
        self,
        data: Sequence[bytes | None],
        rank: int,
        roots: dict[str, Root],
        saved: Saved,
        copies: list[Known],
    ) -> None:
        """`copies` are of the restored state, so they are lost unless the checkpoint has them."""
        if (share := share_of(data, rank)) is None:
            return
        self._since = 0  # The job goes on only if nothing is lost, or the user accepts the loss.
        restore = Restore(self._census, roots, saved)
        self._of_passes = {x.label for x in (*share.own, *share.common) if not x.is_bodys}
        is_edited = share.program != self._program
        for changes, are_own in (share.common, False), (share.own, True):
            fitting, is_one_ranks = [], not are_own and share.givers == 1
            for change in changes:
                if self._is_for_another_place(change, is_one_ranks=is_one_ranks):
                    if (change.path, change.key) in self._whole_numbers:
                        continue  # Such as the bounds of a rank's share.
                    restore.failed.update([change.name] if change.size else [])
                fitting.append(change)
            restore.prepare(fitting, are_own=are_own, is_edited=is_edited)
        restore.apply()
        if is_edited:  # Nothing shows whether it was removed, or renamed.
            restore.failed |= restore.gone & _names(share.own)
        given = {(*x.path, x.key)[:2] for x in (*share.own, *share.common)}
        stale = {str(x.path[1]) for x in copies if x.path[:2] not in given and not share.afresh}
        lost = dict.fromkeys(sorted({*restore.failed, *share.unsaved, *stale}), ALL_STEPS)
        if share.since:
            lost |= dict.fromkeys(sorted(restore.restored) or ["the program's data"], share.since)
        self.lost = dict(list(lost.items())[:MOST_NAMED])
        if taken := sorted(_names(share.common) & restore.restored):
            _say(f"the checkpoint lacks this rank's own {listed(taken)}, so it takes the others'")
        if share.afresh:
            _say(f"this rank lacks all or a part of {listed(share.afresh)}, in which ranks differ")
        if restore.gone:
            _say(f"the program has no place for the saved {listed(sorted(restore.gone))}")
        if share.left:
            _say(f"this rank begins {listed(share.left)} afresh, since no checkpoint can hold that")

    def _carry_first_values(
        self, places: Iterable[tuple[Any, str, Source]], roots: dict[str, Root], saved: Saved
    ) -> list[tuple[Any, Known, str]]:
        """Has the numbers at these places saved, with those in their containers and layers."""
        frames = {id(root.value): self._census.roots[key] for key, root in roots.items()}
        todo, seen, found = list(places), set(), []
        for owner, only, source in todo:
            known = frames.get(id(owner)) or self._census.find(owner, saved)
            if known is None or (known, only) in seen or (not only and saved.holds(owner)):
                continue
            seen.add((known, only))
            if type(known.kind) is objects.Weight and not only:
                known.kind = containers.Tensor()
            parts = parts_of(owner, known.kind, saved)
            if not only and not containers.is_container(known.kind):
                todo += ((x, "", source) for x in parts.passages.values() if is_module(owner))
                continue
            for key, item in parts.values.items():
                if only in ("", key) and not key.endswith(CANNOT_BE_SET):
                    leaves = leaves_of(item)
                    todo += ((x, "", source) for _, x in leaves or () if has_identity(x))
                    if leaves is None or any(is_a(leaf, Number | np.bool_) for _, leaf in leaves):
                        known.carried.add(key)
                        found.append((owner, known, key))
                        self._sources[known.path, key] = source
                        self._whole_numbers.update([(known.path, key)] * _is_whole(item))
        return found

    def _digest_first_values(self, first: list[tuple[Any, Known, str]], sampler: Sampler) -> None:
        encoder, total = Encoder(sampler, self._modules, whole=True), xxhash.xxh3_64()
        for owner, known, key in first:
            with suppress(CannotSave):
                item = parts_of(owner, known.kind, sampler.saved).values.get(key)
                total.update(msgspec.msgpack.encode(encoder.encode(item, "", lambda _: ())))
        self.first_digest = total.intdigest() >> 1 if first else 0


def _names(changes: Iterable[Change]) -> set[str]:
    return {change.name for change in changes if not change.is_quiet}


def _is_whole(item: Any) -> bool:
    if type(item) is Elements:
        return "int" in str(item.array.dtype) or "bool" in str(item.array.dtype)
    leaves = item.ends() if type(item) is Items else [x for _, x in leaves_of(item) or ()]
    return all(is_a(leaf, Integral) for leaf in leaves if is_a(leaf, Number))


def _say(words: str) -> None:
    print(f"samestep: {words}", file=sys.stderr, flush=True)
