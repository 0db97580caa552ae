"""Keeps the results of committed steps, and gives them, or the state, to followers that ask.

The leader says from which step on results are to be kept, and so bounds their memory. The machines
take turns to keep the older ones.

A follower that asks for the state while an earlier one is still getting it is sent to the last of
those. So they form a chain, which costs this machine one snapshot and one copy on its link.

A follower compares its pass with its supplier's. So a machine whose workers are all new, and have
missed that pass, supplies nothing of their first step.
"""

import json
from collections import defaultdict, deque
from collections.abc import Collection, Sequence

import numpy as np

from samestep.core.entries import Machine
from samestep.core.messages.agents import Findings
from samestep.core.messages.blocks import Label
from samestep.core.messages.following import Fetch, Gone, StateAt
from samestep.core.messages.workers import Donate, Donation
from samestep.core.reduce import packing
from samestep.core.reduce.combine import Bytes
from samestep.core.reduce.spec import KEY_LIST, Name, Spec
from samestep.protocol.member.context import Context
from samestep.protocol.member.following import parcels
from samestep.protocol.member.following.parcels import Item, Parcel

_KIND = "state for followers"


def label_of_state(step: int) -> Label:
    return Label(_KIND, step)


def keeper_of(step: int, voters: Sequence[Machine]) -> Machine:
    return voters[step % len(voters)]


