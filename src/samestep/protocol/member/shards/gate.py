"""Gives a worker room for its gradients a few pieces at a time, as earlier ones leave its machine.

It cannot deadlock. A worker waits only while subtrees are unsent that begin below the lowest slot
which it has yet to give. Owners take those without fail once all slots below them are given. So the
worker with the lowest slot of the job that is not yet given never waits for good. If the program
itself *withholds* a slot, as by waiting for a result first, no machine holds anyone back meanwhile.
"""

from samestep.core.entries import Sharding
from samestep.core.messages.agents import Action
from samestep.core.messages.peers import Withholding
from samestep.core.messages.shards import Room
from samestep.core.reduce import tree
from samestep.core.reduce.combine import Bytes
from samestep.core.shards.budget import Sizes
from samestep.protocol.layout import MachineLayout
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.shards.sums import Sums
from samestep.protocol.member.shards.withholding import Withholders
from samestep.protocol.member.worker import Worker
from samestep.protocol.member.worker_run import WorkerRun
from samestep.protocol.ports import MemberPort


def grant(port: MemberPort, local_workers: LocalWorkers, worker: Worker, run: WorkerRun) -> None:
    """Sends all the room that the run has asked for, unless it is over by then."""

    def send(arrays: list[Bytes]) -> None:
        if worker in local_workers.all and worker.own_run is run and not run.done:
            for array in arrays:
                port.workers.send(worker.local_rank, Room(run.number), array)

    asks, run.asks = run.asks, None
    assert asks is not None
    run.needs = max(asks.needs, run.holds)
    port.data.arena.order(asks.sizes, send)


class Gate:
    def __init__(
        self,
        port: MemberPort,
        local_workers: LocalWorkers,
        layout: MachineLayout,
        step: int,
        sharding: Sharding,
        room: int,
    ) -> None:

        def send(place: int, changes: int) -> None:
            message = Withholding(layout.dealing, step, layout.place, changes)
            port.network.to_peer(layout.view.machines[place], message)

        self._port, self._local_workers, self._room = port, local_workers, room
        self._pieces, self._weights = len(sharding.lengths), Sizes.of(sharding).leaf
        self._withholders = Withholders(layout.place, len(layout.view.machines), send)

    @property
    def all_have_state(self) -> bool:
        return self._withholders.all_have_state

    def hear(self, message: Withholding) -> None:
        self._withholders.hear(message.place, message.changes)

    def review(self, sums: Sums, *, has_copy: bool) -> None:
        """Call when a worker begins or ends a wait, and when memory has been freed.

        `has_copy` says that the machine holds the weights a second time, until `all_have_state`.
        """
        workers = self._local_workers.voters
        if all(worker.step is not None for worker in workers):
            self._withholders.note_own(withholds=any(map(self._withholds, workers)))
        runs = [(worker, worker.run) for worker in workers if worker.run]
        asking = [(run.asks.slot or 0, worker, run) for worker, run in runs if run.asks]
        for slot, worker, run in sorted(asking, key=lambda each: each[0]):
            unclaimed = self._local_workers.dealer.unclaimed
            others = sum(each.needs for _, each in runs if each is not run)
            spare = self._room - sums.held - others - run.holds
            if has_copy and spare < self._weights and not self.all_have_state:
                continue
            if (
                spare >= 0
                or not sums.has_unsent_below(slot)
                or self._withholders.are_any
                or (run.claiming and unclaimed and unclaimed[0][0] < slot)
            ):
                grant(self._port, self._local_workers, worker, run)

    def _withholds(self, worker: Worker) -> bool:
        if (run := worker.run) is None or run.assignment.action is not Action.RUN:
            return False
        if worker.left or worker.exited:
            return True
        if run.waiting is None and run.done is None:
            return False
        owes = run.leaves_given < self._pieces * tree.size(run.slots)
        return owes or (run.claiming and bool(self._local_workers.dealer.unclaimed))
