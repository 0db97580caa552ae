"""Whether each pack is reduced whole or key by key. Every machine comes to the same answer.

Ranks may call in any order, so their packs may differ. Then those packs and all later ones can
never meet, and each machine feeds their keys to the exchange one by one. Nobody waits for the
answer: a pack is offered whole at once, which is harmless if it turns out to differ.

To find a difference, each machine compares its workers' packs, and tells the next machine in a
ring what it saw. Whoever finds one tells all.
"""

import math

from samestep.core.combine import Bytes
from samestep.core.messages import Packed
from samestep.core.packing import Pack
from samestep.core.spec import Spec
from samestep.core.tree import Span
from samestep.protocol.exchange import Exchange
from samestep.protocol.layout import Layout
from samestep.protocol.ports import Network


class Packs:
    def __init__(self, network: Network, layout: Layout, step: int, exchange: Exchange) -> None:
        self.whole: dict[Spec, Pack] = {}  # Those that the exchange has.
        self._network, self._layout, self._step, self._exchange = network, layout, step, exchange
        self._keys: dict[int, str] = {}  # The first that was seen for each number.
        self._differ_from = math.inf

    def add(self, pack: Pack, span: Span, data: Bytes) -> None:
        self._compare(pack.number, pack.spec.key)
        if pack.number >= self._differ_from:
            self._take_apart(pack, span, data)
            return
        if pack.spec not in self.whole:
            self.whole[pack.spec] = pack
            self._tell(1, pack.number, pack.spec.key)
        self._exchange.contribute(pack.spec, span, data)

    def hear(self, message: Packed) -> None:
        self._compare(message.number, message.key)

    def _compare(self, number: int, key: str | None) -> None:
        if number >= self._differ_from or (key and self._keys.setdefault(number, key) == key):
            return
        self._differ_from = number
        for power in range(len(self._layout.view.machines).bit_length()):
            self._tell(2**power, number, None)  # They pass it on, so all hear in a few hops.
        for pack in [each for each in self.whole.values() if each.number >= number]:
            del self.whole[pack.spec]
            for span, data in self._exchange.withdraw(pack.spec).items():
                self._take_apart(pack, span, data)

    def _take_apart(self, pack: Pack, span: Span, data: Bytes) -> None:
        itemsize = pack.itemsize(span)
        for spec, start, stop in pack.places.values():
            self._exchange.contribute(spec, span, data[start * itemsize : stop * itemsize])

    def _tell(self, ahead: int, number: int, key: str | None) -> None:
        view = self._layout.view
        if ahead < len(view.machines):
            machine = view.machines[(self._layout.place + ahead) % len(view.machines)]
            self._network.to_peer(machine, Packed(view.number, self._step, number, key))
