"""Takes a machine from one step to the next, doing as much as the current directive allows.

For each step it obtains the state for whoever needs it, starts the workers' bodies, and begins an
attempt. When the step is committed it lets the workers go on to their update. While the machine
follows, a `Follower` takes the attempt's place.
"""

from samestep.core.entries import Recover, StateSource, View
from samestep.core.messages.agents import Action, Findings
from samestep.core.messages.shards import DropRun
from samestep.core.messages.workers import Committed
from samestep.core.reduce.spec import Name
from samestep.protocol.agreement import READ_ALIKE
from samestep.protocol.halt import MustHalt
from samestep.protocol.layout import MachineLayout, contributors
from samestep.protocol.member.assignments import WouldRepeat
from samestep.protocol.member.attempt import Attempt
from samestep.protocol.member.backlog import Backlog
from samestep.protocol.member.checkpoints import CheckpointWriter
from samestep.protocol.member.context import Context
from samestep.protocol.member.following import alone
from samestep.protocol.member.following.follower import Follower
from samestep.protocol.member.following.parcels import Item
from samestep.protocol.member.following.supplier import Supplier
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.member.held_results import Outcome
from samestep.protocol.member.peer_router import PeerRouter
from samestep.protocol.member.plans import Plans
from samestep.protocol.member.shards.moves import Moves, take_back
from samestep.protocol.member.state_transfer import StateTransfer
from samestep.protocol.member.worker import Worker

# These open each view, because a restore may have missed something. With `covers`, the leader asks
# for the same checks at the steps at which a worker enters.
FULLY_CHECKED_STEPS = 3


