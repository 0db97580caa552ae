"""Saves and restores the data that the program carries from pass to pass, outside its state.

When the loop of a resumed worker begins, the program's own variables are as they were in the
unbroken run at that step. What cannot be made so is named, and the job decides what to do.

`census.py` notes what the program has when its loop begins. `changes.py` finds what differs from
that later, and `restoring.py` makes the same changes in a process that has just begun its loop.
"""

import sys
import threading
import time
import weakref
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import cached_property, partial
from types import ModuleType
from typing import Any

import msgspec
from xxhash import xxh3_64_intdigest

from samestep.core.carried import (
    ALL_STEPS,
    MADE,
    MOST_NAMED,
    NOTHING_SINCE,
    OLDER,
    READ,
    UNKNOWN_PYTHON,
    WAIT,
    listed,
)
from samestep.core.entries import digest_of
from samestep.core.keepers import REST
from samestep.state.outside import common, modules, older
from samestep.state.outside.census import Census, Known, Path, Reached
from samestep.state.outside.changes import Change, Compared, Reads, Search
from samestep.state.outside.effects.lost import LostEffects
from samestep.state.outside.encoding import Encoder
from samestep.state.outside.foresight.options import options_off
from samestep.state.outside.foresight.writes import Foresight, Wait
from samestep.state.outside.former_outputs import FormerOutputs
from samestep.state.outside.frames import names_read, names_read_after_loop
from samestep.state.outside.interpreter import IS_KNOWN, CannotSave
from samestep.state.outside.judge import Judge
from samestep.state.outside.kinds import is_a
from samestep.state.outside.links import Links, as_text
from samestep.state.outside.loop_places import places_of_loop
from samestep.state.outside.made_texts import MadeTexts, made_for_one_rank
from samestep.state.outside.parts import running
from samestep.state.outside.parts.base import Elements
from samestep.state.outside.parts.handlers import Handler
from samestep.state.outside.parts.held import (
    NATIVE,
    Bar,
    find_held,
    find_reached,
    is_held,
    without_settings,
)
from samestep.state.outside.parts.process import codes_in
from samestep.state.outside.preamble import Preamble, is_record
from samestep.state.outside.relative import FirstStep, prints_in
from samestep.state.outside.restoring import (
    VERSION,
    Finder,
    Load,
    Restore,
    Share,
    is_load,
    read_load,
    share_of,
)
from samestep.state.outside.roots import Root, find_roots, stack_of
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved
from samestep.state.outside.timings import Timings
from samestep.state.outside.unsealed import harmless
from samestep.system import seals

_LARGE_BYTES = 256 << 20