class Supplier:
    def __init__(self, context: Context) -> None:
        self._context, self._port = context, context.port
        self._kept: dict[int, Parcel] = {}  # By rising step.
        self._recent: deque[int] = deque()  # Those of its steps that another machine keeps longer.
        # Who waits for each step's commit. Those that wait for the state are listed under None.
        self._askers: defaultdict[int | None, dict[Machine, None]] = defaultdict(dict)
        self.expected: set[int] = set()  # The agents that are going to ask for the state.
        self._chain: list[Machine] = []  # Those that share the last snapshot, in order,
        self._chain_step = 0  # and its step.
        self._copies_at: int | None = None  # The last step that it has copied for an entrant.

    @property
    def gives_soon(self) -> bool:
        """Whether a worker should get the memory for a copy of its state ready."""
        return not self.expected.isdisjoint(self._context.directive.following)

    @property
    def owes_state(self) -> bool:
        return bool(self._askers.get(None))

    def begin_view(self) -> None:
        """Followers ask again in each view. A job that has gone back makes its results again."""
        self._askers.clear()
        self.expected.clear()
        self._chain, self._copies_at = [], None
        step = self._context.step if self._context.place is not None else 0
        self._kept = {at: results for at, results in self._kept.items() if at < step}
        self._recent = deque(at for at in self._recent if at < step)

    def keep(self, step: int, results: list[Item], voted: Findings) -> None:
        """Call when this machine applies a committed step."""
        if self._chain and self._chain[0].id not in self._context.directive.following:
            self._chain = []  # No newcomer may begin before a step that has recalled followers.
        context, directive = self._context, self._context.directive
        workers = context.local_workers.present
        is_new = context.attempt and all(x.since == step and not x.trusted for x in workers)
        is_wanted = not self._is_sharded or directive.entering.keys() < {*directive.following}
        if is_wanted and not is_new:
            of_pass = Findings(names=voted.names, layers=voted.layers)
            self._kept[step] = Parcel(context.me.id, step, parcels.set_aside(results), of_pass)
        for machine in self._askers.pop(step, ()):
            self._answer(step, machine)
        voters = context.attempt.layout.view.machines if context.attempt else ()
        if not voters or keeper_of(step, voters) != context.me:
            self._recent.append(step)
        while self._recent and self._recent[0] < max(directive.all_keep_from, directive.keep_from):
            self._kept.pop(self._recent.popleft(), None)
        while self._kept and (oldest := next(iter(self._kept))) < directive.keep_from:
            del self._kept[oldest]

    def serve(self, fetch: Fetch) -> None:
        context, step = self._context, fetch.step
        if step is None:
            self._serve_state(fetch.sender)
        elif step in self._kept or step < context.step:
            self._answer(step, fetch.sender)
        else:
            self._askers[step][fetch.sender] = None

    def copy_for_entrants(self) -> None:
        """Call before the workers begin a step, since they hear no request while they compute."""
        context, directive = self._context, self._context.directive
        if self._copies_at != context.step and context.me.id in directive.donors.values():
            self._copies_at = context.step
            self._ask_for_state()
        elif self._is_sharded and self.owes_state:
            self._ask_for_state()

    def donated(self, donation: Donation, state: Bytes) -> None:
        askers, step = sorted(self._askers.pop(None, ()), key=lambda x: x.id), donation.step
        if askers or (step == self._copies_at and not self._is_offered(step)):
            self._chain, self._chain_step = [], step
            self._context.swarm.offer(label_of_state(self._chain_step), state, donation.sizes)
        for machine in askers:
            self._add_to_chain(machine)

    def tick(self, *, fetching: int | None) -> None:
        """Frees the states that no follower is getting. This machine may be `fetching` one."""
        swarm, policy = self._context.swarm, self._context.policy
        is_awaited = self._copies_at == self._context.step and not self._chain
        awaited = self._copies_at if is_awaited else None

        def is_done(label: Label) -> bool:
            wait_s = policy.machine_timeout_s if swarm.is_in_demand(label) else policy.heartbeat_s
            is_free = label.kind == _KIND and label.step not in (fetching, awaited)
            return is_free and swarm.quiet_s(label) > wait_s

        swarm.drop_if(is_done)

    def _serve_state(self, machine: Machine) -> None:
        context, chain, step = self._context, self._chain, self._chain_step
        can_catch_up = step == context.step or step in self._kept
        is_moving = context.swarm.is_in_demand(label_of_state(step))
        if chain and machine not in chain and can_catch_up and is_moving:
            self._add_to_chain(machine)
        elif step == context.step == self._copies_at and self._is_offered(step):
            self._chain = []
            self._add_to_chain(machine)
        else:
            self._askers[None][machine] = None
            self._ask_for_state()

    @property
    def _is_sharded(self) -> bool:
        return bool(self._context.view and self._context.view.shards)

    def _is_offered(self, step: int) -> bool:
        return label_of_state(step) in self._context.swarm.of_kind(_KIND)

    def _add_to_chain(self, machine: Machine) -> None:
        context = self._context
        source = self._chain[-1] if self._chain else context.me
        self._chain.append(machine)
        offer = StateAt(context.directive.view, self._chain_step, source)
        self._port.network.to_peer(machine, offer)

    def _ask_for_state(self) -> None:
        """The last trusted worker has the memory ready. The step goes on while the copy travels."""
        holders = [x for x in self._context.local_workers.all if x.can_donate and not x.ahead]
        trusted = [worker for worker in holders if worker.trusted]
        if self._is_sharded and any(worker.run for worker in trusted):
            return  # Its step function may have moved the weights for a moment.
        if trusted and not any(worker.donating for worker in trusted):
            trusted[-1].begin_donation(self._context.step)
            step, past = self._context.step, self._context.directive.past
            self._port.workers.send(
                trusted[-1].local_rank, Donate(step, past.common, past.compared)
            )

    def _answer(self, step: int, machine: Machine) -> None:
        if kept := self._kept.get(step):
            parcels.send(self._port, kept._replace(items=with_key_list(kept.items)), machine)
        else:
            self._port.network.to_peer(machine, Gone(self._context.me.id, step))


def names_in(result: Item) -> Collection[Name]:
    return packing.described(result.listing).places if result.listing else (result.spec.name,)


def with_key_list(results: list[Item]) -> list[Item]:
    """`map_reduce` tells a rank with no slot which keys there are. Its step may have had none."""
    if any(KEY_LIST in names_in(result) for result in results):
        return results
    keys = sorted(key for x in results if x.spec.piece is None for _, key in names_in(x))
    text = np.frombuffer(json.dumps(keys).encode(), np.uint8)
    spec = Spec(*KEY_LIST, "broadcast", "uint8", text.shape, False, (), 0, 1)
    return [*results, Item(spec, text)]