class Steps:
    def __init__(self, context: Context, heartbeats: Heartbeats) -> None:
        self.follower = Follower(context, heartbeats, self.advance)
        self.supplier, fetcher = Supplier(context), self.follower.fetcher
        self.peers = PeerRouter(context, heartbeats, self.supplier, fetcher, self.advance)
        self._context, self._port, self._heartbeats = context, context.port, heartbeats
        self.checkpoints = CheckpointWriter(context, heartbeats, self.advance_pieces)
        self._plans: Plans | None = None
        self._earlier: dict[Name, Outcome] = {}  # What any attempt at this step has produced.
        self._earlier_ahead: tuple[int, dict[Name, Outcome]] = 0, {}  # See `View.ahead`.

    def begin_view(self, view: View, step: int, *, continuous: bool) -> None:
        """The machine goes on from `step`. `continuous` means that its state is the job's."""
        if not continuous or not (view.source is StateSource.LIVE or view.ahead):
            self._earlier_ahead = 0, {}
        elif self._context.step == view.ahead > 0:  # The survivor may have had these results.
            self._earlier_ahead = view.ahead, self._earlier
        if not continuous or view.source is StateSource.FRESH:
            self._earlier = {}
        self._plans = None
        self._begin_step(step)
        self._context.swarm.begin_view(view.number)
        try:
            machines, me = contributors(view, view.behind), self._context.me
            self._context.pieces.begin_view(view, machines.index(me) if me in machines else None)
        except MustHalt as halt:
            self._heartbeats.failure = halt.exit_order
        self.checkpoints.review_pieces()
        self.supplier.begin_view()
        self.follower.fetcher.begin_view()

    def deal_again(self) -> None:
        """The step's sums begin anew. Its runs go on, and so does a copy of the state."""
        context = self._context
        if context.attempt is not None:
            context.attempt.close()
        if context.gathering is not None:
            context.gathering.close()
        context.attempt = context.gathering = None
        self._port.data.move_to(context.dealing, context.step)
        context.note_progress()

    def commit(self, attempt: Attempt, *, replayed: bool) -> None:
        """Tells the workers that the current step is committed, and moves to the next one."""
        local_workers = self._context.local_workers
        done = [worker for worker in local_workers.all if worker.run and worker.run.done]
        # These were replaced after the vote, and their successors begin at the next step.
        lost = (x for x in local_workers.present if not (x in done or x.ahead))
        local_workers.cut_short.update(worker.rank for worker in lost)
        on_trial = not all(worker.trusted for worker in done)
        for worker in done:
            attempt.deliver(worker)
        assert attempt.vote is not None
        attempt.shards.commit()
        alone.keep(self._context, attempt.for_followers, attempt.vote)
        self._move_on(done, attempt.for_followers, attempt.vote.findings, voted=True)
        if not replayed:
            local_workers.progressed(attempt.vote)
            self._heartbeats.commits += 1
        self._heartbeats.followed = False
        if on_trial:
            self._heartbeats.send()

    @property
    def results(self) -> int:
        """How many this step has had, in any attempt."""
        return len(self._earlier)

    def void(self) -> None:
        """An odd machine had a part in this step's results, which bodies may have used."""
        self._earlier = {}
        self._earlier_ahead = 0, {}
        for worker in self._context.local_workers.all:
            if worker.own_run is not None and not worker.own_run.follows:
                worker.own_run.is_spent = True

    def advance(self) -> None:
        """Does whatever has become possible. Calling it too often does no harm."""
        context, heartbeats = self._context, self._heartbeats
        view, directive = context.view, context.directive
        if view is None or directive.action is Action.WAIT:
            return
        if context.place is not None and (
            name := context.loose_inputs.changed(context.local_workers.all)
        ):
            context.local_workers.rewind = True
            heartbeats.abort(f"{name} {READ_ALIKE}")
        if heartbeats.trouble or heartbeats.failure:
            return
        if context.place is None and context.step != directive.step:
            self._begin_step(directive.step)
        try:
            alone.catch_up(context, heartbeats)
            if context.follows:
                self._follow(view)
                return
            transfer = self._transfer(view)
            if directive.action is Action.CLOSE:
                self._unwind_bodies()
            if directive.save and context.gathering is None and context.place is not None:
                context.gathering = self.checkpoints.save(view, context.step, transfer)
            transfer.advance(admit=directive.admit and not self._checks_pieces)
            self.supplier.copy_for_entrants()
            if context.gathering is not None:
                context.gathering.advance(context.local_workers)
        except MustHalt as halt:
            heartbeats.fail(halt)
        if heartbeats.trouble or heartbeats.failure:
            return
        # A view that restores its workers may record another program, whose limit or `balance`
        # changes the directive. No attempt is made until that is settled.
        is_settled = directive.admit or view.source is StateSource.LIVE
        if context.place is not None and directive.slots and is_settled and not self._checks_pieces:
            self._run(view, context.place)
        self.advance_pieces()
        self.peers.retry_early()
        if context.gathering is not None and context.attempt is not None:
            context.attempt.try_vote()

    def _unwind_bodies(self) -> None:
        """A body that waits may have changed the state for a moment, so no copy is made in it."""
        for worker in self._context.local_workers.present:
            run = worker.run
            if run and run.assignment.action is Action.RUN and not (run.done or worker.exited):
                worker.set_run(None)
                self._port.workers.send(worker.local_rank, DropRun())

    def advance_pieces(self) -> None:
        """Call when a piece of sharded state has come, or a worker is done with one."""
        context, heartbeats = self._context, self._heartbeats
        is_over = context.directive.action is Action.WAIT or heartbeats.failure is not None
        is_over |= context.directive.action is Action.FINISH and not self._is_restored
        if context.view is None or context.pieces.placement is None or is_over:
            return
        if context.step < context.view.start:  # A follower has yet to catch up.
            return
        if context.moves is None:
            context.moves = self._moves(context.view)
        context.moves.advance()
        self.checkpoints.advance()
        if context.attempt is not None:
            if context.transfer is not None and context.attempt.shards.all_have_state:
                context.transfer.release()  # The partial sums need its room.
            context.attempt.try_vote()

    @property
    def _is_restored(self) -> bool:
        view, step = self._context.view, self._context.step
        return view is not None and view.source is StateSource.CHECKPOINT and step == view.start > 0

    @property
    def _checks_pieces(self) -> bool:
        """A finished job that is run again ends only once it has read all its last checkpoint."""
        finishes = self._context.directive.action is Action.FINISH
        return finishes and self._is_restored and not self._context.pieces.is_complete

    def _moves(self, view: View) -> Moves:
        def changed(trouble: str) -> None:
            context.note_progress()
            if trouble:
                self._heartbeats.abort(trouble)
            elif context.attempt is None:
                self.advance()
            else:
                self.advance_pieces()

        context = self._context
        return Moves(self._port, context.swarm, context.pieces, context.me, view, changed)

    def _follow(self, view: View) -> None:
        context, follower = self._context, self.follower
        follower.require_loop()
        if view.shards and not context.local_workers.have_state:
            if context.step < context.directive.step and not follower.fetcher.asked_for_state:
                self._begin_step(context.directive.step)
            self.advance_pieces()  # It may have some to hand over.
            if context.me.id in context.directive.entering or context.me.id not in view.behind:
                return
        self._heartbeats.followed = True
        if context.local_workers.have_state:
            self._transfer(view).advance(admit=context.directive.admit)
            if (parcel := follower.run()) is None:
                return
            workers = context.local_workers.present
            dones = [worker.run.done for worker in workers if worker.run and worker.run.done]
            context.local_workers.keep_metrics(context.step - 1, dones)
            self._move_on(workers, parcel.items, parcel.voted, voted=False)
        else:
            if not follower.fetcher.asked_for_state:
                self._begin_step(context.directive.step)
            elif (coming := follower.fetcher.state_step) is not None and coming < context.step:
                self._begin_step(coming)  # The others keep their results from this step on.
            if (step := follower.restore()) is None:
                return
            self._begin_step(step)
            if context.me.id in context.directive.donors:  # Or it may be covered as having none.
                self._heartbeats.send()
        context.following_at = self._port.now()
        self.advance()

    def _move_on(
        self, workers: list[Worker], results: list[Item], found: Findings, *, voted: bool
    ) -> None:
        context, step = self._context, self._context.step
        context.swarm.forget()
        start = context.local_workers.start  # A new leader's first directive has no `counts`.
        view = context.view
        if start and start.balance and view and view.machines[1:] and step >= view.ahead:
            self.supplier.keep(step, results, found)
        ahead = [worker for worker in context.local_workers.all if worker.ahead]
        for worker in workers:
            worker.commit(step, voted=voted)
            worker.begin_timing(self._port.now())
            if ahead:  # The survivor has had this step's meetings.
                worker.pass_alone()
        for worker in ahead:
            worker.set_ahead(worker.ahead - 1)
        # Ending the attempt first frees the workers' buffers, which the next message gives back.
        self._begin_step(step + 1)
        for worker in workers:
            self._port.workers.send(worker.local_rank, Committed())
        context.rows.offer(context.directive.view)

    def _begin_step(self, step: int) -> None:
        context = self._context
        if context.attempt is not None:
            context.attempt.close()
        if context.transfer is not None:
            context.transfer.close()
        if context.gathering is not None:
            context.gathering.close()
        if context.place is None:
            context.swarm.forget()
        if context.moves is not None:
            context.moves.close()
        self.checkpoints.end_attempt(same_step=step == context.step)
        if step != context.step:
            take_back(context.swarm, context.pieces, context.step)
            self._earlier = {}
            if step == self._earlier_ahead[0]:
                self._earlier, self._earlier_ahead = self._earlier_ahead[1], (0, {})
        context.step, context.attempt, context.transfer = step, None, None
        context.gathering = context.moves = None
        context.pieces.move_to(step)
        self._port.data.move_to(context.dealing, step)
        self._port.step_began()
        self.follower.fetcher.move_to(step)
        context.note_progress()

    def _transfer(self, view: View) -> StateTransfer:
        """The step's transfer. Making it settles which new workers get the state at this step."""
        context, step, directive = self._context, self._context.step, self._context.directive
        if context.transfer is not None:
            return context.transfer
        workers = context.local_workers
        workers.admits_absent = alone.excuse(context)
        if view.stands_for:  # The view only saves the state that the others have.
            workers.excuse(starting=True, joining=True)
        elif not workers.admits_absent:
            workers.excuse(
                starting=directive.covers or context.follows,
                joining=directive.covers and directive.witness is None and not context.follows,
            )

        def changed(trouble: str) -> None:
            current = (context.directive.view, context.step) == (view.number, step)
            if context.transfer is None or not current:
                return
            context.note_progress()
            if trouble:
                self._heartbeats.abort(trouble)
            else:
                self.advance()

        is_sharded = view.shards is not None or context.pieces.specs is not None
        given = self._port, workers, context.swarm, context.me, view, step, changed
        context.transfer = StateTransfer(*given, directive=directive, is_sharded=is_sharded)
        return context.transfer

    def _width(self, view: View) -> int | None:
        """As in `MachineLayout`. None until a worker has said whether it has a `Sharded`."""
        directive, pieces = self._context.directive, self._context.pieces
        start = self._context.local_workers.start
        stands_in = view.survivor is not None and self._context.step < view.ahead
        if directive.counts is None and not (stands_in and start and start.balance):
            return 0
        if pieces.specs is not None:
            return pieces.budget.width
        return 0 if pieces.is_declared or (view.start and view.shards is None) else None

    def _run(self, view: View, place: int) -> None:
        """Starts the body on the workers that are ready, and the attempt if there is none yet."""
        context = self._context
        directive, step = context.directive, context.step
        witness = any(worker.rank == directive.witness for worker in context.local_workers.all)
        witness &= len(view.machines) > 1 or any(x.untested for x in context.local_workers.present)
        if directive.admit and not context.assignments.can_prove(directive, witness=witness):
            self._heartbeats.abort("a restored worker has no witness")
            return
        shared = directive.counts, directive.following, directive.routing.schedule, directive.loads
        if (width := self._width(view)) is None:
            return
        survivor = view.survivor if step < view.ahead else None
        dealt = context.dealing, directive.waves, directive.grain
        wanted = directive.slots, *shared, survivor, width, *dealt
        if self._plans is None or self._plans.layout.given != wanted:
            self._plans = Plans(
                MachineLayout(view, place, *wanted), lambda: context.pieces.placement
            )
        plans, attempt = self._plans, context.attempt
        if attempt is None:
            plans.follow(directive.routing)
            self._heartbeats.learned = plans.learned
            attempt = Attempt(
                self._port,
                context.local_workers,
                context.pieces,
                plans,
                step,
                self._earlier,
                self._heartbeats.fail,
                Backlog(self._port, context.note_progress),
                lambda: self.checkpoints.holds_vote,
            )
            attempt.gauge.is_on = directive.audit is not None
            attempt.shards.has_copy = lambda: bool(context.transfer and context.transfer.has_copy)
            attempt.shards.doubts = directive.all_try
            attempt.shards.gaps = dict(directive.piece_gaps)
        saves_soon = (
            1 if self.supplier.gives_soon else self.checkpoints.saves_soon(plans.layout.view)
        )
        try:
            started = context.assignments.assign(
                step,
                directive,
                plans.layout,
                thorough=step - view.start < FULLY_CHECKED_STEPS and not directive.covers,
                saves_soon=saves_soon,
                witness=witness,
                fresh=context.attempt is None,
                # What the first run has changed outside `state` would stay for the second.
                once=context.policy.recover is Recover.ORIGIN,
            )
        except WouldRepeat as repeat:
            for worker in repeat.workers:
                context.local_workers.replace(worker)
            self._heartbeats.abort(f"--recover origin lets no worker compute step {step} twice")
            return
        for worker in started:
            attempt.began(worker)
        if context.attempt is None:
            context.attempt, self._transfer(view).drops_runs = attempt, False
            attempt.resume(reduces=directive.action is Action.RUN)
