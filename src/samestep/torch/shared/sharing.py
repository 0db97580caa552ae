"""How a machine's workers agree on the parameters whose update they share.

The workers *meet*: each brings a note, waits for the others, and gets all their notes. A
parameter's update is shared only if every worker is attached to the machine's copy of it (see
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
from samestep.system.written_pages import can_tell_writes
from samestep.torch.shared.entries import Entry, Form
from samestep.torch.shared.one_copy import OneCopy, SharedPlace, lay_out
from samestep.torch.shared.pieces import whole_share
from samestep.transport.memory import Region, region_of
from samestep.worker.machine_memory import MachineMemory
from samestep.worker.session import Session

# Attaching costs more than an update does. So while the program keeps writing to a parameter, the
# wait before each new try doubles. It starts again once the parameter was left alone for a while.
_LONGEST_WAIT_STEPS = 1024
_QUIET_STEPS = 16


class _Note(msgspec.Struct, array_like=True):
    layout: int  # A digest of where the entries lie.
    plan: int  # A digest of everything else that decides their update.
    has_memory: bool
    attached: set[int]
    wanted: set[int]  # The entries to which it would like to attach.
    norms: dict[int, float]


_decode = msgspec.msgpack.Decoder(_Note).decode


class SharingPlan(NamedTuple):
    shared: set[int]  # The entries that the workers update together.
    norms: dict[int, float]  # The norms of the gradients that the workers have computed.


class Sharing:
    def __init__(self, session: Session) -> None:
        self.copy: OneCopy | None = None
        self.index, self.count = 0, 1
        """This worker's place among those at the last meeting."""
        self._session = session
        self._forms: list[Form] = []
        self._places: list[SharedPlace] = []
        self._layout = 0
        # By entry, the step of the last try to attach to it, and how many steps to wait for the
        # next.
        self._tries: dict[int, tuple[int, int]] = {}
        os.register_at_fork(before=self._before_fork)

    @contextmanager
    def together(
        self, step: int, entries: list[Entry], plan: object, norms: dict[int, float]
    ) -> Iterator[SharingPlan]:
        """Inside the block, this worker writes its share of the update to `copy`.

        When the block has ended, every worker of the machine has written its share.
        """
        note = self._note(step, entries, plan, norms)
        met, notes = self._meet(note)
        if any(each.wanted for each in notes) and _same([each.layout for each in notes]):
            self._attach(step, entries, notes)
            met, notes = self._meet(self._note(step, entries, plan, norms, wanting=False))
        if not _same([each.layout for each in notes]):
            # No worker writes to that memory again, so the tensors can stay in it.
            self.copy = None
        shared: set[int] = set()
        if _same([(each.layout, each.plan) for each in notes]):
            norms = {index: norm for each in notes for index, norm in each.norms.items()}
            if met.writing:
                shared = set.intersection(*(each.attached for each in notes))
        try:
            yield SharingPlan(shared, norms)
        except BaseException:
            if met.writing:
                # The shared weights are half updated. Exit, so that the program cannot catch the
                # error and go on.
                traceback.print_exc()
                os._exit(Exit.FAILED)
            raise
        if met.writing:
            self._session.meet(Meet())

    def _before_fork(self) -> None:
        """Makes the weights private, so that a forked child does not see later updates."""
        if self.copy is not None:
            self.copy.keep_attached()

    def _note(
        self,
        step: int,
        entries: list[Entry],
        plan: object,
        norms: dict[int, float],
        *,
        wanting: bool = True,
    ) -> _Note:
        forms = [entry.form for entry in entries] if can_tell_writes() else []
        if forms != self._forms:
            self._forms, self._places, self._layout = forms, lay_out(forms), _digest(forms)
            self.copy, self._tries = None, {}
        attached: set[int] = set()
        if self.copy is not None:
            for index in self.copy.detach_changed(entries):
                if step - self._tries[index][0] > _QUIET_STEPS:
                    del self._tries[index]
            attached = set(self.copy.attached)
        others = set(range(len(forms))) - attached if wanting else set()
        wanted = {index for index in others if step >= sum(self._tries.get(index, ()))}
        return _Note(self._layout, _digest(plan), self.copy is not None, attached, wanted, norms)

    def _meet(self, note: _Note) -> tuple[Met, list[_Note]]:
        is_ready = bool(note.attached) and not note.wanted
        met, _ = self._session.meet(Meet(msgspec.msgpack.encode(note), writing=is_ready))
        self.index, self.count = met.index, len(met.notes)
        return met, list(map(_decode, met.notes))

    def _attach(self, step: int, entries: list[Entry], notes: list[_Note]) -> None:
        """Fills the machine's copy of the wanted entries, and attaches this worker to them.

        Another worker may die at any point of this. The entries that it did not fill then fail the
        comparison in `OneCopy.attach`, and stay unshared until a later try.
        """
        wanted = set.union(*(note.wanted for note in notes))
        unused = sorted(wanted.difference(*(note.attached for note in notes)))
        if not all(note.has_memory for note in notes):
            self._hand_out_memory([note.has_memory for note in notes])
        if self.copy is not None:
            sizes = {index: len(self._places[index].span) for index in unused}
            for index in whole_share(sizes, self.index, self.count):
                self.copy.fill(index, entries[index])
        self._session.meet(Meet())
        if self.copy is not None:
            wanted.difference_update(self.copy.attached)
            for index in wanted:
                _, wait = self._tries.get(index, (0, 1))
                self._tries[index] = step, min(2 * wait, _LONGEST_WAIT_STEPS)
            if wanted and self._session.state is not None:
                self.copy.attach(
                    {each: entries[each] for each in sorted(wanted)}, self._session.state
                )

    def _hand_out_memory(self, have: list[bool]) -> None:
        """Gives every worker the machine's memory. `have` says which of them have it already."""
        brought = None
        if self.index == (have.index(True) if any(have) else 0):
            if self.copy is None:
                self.copy = OneCopy(self._places, MachineMemory.create(self._places[-1].span.stop))
            brought = self.copy.memory.shared
        _, given = self._session.meet(Meet(), brought)
        if self.copy is None and given is not None and (lent := region_of(given)):
            self.copy = OneCopy(self._places, MachineMemory(Region(os.dup(lent.fileno()))))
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
