"""Gets the state of the current step onto this machine, for whoever needs it.

The state comes from a live worker, a checkpoint file or other machines, as the view says. It goes
to new workers, to other machines and to disk. Each attempt has a `StateTransfer` of its own.
"""

from collections.abc import Callable, Sequence
from functools import partial

from samestep.core.entries import Machine, StateSource, View
from samestep.core.listing import Listing
from samestep.core.messages.agents import Action, Directive
from samestep.core.messages.blocks import Label
from samestep.core.messages.shards import DropRun
from samestep.core.messages.workers import Donate
from samestep.core.reduce.combine import Bytes
from samestep.protocol.leader.recovery.plan import OTHER_INITIAL_STATE
from samestep.protocol.member.admission import admit_worker
from samestep.protocol.member.blocks.download import Stored
from samestep.protocol.member.blocks.loan import Loan
from samestep.protocol.member.blocks.routes import route, takers_by_donor
from samestep.protocol.member.blocks.swarm import Swarm
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.worker import Worker
from samestep.protocol.ports import MemberPort

_LOAN_FAILED = "a worker ended, or its step function changed `state`, while it gave that to another"


class StateTransfer:
    """`changed(trouble)` is called when the state arrives, or with the reason why it cannot."""

    def __init__(
        self,
        port: MemberPort,
        local_workers: LocalWorkers,
        swarm: Swarm,
        me: Machine,
        view: View,
        step: int,
        changed: Callable[[str], None],
        *,
        directive: Directive,
        is_sharded: bool,
    ) -> None:
        self._port, self._local_workers, self._swarm = port, local_workers, swarm
        self._me, self._view, self._step, self._label = me, view, step, Label("state", step)
        self._changed, self._directive = changed, directive
        self._state: Bytes | None = None
        self._loan: Loan | None = None  # A sharded job's worker lends its state, and copies none.
        self._is_copying = False  # Whether the state is on its way into this agent's memory.
        self._is_enough = True  # See `Donation`. A checkpoint needs the state all the same.
        self._asked = self._is_comparing = self._is_other = self._is_closed = False
        at_start, is_saved = step == view.start, view.source is StateSource.CHECKPOINT
        self._is_from_checkpoint = at_start and is_saved
        self._expected = view.state_digest if at_start else None
        self._downloads = at_start and (is_saved or me.id in view.needy)
        # A request would come when the donor has begun its body, and wait for that to end.
        self._offers = at_start and not is_saved and me in view.donors
        self._offers = self._offers and me in takers_by_donor(view)
        self._takers: list[Callable[[Bytes], None]] = []
        # A sharded donor must be outside its step function, and a new attempt runs that again.
        self.drops_runs = is_sharded  # Until the attempt has begun its own.

    @property
    def loading(self) -> bool:
        return self._is_comparing or self._swarm.is_at_work

    @property
    def has_copy(self) -> bool:
        """Whether the agent holds the state beside the workers, or soon will."""
        return self._is_copying or self._state is not None

    @property
    def reading_s(self) -> float:
        return self._swarm.reading_s

    def close(self) -> None:
        self._is_closed, self._state = True, None
        self._end_loan()
        self._swarm.drop(self._label)

    def release(self) -> None:
        """Frees the state, if every worker here has it. Call it once all other machines have it."""
        is_coming = self._is_copying or (self._asked and self._state is None and not self._loan)
        if not is_coming and all(x.step is not None for x in self._local_workers.all):
            self._state, self._asked, self._offers = None, False, False
            self._swarm.take(self._label)
            self._end_loan()

    def give(self, taker: Callable[[Bytes], None]) -> None:
        """Hands the state to `taker` now, or once `advance` has obtained it."""
        if self._state is None:
            self._takers.append(taker)
        else:
            taker(self._state)

    def advance(self, *, admit: bool) -> None:
        """Asks for the state if anyone needs it, and with `admit` gives it to joining workers."""
        if self._downloads and self._label in self._swarm.asked:
            self._download()
        newcomers = [
            worker
            for worker in self._local_workers.all
            if worker.step is None and not worker.exited and self._me in self._view.machines
            if not worker.absent or (worker.joining and self._local_workers.admits_absent)
        ]
        if self._state is None and self._loan is None:
            if (newcomers or self._takers or self._offers) and not self._asked:
                self._asked = self._ask(admit)
            return
        if self._is_other:  # The leader may know of a checkpoint to wait for.
            self._local_workers.replace_all()
            self._changed(OTHER_INITIAL_STATE)
            return
        if not self._is_enough and (newcomers or self._offers):
            self._changed(self._local_workers.go_back_for_data())
            return
        if self._state is not None:
            for worker in newcomers:
                if admit and worker.start is not None and worker.step is None:
                    self._admit(worker, self._state)
        elif self._loan and (newcomers or self._takers) and not self._is_copying:
            self._is_copying = True
            self._loan.read_for_workers(self._obtained)

    def donated(self, state: Bytes | Loan, sizes: Sequence[int], *, is_enough: bool = True) -> None:
        """Takes a worker's loan, or its snapshot, whose blocks have these sizes."""
        if self._is_from_checkpoint or self._state is not None or self._loan:
            if isinstance(state, Loan):  # An earlier view asked for it.
                state.close()
            return
        self._is_enough = is_enough
        if isinstance(state, Loan):
            self._take_loan(state)
        else:
            self._take_snapshot(state, sizes)

    def _take_loan(self, loan: Loan) -> None:
        self._loan, loan.failed = loan, partial(self._changed, _LOAN_FAILED)
        if self._expected not in (None, Listing(loan.blocks).digest):  # It may be a whole file's.
            self._is_copying = True
            sizes = [each.size for each in loan.blocks]
            loan.read_for_workers(partial(self._take_snapshot, sizes=sizes))
            return
        if self._is_enough and self._offers:
            self._swarm.lend(self._label, loan)
        self._changed("")

    def _end_loan(self) -> None:
        if self._loan is not None:
            self._loan.close()
        self._loan = None

    def _take_snapshot(self, state: Bytes, sizes: Sequence[int]) -> None:
        expected, self._is_copying = self._expected, True

        def compared(is_same: bool) -> None:
            self._is_comparing, self._is_other = False, not is_same
            if is_same and self._is_enough and self._offers and not self._is_closed:
                self._swarm.offer(self._label, state, sizes)
            self._obtained(state)

        if expected is not None:
            self._is_comparing = True
            self._port.compute(lambda: self._port.disk.is_saved_as(state, expected), compared)
        else:
            compared(True)

    def _obtained(self, state: Bytes) -> None:
        self._state, self._is_copying = state, False
        while self._takers:
            self._takers.pop()(state)
        self._changed("")

    def _download(self) -> None:
        trouble = f"a copy of the checkpoint of step {self._step} is damaged or missing"
        self._is_copying = self._state is None
        self._swarm.want(
            self._label,
            route(self._view, self._me),
            self._obtained,
            stored=Stored(self._step, self._view.state_digest or 0, lambda: self._changed(trouble)),
            workers=self._local_workers,
        )

    def _ask(self, admit: bool) -> bool:
        """Asks the nearest source for the state. Returns False if it is too early to ask."""
        view, workers = self._view, self._local_workers.all
        at_start = self._step == view.start
        if at_start and view.source is StateSource.FRESH and self._me in view.donors:
            if not admit or workers[0].start is None:
                return False
            self._admit(workers[0], None)
        holders = [worker for worker in workers if worker.can_donate and worker.step == self._step]
        # A worker's snapshot would lack the carried bytes of the file that it was restored from.
        if holders and not self._is_from_checkpoint:
            holders = [worker for worker in holders if worker.trusted] or holders
            donor = next((worker for worker in holders[::-1] if worker.blocked), holders[-1])
            run = donor.run if self.drops_runs else None
            if run and run.assignment.action is Action.RUN and not (run.keeps_all or run.follows):
                donor.set_run(None)
                self._port.workers.send(donor.local_rank, DropRun())
            donor.begin_donation(self._step)
            past = self._directive.past  # Also for a checkpoint, since a fault may come meanwhile.
            may_lend = self._directive.action is not Action.FINISH  # It would then run on.
            order = Donate(self._step, past.common, past.compared, may_lend)
            self._port.workers.send(donor.local_rank, order)
        elif self._downloads:
            self._download()
        else:
            self._changed("a machine lost its last copy of the state")
        return True

    def _admit(self, worker: Worker, state: Bytes | None) -> None:
        view, directive = self._view, self._directive
        admit_worker(self._port, self._local_workers, worker, view, directive, self._step, state)
