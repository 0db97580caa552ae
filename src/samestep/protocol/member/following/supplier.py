"""Keeps the results of committed steps, and gives them, or the state, to followers that ask.

The leader says from which step on results are to be kept, and so bounds their memory.
"""

import json
from collections import defaultdict
from collections.abc import Collection

import numpy as np

from samestep.core.entries import Machine
from samestep.core.messages.agents import Findings
from samestep.core.messages.following import Fetch, Gone
from samestep.core.messages.workers import Donate
from samestep.core.reduce import packing
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import KEY_LIST, Name, Spec
from samestep.protocol.member.context import Context
from samestep.protocol.member.following import parcels
from samestep.protocol.member.following.parcels import Item, Parcel


class Supplier:
    def __init__(self, context: Context) -> None:
        self._context, self._port = context, context.port
        self._kept: dict[int, Parcel] = {}  # By rising step.
        # Who waits for each step's commit. Those that wait for the state are listed under None.
        self._askers: defaultdict[int | None, set[Machine]] = defaultdict(set)
        self.expected: set[int] = set()  # The agents that are going to ask for the state.

    @property
    def gives_soon(self) -> bool:
        """Whether a worker should get the memory for a copy of its state ready."""
        return not self.expected.isdisjoint(self._context.directive.following)

    def begin_view(self) -> None:
        """Followers ask again in each view. A job that has gone back makes its results again."""
        self._askers.clear()
        self.expected.clear()
        step = self._context.step if self._context.place is not None else 0
        self._kept = {at: results for at, results in self._kept.items() if at < step}

    def keep(self, step: int, results: list[Item], voted: Findings) -> None:
        """Call when this machine applies a committed step."""
        of_pass = Findings(names=voted.names, layers=voted.layers)
        self._kept[step] = Parcel(self._context.me.id, step, parcels.set_aside(results), of_pass)
        for machine in self._askers.pop(step, ()):
            self._send_results(step, machine)
        while self._kept and (oldest := next(iter(self._kept))) < self._context.directive.keep_from:
            del self._kept[oldest]

    def serve(self, fetch: Fetch) -> None:
        context, step = self._context, fetch.step
        if step is None:
            self._askers[None].add(fetch.sender)
            self._ask_for_state()
        elif step in self._kept:
            self._send_results(step, fetch.sender)
        elif step < context.step:
            self._port.network.to_peer(fetch.sender, Gone(context.me.id, step))
        else:
            self._askers[step].add(fetch.sender)

    def donated(self, step: int, state: Bytes) -> None:
        for machine in self._askers.pop(None, ()):
            self.expected.discard(machine.id)
            parcel = Parcel(self._context.me.id, step, [Item(None, state)], Findings())
            parcels.send(self._port, parcel, machine)

    def _ask_for_state(self) -> None:
        """The last trusted worker has the memory ready. The step goes on while the copy travels."""
        holders = [each for each in self._context.local_workers.all if each.can_donate]
        trusted = [worker for worker in holders if worker.trusted]
        if trusted and not any(worker.donating for worker in trusted):
            trusted[-1].begin_donation(self._context.step)
            self._port.workers.send(trusted[-1].local_rank, Donate(self._context.step))

    def _send_results(self, step: int, machine: Machine) -> None:
        kept = self._kept[step]
        parcels.send(self._port, kept._replace(items=with_key_list(kept.items)), machine)


def names_in(result: Item) -> Collection[Name]:
    assert result.spec is not None
    return packing.described(result.listing).places if result.listing else (result.spec.name,)


def with_key_list(results: list[Item]) -> list[Item]:
    """`map_reduce` tells a rank with no slot which keys there are. Its step may have had none."""
    if any(KEY_LIST in names_in(result) for result in results):
        return results
    keys = sorted(key for result in results for _, key in names_in(result))
    text = np.frombuffer(json.dumps(keys).encode(), np.uint8)
    spec = Spec(*KEY_LIST, "broadcast", "uint8", text.shape, False, (), 0, 1)
    return [*results, Item(spec, text)]
