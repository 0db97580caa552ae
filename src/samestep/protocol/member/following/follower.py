"""Takes a machine through steps that others compute: it holds no slot, and has no vote.

Its workers run the body with no part, get the committed results, and run the loop's pass as usual.
So they end in the state that they would have had, and miss no pass. A machine with no state, or one
whose next results no machine has kept, first gets a copy of a later state. A new worker also
repeats slot 0 of one committed step, as its proof. See `protocol.leader.integrity.proofs`.
"""

from collections.abc import Callable

from samestep.core.entries import StateSource, View
from samestep.core.messages.agents import Action, KnownWork
from samestep.core.messages.shards import NewWeights
from samestep.core.messages.workers import Result
from samestep.protocol.halt import left_early
from samestep.protocol.layout import keeps_role
from samestep.protocol.leader.steps.deadlines import LATE_DEADLINES, start_s
from samestep.protocol.member.admission import admit_worker
from samestep.protocol.member.context import Context
from samestep.protocol.member.following.fetcher import Fetcher
from samestep.protocol.member.following.parcels import Item, Parcel, lendable
from samestep.protocol.member.following.supplier import names_in
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.member.worker import Worker
from samestep.protocol.member.worker_run import WorkerRun
from samestep.protocol.ports import MemberPort


class Follower:
    """`advance` is called when there may be something to do."""

    def __init__(
        self, context: Context, heartbeats: Heartbeats, advance: Callable[[], None]
    ) -> None:
        self.fetcher = Fetcher(context, advance, heartbeats.damaged)
        self._context, self._port, self._heartbeats = context, context.port, heartbeats
        self._reported: tuple[int, int] | None = None  # Where it last said that it had caught up.
        self._at_work: dict[Worker, tuple[int | None, float]] = {}  # At which step, and since when.
        self._evictions = 0
        self._known: dict[int, dict[str, int]] = {}  # By step, the digests of its slot 0.

    def note(self, known: KnownWork) -> None:
        context = self._context
        self._known = {at: each for at, each in self._known.items() if at >= context.step}
        if any(worker.owes_proof for worker in context.local_workers.all):
            self._known[known.step] = known.digests

    def require_loop(self) -> None:
        """Raises `MustHalt` if a worker will never run the steps that the others have run."""
        context = self._context
        workers, committed = context.local_workers.all, context.step < context.directive.step
        if left := [each.rank for each in workers if each.exited or (each.left and committed)]:
            raise left_early(context.step, left)

    def restore(self) -> int | None:
        """Gives the workers a state once all have called `join`. Returns its step, if it has."""
        context, workers = self._context, self._context.local_workers.all
        may = context.directive.admit and context.me.id not in context.directive.entering
        if not may or not context.local_workers.joining:
            self.fetcher.expect_state()
            return None
        state = self.fetcher.state
        if state is None or state.step > context.directive.step:
            self.fetcher.want_state()
            return None
        assert context.view is not None
        given = context.view, context.directive, state.step, state.data
        for worker in workers:
            admit_worker(self._port, context.local_workers, worker, *given, follows=True)
        return state.step

    def run(self) -> Parcel | None:
        """Returns the current step's results once the workers may apply them."""
        context, directive = self._context, self._context.directive
        assert context.view is not None
        workers, committed = context.local_workers.present, context.step < directive.step
        if not committed and directive.action is not Action.RUN:
            return None
        known = self._known.get(context.step)
        context.assignments.follow(context.step, context.view.world_size, proves=known is not None)
        parcel = self.fetcher.results.get(context.step)
        runs = [(each, each.run) for each in workers if each.run]
        if parcel is not None and not deliver(self._port, runs, parcel.sender, parcel.items):
            self.fetcher.reject(parcel.sender, parcel.step)
            parcel = None
        if not self.fetcher.want_results():
            context.local_workers.replace_all()
            self._heartbeats.abort(f"{context.me.address} fell too far behind, and starts afresh")
        elif parcel is None:
            self._report_if_caught_up()
        elif committed and all(worker.run and worker.run.done for worker in workers):
            for worker in workers:
                worker.compare_pass(worker.run, parcel.voted)
                worker.weigh_proof(known or {})
            self._give_weights(parcel)
            return parcel
        return None

    def goes_on(self, view: View) -> bool:
        """Whether it has followed a sharded job, and its workers can catch up in this view."""
        context, workers = self._context, self._context.local_workers.all
        is_live = view.source is StateSource.LIVE and not view.ahead and context.step <= view.start
        if not (view.shards and is_live and self._heartbeats.followed and workers):
            return False
        keeps_rank = keeps_role(workers[0].started_as, int(view.machines[0] != context.me))
        return keeps_rank and all(each.can_donate for each in workers)

    def tick(self) -> None:
        self.fetcher.tick()
        self._context.following_at = max(self._context.following_at, self.fetcher.heard_at)
        self._evict_stuck_workers()

    def _give_weights(self, parcel: Parcel) -> None:
        """Each names the weights that it applies to, so a worker that had missed one would end."""
        for each in lendable(self._port, [x for x in parcel.items if x.spec.piece is not None]):
            assert each.spec.is_difference and each.spec.piece is not None
            for worker in self._context.local_workers.all:
                self._port.workers.send(worker.local_rank, NewWeights(each.spec.piece), each.data)

    def _report_if_caught_up(self) -> None:
        context = self._context
        if context.caught_up and self._reported != (context.directive.view, context.step):
            self._reported = context.directive.view, context.step
            self._heartbeats.send()

    def _evict_stuck_workers(self) -> None:
        """Nobody waits for a worker that is left behind, so the leader's deadlines miss it."""
        context, now = self._context, self._port.now()
        lagging = context.step < context.directive.step
        before, self._at_work = self._at_work, {}
        for worker in context.local_workers.all:
            is_new = worker.step is None and (worker.absent or context.follows)
            unawaited = is_new or worker.owes_passes or (context.follows and lagging)
            if unawaited and worker.busy:
                step, since = before.get(worker, (worker.step, now))
                self._at_work[worker] = worker.step, since if step == worker.step else now
        deadline_s = context.policy.deadline_s * 2**self._evictions
        stuck = [
            each
            for each, (_, since) in self._at_work.items()
            if now - since > _allowed_s(each, deadline_s)
        ]
        self._evictions += bool(stuck)
        for worker in stuck:
            context.local_workers.replace(worker, show_stack=True)
            self._heartbeats.abort(f"rank {worker.rank} stayed late and was replaced")


def _allowed_s(worker: Worker, deadline_s: float) -> float:
    """As long as it would get if it held the job up: one deadline, and then the doubled one."""
    if worker.start is None:
        return start_s(deadline_s) + start_s(2 * deadline_s)
    return LATE_DEADLINES * deadline_s


def deliver(
    port: MemberPort, runs: list[tuple[Worker, WorkerRun]], sender: int, results: list[Item]
) -> bool:
    """Returns False if a run waits for a result that is not among these."""
    unserved = [(worker, run) for worker, run in runs if run.parcel_from != sender]
    lent = lendable(port, [x for x in results if x.spec.piece is None]) if unserved else []
    for worker, run in unserved:
        run.parcel_from = sender
        for result in lent:
            run.note_delivery(set(names_in(result)))
            message = Result(result.spec, result is not lent[-1], result.listing)
            port.workers.send(worker.local_rank, message, result.data)
    for _, run in runs:
        run.end_wait_if_delivered()
    return all(run.waiting is None for _, run in runs)
