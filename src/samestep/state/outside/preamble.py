"""Checks the *preamble*, which is the program's code between `join` and its loop.

It sees the job's first state, since the restore waits for the loop. But a worker that has built
another first state may find no checkpoint of step 0. It must then show that its preamble came out
as the job's did.
"""

import dis
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from functools import cache
from types import CodeType, FrameType, SimpleNamespace
from typing import Any

from samestep.core.carried import MADE, MOST_NAMED
from samestep.core.entries import digest_of
from samestep.state.outside import clocks
from samestep.state.outside.census import Census, Known, Opened, Path
from samestep.state.outside.changes import Change
from samestep.state.outside.frames import names_read
from samestep.state.outside.kinds import is_own_code
from samestep.state.outside.modules import ROOT
from samestep.state.outside.parts import containers, objects
from samestep.state.outside.parts.base import CONTENT, Elements
from samestep.state.outside.parts.tables import Cells
from samestep.state.outside.plain import NOT_PLAIN, plain_node
from samestep.state.outside.relative import prints_in
from samestep.state.outside.roots import find_roots
from samestep.state.outside.samples import Sampler
from samestep.state.outside.saved import Saved

UNRECORDED = "?"


class Preamble:
    """Make it in `join`, and call `end` when the loop begins, before the restore."""

    def __init__(self, values: dict[Any, Any], *, saw_first_state: bool = True) -> None:
        self.saw_first_state = saw_first_state
        self._values, self._at_join = values, {(at, x) for _, at, x in _samples(values)}
        self._samples: dict[Path, int] = {}
        self._made: set[Path] = set()

    def end(self) -> None:
        found, at_join, self._at_join = list(_samples(self._values)), self._at_join, set()
        self._samples = {path: sample for path, _, sample in found}
        self._made = {path for path, at, sample in found if (at, sample) not in at_join}

    def record(self) -> list[Change]:
        """What a checkpoint keeps of it. Nothing is restored from these."""
        return [
            Change(f"{MADE}{path!a}", (MADE, *path), "", self._samples[path], is_quiet=True)
            for path in sorted(self._made, key=ascii)
        ]

    def compare(self, saved: Collection[Change]) -> set[str]:
        """The variables that came out otherwise than in a checkpoint, which does not hold them."""
        theirs = {x.path[1:]: x.node for x in saved if is_record(x) and x.path[1:] in self._samples}
        self._made |= theirs.keys()
        restored = {(*x.path, x.key) for x in saved}
        return {
            _variable(path)
            for path, sample in theirs.items()
            if not self.saw_first_state and sample != self._samples[path]
            if restored.isdisjoint(path[: at + 1] for at in range(len(path)))
        }

    def agreement(self, saved: Collection[Change]) -> dict[str, bool]:
        """Call where the program skips its loop, in place of `end`.

        Of the variables that it has yet to use, it says which are as they were before that loop.
        A checkpoint has no sample of what was like something in `join`, as a copy of zeros may be.
        Those parts of a variable are judged by that likeness, under a name of their own.
        """
        theirs = {x.path[1:]: x.node for x in saved if is_record(x)}
        roots, found = find_roots({})[0], dict[str, bool]()
        is_used = cache(_is_used)
        for path, at, sample in _samples(self._values):
            frame, name = roots[str(path[0])].value, _variable(path)
            if type(frame) is not FrameType or not is_used(frame, name):
                continue
            if path in theirs:
                found[name] = found.get(name, True) and sample == theirs[path]
            elif at is None or path[1:] == (name,):  # A library's thread may change the rest.
                name += UNRECORDED
                found[name] = found.get(name, True) and (at, sample) in self._at_join
        return found

    def digests(self) -> dict[str, int]:
        """By variable, for a proof."""
        samples = defaultdict(list)
        for path in self._made:
            samples[_variable(path)].append(self._samples[path])
        names = sorted(samples)[: 8 * MOST_NAMED]
        return {f"{MADE}{name}": digest_of(sorted(samples[name])) for name in names}


def is_record(change: Change) -> bool:
    return change.path[0] == MADE


def _variable(path: Path) -> str:
    return str(path[1])


def _samples(values: dict[Any, Any]) -> Iterable[tuple[Path, object, int]]:
    """Each with its path and its place. An array needs no place, as no other is alike by chance."""
    sampler, (roots, covered) = Sampler(Saved(values)), find_roots({})
    first = [(root.value, Known((key,), root.kind)) for key, root in roots.items() if key != ROOT]
    reached, parts = Census().walk(first, sampler.saved, covered)
    owners = {known: value for value, known in reached}
    weights = (x for x in owners if type(x.kind) is objects.Weight)
    parts += ((x, CONTENT, Elements(owners[x]), None) for x in weights)
    for known, key, item, leaves in parts:
        if known.was_held or type(item) in (containers.Drawn, Cells):
            continue
        if leaves is None:
            with suppress(Exception):  # The program's objects may be in any condition.
                yield (*known.path, key), None, sampler.sample(item) >> 1
        elif type(frame := owners[known]) is FrameType and not _is_read_later(frame, key):
            continue  # Such as a duration that has been printed.
        elif _is_the_programs(owners[known], known) and (found := list(_plain(leaves))):
            yield (*known.path, key), (id(owners[known]), ascii(key)), digest_of(found)


def _is_read_later(frame: FrameType, name: str) -> bool:
    return name in _loaded(frame.f_code, frame.f_lasti)


def _is_used(frame: FrameType, name: str) -> bool:
    """Whether its value is more than printed, before the variable gets another."""
    code, offset = frame.f_code, frame.f_lasti
    if any(name in x.co_names + x.co_freevars for x in code.co_consts if type(x) is CodeType):
        return True
    ahead = (x for x in dis.get_instructions(code) if x.offset >= offset and x.argval == name)
    is_replaced = next((x.opname for x in ahead), "") in ("STORE_NAME", "STORE_FAST")
    return not is_replaced and name in names_read(code, offset, prints_in(code))


@cache
def _loaded(code: CodeType, start: int) -> set[str]:
    """The names that it reads from that offset on, and those that its functions read."""
    listing = list(dis.get_instructions(code))
    back = (x.argval for x in listing if x.offset >= start and x.opcode in dis.hasjrel)
    start = min((start, *back))
    loads = (x.argval for x in listing if x.offset >= start and "LOAD" in x.opname)
    names = {x for each in loads for x in (each if type(each) is tuple else [each])}
    inner = (_loaded(each, 0) for each in code.co_consts if type(each) is CodeType)
    return {x for x in names if type(x) is str}.union(*inner)


def _is_the_programs(owner: Any, known: Known) -> bool:
    """A library's objects hold timings and the like."""
    is_plain = type(owner) in (FrameType, SimpleNamespace) or containers.is_container(known.kind)
    return is_plain or type(known.kind) is not objects.Instance or is_own_code(type(owner))


def _plain(leaves: Iterable[tuple[Any, Any]]) -> Iterator[Any]:
    for _, leaf in leaves:
        node = leaf.shape if type(leaf) is Opened else plain_node(leaf)
        if node is not NOT_PLAIN and not clocks.is_reading(leaf):
            yield node
