"""How a machine's workers agree on the parameters whose update they share.

The workers *meet*: each brings a note, waits for the others, and gets all their notes. A
parameter's update is shared only if every worker has the bits of the machine's copy of it (see
`one_copy`), and all of them were about to make the same update. Each worker updates any other
parameter by itself, as in the plain loop. So a rank whose program has changed something gets the
result that the plain loop would have given it.

All workers must hold the same number of meetings. So every choice that affects that number is made
from the notes, which they all see.
"""

import os
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from samestep.core.errors import Exit
from samestep.core.messages.meeting import Meet, Met
from samestep.system import _forks
from samestep.torch.shared.entries import Entry, Form
from samestep.torch.shared.one_copy import OneCopy, size_of
from samestep.torch.shared.pieces import whole_share
from samestep.transport.memory import Region, region_of
from samestep.worker.machine_memory import MachineMemory
from samestep.worker.session import Session

# What has fallen out of the machine's copy is put back only this often. That costs more than an
# update does, and the program may be writing to it at every step.
_RENEWAL_STEPS = 16


class _Note(msgspec.Struct, array_like=True):
    layout: int  # A digest of where the entries lie.
    plan: int  # A digest of everything else that decides their update.
    has_memory: bool
    wants_filling: bool
    equal: set[int]  # The entries that have the bits of the machine's copy.
    norms: dict[int, float]


_decode = msgspec.msgpack.Decoder(_Note).decode


class SharingPlan(NamedTuple):
    shared: dict[int, Entry]  # The entries that the workers update together.
    norms: dict[int, float]  # The norms of the gradients that the workers have computed.


class Sharing:
    def __init__(self, session: Session) -> None:
        self.copy: OneCopy | None = None
        self.index, self.count = 0, 1
        """This worker's place among those at the last meeting."""
        self._session = session
        self._forms: list[Form] = []
        self._layout = 0

    @contextmanager
    def together(
        self,
        step: int,
        entries: list[Entry],
        due: dict[int, Entry],
        plan: object,
        norms: dict[int, float],
    ) -> Iterator[SharingPlan]:
        """Inside the block, this worker writes its share of the update to `copy`.

        `due` has the entries that this step changes. When the block has ended, those that were
        shared have their new values.
        """
        self._lay_out(entries)
        renews = step % _RENEWAL_STEPS == 0
        equal = self._equal(entries, renews=renews)
        wants = len(equal) < len(entries) and (renews or self.copy is None)
        note = _Note(self._layout, _digest(plan), self.copy is not None, wants, equal, norms)
        met, notes = self._meet(note, due)
        if not _same([each.layout for each in notes]):
            self._use(None)  # No worker writes to it again, so the tensors can stay in it.
        elif any(each.wants_filling for each in notes):
            self._fill(entries, notes)
            note.equal = self._equal(entries, renews=True)
            note.wants_filling = False
            met, notes = self._meet(note, due)
        shared = {}
        if _same([(each.layout, each.plan) for each in notes]):
            norms = {index: norm for each in notes for index, norm in each.norms.items()}
            if met.writing:
                equal = set.intersection(*(each.equal for each in notes))
                shared = {index: entry for index, entry in due.items() if index in equal}
        try:
            yield SharingPlan(shared, norms)
        except BaseException:
            if met.writing:
                # The shared weights are half updated. Exit, so that the program cannot catch
                # the error and go on.
                traceback.print_exc()
                os._exit(Exit.FAILED)
            raise
        if met.writing:
            self._session.meet(Meet())
            if self.copy is not None:
                self.copy.catch_up(shared)

    def stay_away(self) -> None:
        """Call in place of `together`. The others may then update the copy without this worker."""
        if self.copy is not None:
            self.copy.stop_following()
        self._use(None)

    def _use(self, memory: MachineMemory | None) -> None:
        """Begins a new copy in that memory. A forked child must not see later updates to it."""
        self.copy = copy = None if memory is None else OneCopy(self._forms, memory)
        _forks.keep_at_fork(*((copy.memory.address, copy.followable_bytes) if copy else (0, 0)))

    def _lay_out(self, entries: list[Entry]) -> None:
        forms = [entry.form for entry in entries]
        if forms != self._forms:
            self._forms, self._layout = forms, _digest(forms)
            self._use(None)

    def _equal(self, entries: list[Entry], *, renews: bool) -> set[int]:
        if self.copy is None or self._session.state is None:
            return set()
        equal = self.copy.equal_entries(entries)
        for index in sorted(equal) if renews else ():
            self.copy.follow(index, entries[index], self._session.state)
        return equal

    def _meet(self, note: _Note, due: dict[int, Entry]) -> tuple[Met, list[_Note]]:
        is_ready = not note.wants_filling and not note.equal.isdisjoint(due)
        met, _ = self._session.meet(Meet(msgspec.msgpack.encode(note), writing=is_ready))
        self.index, self.count = met.index, len(met.notes) or 1
        return met, list(map(_decode, met.notes))

    def _fill(self, entries: list[Entry], notes: list[_Note]) -> None:
        """Fills the cells of the entries whose bits no worker has.

        Another worker may die at any point of this. The entries that it did not fill then fail the
        next comparison, and stay unshared until the next renewal.
        """
        unused = set(range(len(entries))).difference(*(note.equal for note in notes))
        if not all(note.has_memory for note in notes):
            self._hand_out_memory([note.has_memory for note in notes])
        if self.copy is not None:
            sizes = {index: size_of([self._forms[index]]) for index in sorted(unused)}
            for index in whole_share(sizes, self.index, self.count):
                self.copy.fill(index, entries[index])
        self._session.meet(Meet())

    def _hand_out_memory(self, have: list[bool]) -> None:
        """Gives every worker the machine's memory. `have` says which of them have it already."""
        brought = None
        if self.index == (have.index(True) if any(have) else 0):
            if self.copy is None:
                self._use(MachineMemory.create(size_of(self._forms)))
            assert self.copy is not None
            brought = self.copy.memory.shared
        _, given = self._session.meet(Meet(), brought)
        if self.copy is None and given is not None and (lent := region_of(given)):
            self._use(MachineMemory(Region(os.dup(lent.fileno()))))
        if not any(have):
            if self.copy is not None:
                self.copy.memory.reserve(self.index, self.count)
            # Wait until all have reserved their share, since a page that is being written to cannot
            # be made a huge page.
            self._session.meet(Meet())


def _same(values: list[object]) -> bool:
    return len(set(values)) == 1


def _digest(value: object) -> int:
    return xxh3_64_intdigest(repr(value).encode())