class Carried:
    """Make it, and call its methods, while the program's loop waits for a step.

    The loop begins at `step`. `saved` has what `save` gave on each rank, for that step.
    `firsts` are the state's values at `join`, and `links` are those of the worker that it copied.
    `program` is a digest of the source, and `reads` says what the step function can reach.
    `handlers` gives those of the signals that have come. `job` is the job's id.
    `inputs` are the texts of the files of settings. `declared` has the state's keys at `join`.
    """

    def __init__(
        self,
        values: dict[Any, Any],
        saved: Sequence[bytes | None] = (),
        *,
        rank: int = 0,
        program: int = 0,
        step: int = 0,
        preamble: Preamble | None = None,
        firsts: Iterable[Any] = (),
        links: str = "",
        reads: Callable[[], Reads] = Reads,
        size: int = 1,
        handlers: Callable[[], Iterable[Any]] = tuple,
        job: str = "",
        inputs: Iterable[bytes] = (),
        declared: Collection[str] = (),
    ) -> None:
        self.names: tuple[str, ...] = ()  # What a checkpoint would hold,
        self.unsaved: tuple[str, ...] = ()  # and what it would lack.
        self.kept: dict[str, int | None] = {}  # What this rank keeps. See `Keepers.holders`.
        self.needed: set[str] = set()  # All those names, however many.
        self.handed_over: tuple[str, ...] = ()  # What the step function changes and the loop uses.
        self.judged: set[str] = set()  # The last words of all that the last search has named.
        self.results: set[str] = set()  # Unsaved data that the code after the loop names.
        self.lost: dict[str, int] = {}  # What the restore lacked, each up to a step.
        self._values, self.census, self._modules = values, Census(), frozenset(sys.modules)
        self._places = common.Places(self.census)
        self._since, self._chances, self._has_warned = step, 1, False
        self._unsaved_by_last_save: set[str] = set()
        self._program, self._preamble, self._reads = program, preamble, reads
        self._of_passes: set[str] | None = set()  # Labels, which are kept until the first pass.
        self._of_body: set[str] = set()
        self._declared = declared
        self._borrowed: dict[str, int | None] = {}  # See `Load`. Each has its first digest.
        self._is_touched = False  # See `note_touched`. The next search clears it.
        self._reads_more = False  # Whether the step function may read data that is not compared.

        sampler = Sampler(Saved(values))
        self._first_step, self._size, self._lock = FirstStep(), size, threading.RLock()
        self._relative = self._first_step.counts
        self._held = find_held(
            stack_of(find_roots(self._relative, {})[0]), self._first_step.counts_from, sampler.saved
        )
        self._effects = LostEffects(self._held)
        roots, covered = find_roots(self._relative, self._held)
        frames = {key: x.value for key, x in roots.items() if type(x.kind) is running.Frame}
        self._waits = [(each.f_code, each.f_lasti) for each in frames.values()]
        self.census.roots = known = {key: Known((key,), root.kind) for key, root in roots.items()}
        self._lines = [
            Wait(x.f_code, x.f_lineno, known[key], options_off(x)) for key, x in frames.items()
        ]
        reached = self.census.take([(roots[x].value, known[x]) for x in roots], sampler, covered)
        self._links = Links(self.census, reached, [*firsts, *sampler.saved.by_name.values()])
        self._unseen_by_older = older.unseen(self._waits, self.census) if IS_KNOWN else []
        self._unseen_by_older += older.never_saved(reached, sampler)
        self._texts = MadeTexts(self.census, job, inputs)
        roots = self._add_reached(reached, sampler)
        me = weakref.proxy(self)
        self._judge = Judge(
            self.census, self._waits, self._first_step, self._effects, handlers, lambda: me.tallies
        )
        modules.ImportWatch(self._note_import)
        self._links.apply(links, roots, sampler.saved)
        if share := share_of(saved, rank, self._any_will_do):
            self._restore(saved, share, rank, roots, sampler.saved)
        if step and IS_KNOWN and not any(each and each[0] == VERSION for each in saved):
            words = {x.word for x in (*share.own, *share.common) if not x.is_quiet} if share else ()
            bars = [".".join((*x.name, "n")) for x in self._held.values() if type(x) is Bar]
            lacking = older.lacking(self._waits, bars + (share.left if share else []), words)
            lacking += self._unseen_by_older
            if writers := older.writers_in(share.left if share else ()):
                self._search(whole=False)  # Restored data may say that it was made anew.
                stale = (x for x in writers if self._effects.deciders[x.rpartition(".")[2]])
                lacking += (OLDER + listed([name]) for name in stale)
            self.lost |= dict.fromkeys(lacking[:MOST_NAMED], ALL_STEPS)

    def _add_reached(self, reached: Reached, sampler: Sampler) -> dict[str, Root]:
        """Returns all roots. These come last, so that they change the path of no other data."""
        paths = [(value, known.path) for value, known in reached]
        more = find_reached(paths, self._held.values(), sampler.saved)
        self._held = self._held | more
        roots, covered = find_roots(self._relative, self._held)
        self.census.roots |= {key: Known((key,), kind) for key, kind in more.items()}
        self.census.take([(roots[x].value, self.census.roots[x]) for x in more], sampler, covered)
        return roots

    def _note_import(self, name: str, module: ModuleType) -> None:
        """Any thread may call it, so it does not read the state."""
        with self._lock:
            saved = Saved({})
            known = self.census.enter(module, (modules.ROOT, name), saved, is_passage=True)
            self.census.take_apart(module, known, Sampler(saved))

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

    def note_touched(self) -> None:
        """A pass has changed something that the step function can reach, data or not."""
        self._is_touched = True

    def look_if_touched(self) -> None:
        if self._is_touched:
            self._search(whole=False)

    def leave_loop(self) -> None:
        """The last checkpoint is then taken while the program runs other code."""
        self._is_touched, self._effects.has_left = False, True
        for known in self.census.roots.values():
            if isinstance(known.kind, running.Frame):
                known.kind.has_left = True

    def links(self) -> str:
        """For a worker that copies this one's state."""
        return as_text(
            self._links.find(find_roots(self._relative, self._held)[0], Saved(self._values))
        )

    def is_read(self, *, compares_all: bool = False) -> bool:
        """Whether the step function can reach data that a pass has changed, as things stand."""
        self._search(whole=False, in_full=self._reads(), compares_all=compares_all)
        return READ in self.names

    def foreseen(self, rank: int, size: int) -> set[str]:
        """The data that this rank may come to keep, with no other rank to tell of it."""
        names = self.foresight.names(rank, size, self._wanted)
        return {name for name in names if not self._timings.has_number(name)}

    @property
    def givable(self) -> Collection[str]:
        """The names that another rank could take from this one, if it had the same there."""
        return self._places.names

    def digests(self) -> dict[str, int]:
        """Of that data as it is now. This makes no search."""
        return self._places.digests(self.finder(), self._digest)

    def finder(self) -> Finder:
        return self._places.finder(lambda: find_roots(self._relative, self._held)[0])

    def search(self) -> tuple[list[Compared], bool]:
        """Compares all data in full. Also says whether any variable has moved with the state."""
        search = self._search(whole=False, compares_all=True)[0]
        return search.compared, any(map(self._links.is_link, search.changes))

    @cached_property
    def tallies(self) -> tuple[str, ...]:
        """The last words of what the step function adds to, and reads back."""
        codes = (x for code in self._reads().codes for x in codes_in(code))
        words = {word for code in codes for word in (*code.co_names, *code.co_freevars)}
        held = {each.name[-1] for each in self._held.values() if each.is_advanced_by(words)}
        return tuple(sorted(self.foresight.tallies() | held))

    @cached_property
    def foresight(self) -> Foresight:
        return Foresight(self.census, self._lines, self._reads().codes)

    def save(self, only: Collection[str] = ()) -> bytes:
        """Compares all of the program's data, and returns what has changed, or `only` these."""
        search, roots = self._search(whole=True)
        self._texts.note(search)
        if only:
            labels = {x.label for each in common.by_name(search, only).values() for x in each}
            changes = [each for each in search.changes if each.label in labels]
            return _encoded(Load(0, changes, [], [], self._program))
        ended = (x for key, x in self.census.roots.items() if key not in roots and x.carried)
        lacking = search.unsaved | {f"what {str(x.path[0])[:-2]} had" for x in ended}
        changes = search.changes + (self._preamble.record() if self._preamble else [])
        changes += self._judge.place
        # Empty data does not say which version has saved it.
        if not (changes or lacking or search.sinks or self._unseen_by_older):
            return NOTHING_SINCE + b"%d" % self._since if self._since else b""
        load = Load(
            self._since, changes, sorted(lacking), sorted(_names(search.sinks)), self._program
        )
        load.borrowed = sorted(self._borrowed)
        data = _encoded(load)
        if len(data) > _LARGE_BYTES and not self._has_warned:
            self._has_warned = True
            largest = max(search.changes, key=lambda change: len(msgspec.msgpack.encode(change)))
            _say(
                f"each checkpoint holds {len(data) >> 20:,} MiB that this rank carries outside "
                f"`state`, above all {listed([largest.name])}. If the program can make that again, "
                "keep it on an object with the attribute samestep_scratch = True"
            )
        return data

    def _search(
        self, *, whole: bool, in_full: Reads | None = None, compares_all: bool = False
    ) -> tuple[Search, set[str]]:
        roots, covered = find_roots(self._relative, self._held)
        saved = Saved(self._values)
        sampler = Sampler(saved)
        uses = self._judge.uses_results
        new = partial(Search, self.census, sampler, self._modules, whole=whole, uses_results=uses)
        search = new(compares_all=compares_all)
        with self._lock:
            search.run(roots, covered, in_full)
            if whole and (hosts := search.hosts()):
                search = new(hosts=hosts)
                search.run(roots, covered)
        self._judge.exempt(search, lambda name: self._timings.has_number(name))
        self._effects.look(search, stack_of(roots), has_run=self._of_passes is None)
        links = {each.label: each for each in self._links.find(roots, saved)}
        search.changes = [*links.values(), *(x for x in search.changes if x.label not in links)]
        read = self._read(search)
        self._judge.settle(search, roots)
        if whole:
            self._unsaved_by_last_save = search.unsaved
        unsaved = search.unsaved | self._unsaved_by_last_save
        self.unsaved = tuple(sorted(unsaved)[:MOST_NAMED])
        marks = {READ} if read else set()
        self.kept, compared = self._kept(search, sampler, unsaved, read)
        # A sink that restored data says is there would be the donor's own.
        has_sink = any(x.label not in search.items and x.label not in links for x in search.changes)
        self._reads_more |= any(x.label in read and x.name not in compared for x in search.changes)
        is_whole = not (unsaved or self._reads_more or has_sink or self._judge.place)
        self._places.note(search, compared if is_whole else (), roots)
        self.names = tuple(sorted(_names(search.changes) - unsaved | marks)[:MOST_NAMED])
        of_body = {x.name for x in search.changes if x.is_bodys} & self.kept.keys()
        used = (name for name in of_body if name.rpartition(".")[2] not in self._only_printed)
        self.handed_over = tuple(sorted(used))
        self.judged = {x.rpartition(".")[2] for x in (*self.kept, *_names(search.sinks))}
        refused = _names(search.refused)
        self.results |= {x for x in refused if x.rpartition(".")[2] in self._wanted_at_the_end}
        self.results &= unsaved
        return search, set(roots)

    def _kept(
        self, search: Search, sampler: Sampler, unsaved: set[str], read: set[str]
    ) -> tuple[dict[str, int | None], set[str]]:
        """What only the step function changes and names, such as a cache, needs no keeper.

        Also returns the names that only passes change, and of which nothing may differ unseen.
        """
        own = set[str]()
        parts: dict[str, list[tuple[str, int]]] = defaultdict(list)
        of_handlers = [x.path for x in self.census.all() if type(x.kind) is Handler]
        for change in (x for x in search.changes if not (x.is_quiet or x.name in unsaved)):
            word, item = change.name.rpartition(".")[2], search.items.get(change.label, change.node)
            if self._judge.is_cache(change):
                continue
            is_number = is_a(item, int | float) and word == change.key
            is_timing = is_number and self._timings.has_number(change.name)
            # Beside unsaved data, the loss of a keeper could end the job.
            if is_timing and (unsaved or change.label not in search.were_none):
                continue
            # A rank may leave with a log of its step function or a handler, a cache, or timings.
            is_log = (change.is_bodys or change.label in read) and word in self._only_printed
            is_log |= change.is_bodys and word not in self._wanted
            is_log |= is_held(change.path) and change.is_bodys and word not in self.tallies
            is_log |= any(change.path[: len(each)] == each for each in of_handlers)
            item = without_settings(item) if change.key.endswith(NATIVE) else item
            may_differ = is_log or is_timing or self._timings.may_hold(change.name)
            own.update([change.name] * (may_differ or change.is_bodys))
            parts[change.name] += (
                [] if may_differ else [(change.label, self._digest(change.name, item, sampler))]
            )
        digests = {name: digest_of(sorted(each)) for name, each in sorted(parts.items())}
        firsts = ((name, first) for name, first in self._borrowed.items() if name in digests)
        self._borrowed = {x: digests[x] for x, first in firsts if first in (None, digests[x])}
        found = [(x, None if x in self._borrowed else digest) for x, digest in digests.items()]
        rest = [digest for _, digest in found[MOST_NAMED:]]
        more = {REST: digest_of(rest) if any(rest) else None} if rest else {}
        self.needed = set(parts)
        return dict(found[:MOST_NAMED]) | more, self.needed - own

    @cached_property
    def _wanted(self) -> set[str]:
        """The variables and attributes that the loop or the code after it names."""
        return {name for code, offset in self._waits for name in names_read(code, offset)}

    @cached_property
    def _wanted_at_the_end(self) -> set[str]:
        return {name for wait in self._waits for name in names_read_after_loop(*wait)}

    @cached_property
    def _only_printed(self) -> set[str]:
        return self._wanted.difference(*(names_read(x, at, prints_in(x)) for x, at in self._waits))

    @cached_property
    def _timings(self) -> Timings:
        return Timings.of_program()

    def _digest(self, name: str, item: Any, sampler: Sampler) -> int:
        """Of all that a checkpoint would hold of it, so it is the same in any process."""

        def path_of(value: Any) -> Path | None:
            return known.path if (known := self.census.find(value, sampler.saved)) else None

        if type(item) is Elements:
            return sampler.digest(item)  # This makes no copy.
        try:
            given = sampler, self._modules, self.census
            encoder = Encoder(
                *given, whole=True, is_for_digest=True, timed_keys=self._timings.keys_in(name)
            )
            node = encoder.encode(item, "", path_of)
        except CannotSave:  # The next checkpoint names it.
            return 0
        return xxh3_64_intdigest(msgspec.msgpack.encode(node))

    def _read(self, search: Search) -> set[str]:
        """Marks the changes. Returns those that a pass made and the step function can reach."""
        changes = [each for each in (*search.changes, *search.refused) if not each.is_quiet]
        if self._of_passes is not None:
            self._of_body |= {each.label for each in changes} - self._of_passes
        is_touched, self._is_touched = self._is_touched, False
        suspects = [x for x in changes if is_touched or x.label not in self._of_body]
        reads = self._reads() if suspects else Reads()
        read = {x.label for x in suspects if reads.cover(*search.owners[x.path], x.key)}
        # Nothing shows what a library's code reads.
        read |= {x.label for x in suspects if is_held(x.path)}
        if read <= self._of_body:  # Nothing else explains the touch, so a pass has changed these.
            self._of_body -= read
        for change in changes:
            change.is_bodys = change.label in self._of_body
        return read - {each.label for each in search.refused}

    def _restore(
        self,
        data: Sequence[bytes | None],
        share: Share,
        rank: int,
        roots: dict[str, Root],
        saved: Saved,
    ) -> None:
        self._since = 0  # The job goes on only if nothing is lost, or the user accepts the loss.
        if not IS_KNOWN:
            self.lost = {UNKNOWN_PYTHON: ALL_STEPS} if any(map(is_load, filter(None, data))) else {}
            return
        is_of_one = bool(share.common) and len(data) == 1
        if is_of_one:  # One rank agrees with itself on everything.
            share = share.without(made_for_one_rank(share.common))
        self._borrowed = dict.fromkeys(share.borrowed)
        restore = Restore(self.census, roots, saved, self._first_step.may_bound, self._texts.fit)
        self._of_passes = {x.label for x in (*share.own, *share.common) if not x.is_bodys}
        is_edited = share.program != self._program
        used = set(filter(None, data if share.common else data[rank : rank + 1]))
        is_trusted = all(map(seals.is_trusted, filter(is_load, used)))
        given = [*share.own, *share.common]
        changes = [each for each in given if not is_record(each) and each.name != WAIT]
        if is_trusted:
            for name in sorted({str(x.path[1]) for x in changes if x.path[0] == modules.ROOT}):
                modules.import_own(name)
        elif changes:
            finder = Finder(self.census, roots, saved)
            places = places_of_loop(stack_of(roots).frames)
            changes = harmless(changes, finder, saved, places, self._links.is_link, self._declared)
        for each in (x for x in changes if type(x.node) is float and x.key == x.word):
            each.node = time.monotonic() if self._timings.is_reading(each.name) else each.node
        restore.prepare(changes, is_edited=is_edited)
        unfit_in = partial(self._texts.maybe_of_rank_0, saved=saved)
        zeros = restore.refuse_new(unfit_in) if is_of_one else {}
        failed = [each for each in changes if each.name in restore.failed]
        restore.leave_out(_names(self._judge.caches_with(failed, changes)))
        restore.apply()
        FormerOutputs(self._texts.former.found).watch()
        if not self._judge.waits_as(given):
            restore.failed.add(WAIT)
        restore.failed |= self._taken_over(data, share.afresh, rank).union(share.withheld)
        other = self._preamble.compare([*share.own, *share.common]) if self._preamble else ()
        stale = {MADE + name for name in other}
        lost = dict.fromkeys(sorted({*restore.failed, *share.unsaved, *stale}), ALL_STEPS)
        if share.since:
            lost |= dict.fromkeys(sorted(restore.restored) or ["the program's data"], share.since)
        self.lost = dict(list(lost.items())[:MOST_NAMED])
        if taken := sorted(_names(share.common) & restore.restored - restore.failed):
            _say(f"the checkpoint lacks this rank's own {listed(taken)}, so it takes the others'")
        for name in sorted(zeros.keys() & restore.failed)[:MOST_NAMED]:
            sign = "0 may be" if "0" in zeros[name] else "1 may come from"
            _say(f"`{name}` holds {zeros[name]!r:.80}, whose {sign} the rank of the one worker")
        if share.afresh:
            _say(f"this rank lacks all or a part of {listed(share.afresh)}, in which ranks differ")
        if overridden := sorted(restore.overridden & _names(share.own)):
            _say(f"the restore overrides {listed(overridden)}, which this run began otherwise")
        if share.left:
            _say(f"this rank begins {listed(share.left)} afresh, since no checkpoint can hold that")

    def _any_will_do(self, pair: list[list[Change]]) -> bool:
        """A slot has one result on any rank. And records may differ only in their timings."""
        first, reads = pair[0][0], self._reads()
        if any(each.is_bodys or each.is_quiet for each in pair[0]):
            return False
        if first.name.rpartition(".")[2] in {*reads.names, *reads.variables}:
            return True
        ours, theirs = ([_outline(each.node) for each in changes] for changes in pair)
        return ours == theirs and self._timings.has_some(first.name)

    def _taken_over(self, data: Sequence[bytes | None], lacking: list[str], rank: int) -> set[str]:
        """What another rank has kept so far, and only this new one would go on with."""
        names = set(lacking) and self.foreseen(rank, self._size).intersection(lacking)
        return {
            name
            for other, each in enumerate(data if names else ())
            for name in names & _names(read_load(each or b"").changes)
            if name not in self.foreseen(other, self._size)
        }


def _encoded(load: Load) -> bytes:
    load.seal = seals.BLANK
    return seals.sealed(bytes([VERSION]) + msgspec.msgpack.encode(load))


def _names(changes: Iterable[Change]) -> set[str]:
    return {change.name for change in changes if not change.is_quiet}


def _outline(node: Any) -> Any:
    if type(node) is dict:
        return {key: _outline(item) for key, item in node.items()}
    return [*map(_outline, node)] if type(node) is list else float if type(node) is float else node


def _say(words: str) -> None:
    print(f"samestep: {words}", file=sys.stderr, flush=True)
