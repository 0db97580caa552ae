"""Decides whether each pack is reduced whole or key by key. Every machine decides alike.

A pack is several small keys that a worker sends as one array. The packs of keys to which the same
slots contribute are numbered in order, and make up a series.

Ranks may contribute their keys in any order, so their packs may differ. Those packs and all later
ones of their series can then never be added to each other, so each machine feeds their keys to the
exchange one by one. Nobody waits for this decision. A pack is offered whole at once, which does no
harm if it turns out to differ.

To find a difference, each machine compares its workers' packs, and describes them to the next in a
ring of the machines that contribute to the series. Whoever finds a difference tells the whole ring.
A machine that only receives the result is sent the pack's list of keys by one machine of the ring.
"""

from collections.abc import Callable
from functools import lru_cache, partial
from typing import NamedTuple

from msgspec.structs import replace

from samestep.core.entries import Machine
from samestep.core.messages.agents import Packed
from samestep.core.reduce import packing
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.pack_comparison import PackComparison
from samestep.core.reduce.packing import Pack, Series
from samestep.core.reduce.spec import Spec
from samestep.core.reduce.tree import Span
from samestep.protocol.layout import MachineLayout
from samestep.protocol.member.backlog import Backlog
from samestep.protocol.member.exchange import Exchange
from samestep.protocol.ports import Network


class Packs:
    """`on_result(pack, data)` is called for each pack that is reduced whole."""

    def __init__(
        self,
        network: Network,
        layout: MachineLayout,
        step: int,
        exchange: Exchange,
        on_result: Callable[[Pack, Bytes], None],
        backlog: Backlog,
    ) -> None:
        self._network, self._layout, self._step, self._exchange = network, layout, step, exchange
        self._on_result, self._backlog = on_result, backlog
        self._whole: dict[Spec, Pack] = {}  # The packs that are being reduced whole.
        self._unlisted: dict[Spec, Bytes] = {}  # Results that came ahead of their listings.
        self._comparison = PackComparison()
        packing.enter_step(step)

    def add(self, pack: Pack, span: Span, data: Bytes) -> None:
        self._compare(pack.spec, pack.number, differs=False)
        if self._comparison.is_apart(pack.series, pack.number):
            self._take_apart(pack, span, data)
            return
        if pack.spec not in self._whole:
            self._whole[pack.spec] = pack
            ring = _ring(self._layout, pack.series)
            seen = Packed(self._layout.dealing, self._step, pack.number, pack.spec)
            for machine in ring.ahead[:1]:
                self._network.to_peer(machine, seen)
            for machine in ring.idle:
                self._network.to_peer(machine, replace(seen, listing=pack.listing))
        self._exchange.contribute(pack.spec, span, data)

    def hear(self, message: Packed) -> None:
        if not message.listing:
            self._compare(message.spec, message.number, differs=message.differs)
            return
        pack = self._whole[message.spec] = packing.described(message.listing)
        if pack.spec in self._unlisted:
            self._on_result(pack, self._unlisted.pop(pack.spec))

    def reduced(self, spec: Spec, data: Bytes) -> None:
        if pack := self._whole.get(spec):
            self._on_result(pack, data)
        else:
            self._unlisted[spec] = data

    def _compare(self, spec: Spec, number: int, *, differs: bool) -> None:
        series = packing.series_of(spec)
        if self._comparison.is_apart(series, number):
            return
        if not differs and self._comparison.matches(series, number, spec.key):
            return
        self._comparison.set_apart(series, number)
        news = Packed(self._layout.dealing, self._step, number, spec, differs=True)
        for machine in _ring(self._layout, series).ahead:
            self._network.to_peer(machine, news)  # They pass it on, so all hear in a few hops.
        for pack in list(self._whole.values()):
            if pack.series == series and pack.number >= number:
                del self._whole[pack.spec]
                for span, data in self._exchange.withdraw(pack.spec).items():
                    self._take_apart(pack, span, data)

    def _take_apart(self, pack: Pack, span: Span, data: Bytes) -> None:
        size = pack.itemsize(span)
        self._backlog.add(
            partial(self._exchange.contribute, spec, span, data[start * size : stop * size])
            for spec, start, stop in pack.places.values()
        )


class _Ring(NamedTuple):
    ahead: list[Machine]  # The machines that are 1, 2, 4 and so on places further round.
    idle: list[Machine]  # Machines that contribute nothing, and get the listing from this one.


@lru_cache(maxsize=256)
def _ring(layout: MachineLayout, series: Series) -> _Ring:
    """The series' ring as seen from this machine, which must contribute to the series."""
    group, members, leaves = series
    any_key = Spec(group, "", "sum", "", (), False, members, 0, leaves)
    working: list[Machine] = []
    idle: list[Machine] = []
    for machine, held in zip(layout.view.machines, layout.slots_by_place, strict=True):
        if any_key.reaches(held):
            (working if any_key.leaves_of(held) else idle).append(machine)
    me, size = working.index(layout.view.machines[layout.place]), len(working)
    ahead = [working[(me + 2**power) % size] for power in range((size - 1).bit_length())]
    return _Ring(ahead, idle[me::size])
