"""Sends a step's results from one agent to another, in pieces and with checksums."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from samestep.core.entries import Machine
from samestep.core.messages.agents import Findings
from samestep.core.messages.following import Label, Piece
from samestep.core.reduce.arithmetic import checksum
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import Spec
from samestep.protocol.ports import MemberPort, Value

PIECE_BYTES = 1 << 20
_LARGE_BYTES = 64 << 20  # So few results of this size are ever kept that they need no copy.


class Item(NamedTuple):
    """A result."""

    spec: Spec
    data: Bytes
    listing: bytes = b""  # For a pack, the keys that it holds.
    aside: bool = False  # Whether it is in the agent's private memory. See `set_aside`.


class Parcel(NamedTuple):
    sender: int
    step: int
    items: list[Item]
    voted: Findings  # With results, what a machine that voted on the step did in the pass before.


def set_aside(results: list[Item]) -> list[Item]:
    """Copies results that are to outlast their step.

    What can be lent to workers takes a descriptor and a mapping for each result, and many steps'
    worth of those would run out.
    """
    return [
        each
        if each.aside or len(each.data) >= _LARGE_BYTES
        else each._replace(data=each.data.copy(), aside=True)
        for each in results
    ]


def lendable(port: MemberPort, results: list[Item]) -> list[Item]:
    """Undoes `set_aside`, for the step that workers are to apply now."""

    def fetched(result: Item) -> Item:
        data = port.data.allocate(len(result.data))
        data[:] = result.data
        return result._replace(data=data, aside=False)

    return [fetched(each) if each.aside else each for each in results]


def send(port: MemberPort, parcel: Parcel, machine: Machine) -> None:
    sender, step, items, voted = parcel

    def describe() -> list[Label]:
        return [
            Label(each.spec, each.listing, len(each.data), checksum(each.data)) for each in items
        ]

    def described(labels: list[Label]) -> None:
        for index, (item, label) in enumerate(zip(items, labels, strict=True)):
            for offset in _offsets(label):
                once = None if index or offset else voted
                piece = Piece(sender, step, index, len(items), label, offset, once)
                port.network.to_peer(machine, piece, item.data[offset : offset + PIECE_BYTES])

    _work(port, sum(len(each.data) for each in items), describe, described)


class Inbox:
    """Calls `arrived` with each parcel that has come whole, or else `damaged` with its sender."""

    def __init__(
        self, port: MemberPort, arrived: Callable[[Parcel], None], damaged: Callable[[int], None]
    ) -> None:
        self.unpacking = 0  # How many parcels have come, and are being put together.
        self._port, self._arrived, self._damaged = port, arrived, damaged
        self._open: dict[tuple[int, int, bool], _Unfinished] = {}

    def receive(self, piece: Piece, payload: Bytes) -> None:
        key = piece.sender, piece.step, piece.label.spec is None
        parcel = self._open.setdefault(key, _Unfinished())
        parcel.add(piece, payload)
        if len(parcel.labels) < piece.count or parcel.missing:
            return
        del self._open[key]

        def unpacked(items: list[Item] | None) -> None:
            self.unpacking -= 1
            if items is None:
                self._damaged(piece.sender)
            else:
                self._arrived(Parcel(piece.sender, piece.step, items, parcel.voted))

        self.unpacking += 1
        size = sum(label.size for label in parcel.labels.values())
        _work(self._port, size, lambda: parcel.unpack(self._port), unpacked)

    def drop_before(self, step: int) -> None:
        self._open = {key: parcel for key, parcel in self._open.items() if key[1] >= step}


class _Unfinished:
    def __init__(self) -> None:
        self.labels: dict[int, Label] = {}
        self.voted = Findings()
        self.missing: set[tuple[int, int]] = set()
        self._payloads: dict[tuple[int, int], Bytes] = {}

    def add(self, piece: Piece, payload: Bytes) -> None:
        self.voted = piece.voted or self.voted
        if piece.index not in self.labels:
            self.labels[piece.index] = piece.label
            self.missing.update((piece.index, offset) for offset in _offsets(piece.label))
        if (place := (piece.index, piece.offset)) in self.missing:
            self.missing.remove(place)
            self._payloads[place] = payload

    def unpack(self, port: MemberPort) -> list[Item] | None:
        items = []
        for index, label in sorted(self.labels.items()):
            aside = label.size < _LARGE_BYTES
            data = np.empty(label.size, np.uint8) if aside else port.data.allocate(label.size)
            for offset in _offsets(label):
                payload, room = self._payloads.pop((index, offset)), data[offset:][:PIECE_BYTES]
                if len(payload) != len(room):
                    return None
                room[:] = payload
            if checksum(data) != label.checksum:
                return None
            items.append(Item(label.spec, data, label.listing, aside))
        return items


def _offsets(label: Label) -> Sequence[int]:
    return range(0, max(label.size, 1), PIECE_BYTES)


def _work(
    port: MemberPort, size: int, work: Callable[[], Value], then: Callable[[Value], None]
) -> None:
    """Small parcels are not worth waking a thread for."""
    if size > PIECE_BYTES:
        port.compute(work, then)
    else:
        then(work())
