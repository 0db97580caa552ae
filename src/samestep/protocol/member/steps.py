"""Takes a machine from one step to the next, doing as much as the current directive allows.

For each step it obtains the state for whoever needs it, starts the workers' bodies, and begins an
attempt. When the step is committed it lets the workers go on to their update.
"""

from samestep.core.entries import StateSource, View
from samestep.core.messages.agents import Action, ResultDigest
from samestep.core.messages.workers import Committed
from samestep.core.reduce.spec import Name
from samestep.protocol.halt import MustHalt
from samestep.protocol.layout import MachineLayout
from samestep.protocol.member.attempt import Attempt
from samestep.protocol.member.checkpoints import CheckpointWriter
from samestep.protocol.member.context import Context
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.member.peer_router import PeerRouter
from samestep.protocol.member.plans import Plans
from samestep.protocol.member.state_transfer import StateTransfer

FULLY_CHECKED_STEPS = 3  # These open each view, because a restore may have missed something.


class Steps:
    def __init__(self, context: Context, heartbeats: Heartbeats) -> None:
        self.peers = PeerRouter(context, heartbeats, self.advance)
        self._context, self._port, self._heartbeats = context, context.port, heartbeats
        self._checkpoints = CheckpointWriter(context, heartbeats)
        self._plans: Plans | None = None
        self._earlier: dict[Name, ResultDigest] = {}  # What any attempt at this step has produced.

    def begin_view(self, view: View, *, continuous: bool) -> None:
        """`continuous` means that this machine had a place in the view before."""
        if not continuous or view.start != self._context.step or view.source is StateSource.FRESH:
            self._earlier = {}
        self._plans = None
        self._begin_step(view.start)

    def commit(self, attempt: Attempt, *, replayed: bool) -> None:
        """Tells the workers that the current step is committed, and moves to the next one."""
        context, local_workers = self._context, self._context.local_workers
        done = [worker for worker in local_workers.all if worker.run and worker.run.done]
        for worker in done:
            attempt.deliver(worker)
            worker.commit(context.step)
        self._earlier = {}
        # Ending the attempt first frees the workers' buffers, which the next message gives back.
        self._begin_step(context.step + 1)
        for worker in done:
            self._port.workers.send(worker.local_rank, Committed())
        if not replayed:
            local_workers.progressed()

    def advance(self) -> None:
        """Does whatever has become possible. Calling it too often does no harm."""
        context, heartbeats = self._context, self._heartbeats
        view, directive = context.view, context.directive
        if view is None or directive.action is Action.WAIT:
            return
        if heartbeats.trouble or heartbeats.failure:
            return
        if context.place is None and context.step != directive.step:
            self._begin_step(directive.step)
        if context.transfer is None:
            context.transfer = self._make_transfer(view)
        if directive.save:
            self._checkpoints.save(view, context.step, context.transfer)
        try:
            context.transfer.advance(admit=directive.admit)
        except MustHalt as halt:
            heartbeats.fail(halt)
            return
        if context.place is not None and directive.slots:
            self._run(view, context.place)
        self.peers.retry_early()

    def _begin_step(self, step: int) -> None:
        context = self._context
        if context.attempt is not None:
            context.attempt.close()
        context.step, context.attempt, context.transfer = step, None, None
        self._port.data.move_to(context.view.number if context.view else 0, step)
        self._port.step_began()
        context.note_progress()

    def _make_transfer(self, view: View) -> StateTransfer:
        context, step = self._context, self._context.step

        def changed(trouble: str) -> None:
            current = (context.directive.view, context.step) == (view.number, step)
            if context.transfer is None or not current:
                return
            context.note_progress()
            if trouble:
                self._heartbeats.abort(trouble)
            else:
                self.advance()

        return StateTransfer(self._port, context.local_workers, context.me, view, step, changed)

    def _run(self, view: View, place: int) -> None:
        """Starts the body on the workers that are ready, and the attempt if there is none yet."""
        context = self._context
        directive, step, witness = context.directive, context.step, context.me == view.donors[0]
        if directive.admit and not context.assignments.can_prove(directive, witness=witness):
            self._heartbeats.abort("a restored worker has no witness")
            return
        wanted = directive.slots, directive.counts
        if self._plans is None or (self._plans.layout.slots, self._plans.layout.counts) != wanted:
            self._plans = Plans(MachineLayout(view, place, *wanted))
        plans, attempt = self._plans, context.attempt
        if attempt is None:
            plans.follow(directive.routing)
            self._heartbeats.learned = plans.learned
            attempt = Attempt(
                self._port, context.local_workers, plans, step, self._earlier, self._heartbeats.fail
            )
        for worker in context.assignments.assign(
            step,
            directive,
            plans.layout,
            thorough=step - view.start < FULLY_CHECKED_STEPS,
            saves_soon=self._checkpoints.saves_soon(view),
            witness=witness,
            fresh=context.attempt is None,
        ):
            attempt.began(worker)
        if context.attempt is None:
            context.attempt = attempt
            attempt.resume(reduces=directive.action is Action.RUN)
