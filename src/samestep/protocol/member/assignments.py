"""Turns the leader's directive into an order for each of a machine's workers.

A worker whose assignment has not changed gets no new order. So when an attempt is aborted and the
step is tried again, only the workers that were replaced or given other slots run the body again.
So do those whose sharded gradients have been freed.

With `balance`, a worker that has run out of slots *lingers*: its last claim is not answered until
the other machines have contributed too. If one of them is covered meanwhile, the worker is still in
its loop over the parts, and adds that machine's slots to what it has computed. If its body has
returned by then, it runs the body for those slots alone, and its first contributions are kept.
"""

from collections.abc import Collection

from msgspec.structs import replace

from samestep.core.entries import Start
from samestep.core.messages.agents import Action, Directive, Trust
from samestep.core.messages.audits import Duty, Report
from samestep.core.messages.workers import Assignment, GiveDigests, Go, SlotClaim, Slots
from samestep.core.order.steps import slots_at
from samestep.core.reduce.tree import Span, Spans, cut, size, without
from samestep.protocol.audit_plan import duty_of
from samestep.protocol.layout import MachineLayout
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.worker import Worker
from samestep.protocol.member.worker_run import WorkerRun
from samestep.protocol.ports import MemberPort


class WouldRepeat(Exception):
    """These workers would have to run the body a second time for one step, and may not."""

    def __init__(self, workers: list[Worker]) -> None:
        self.workers = workers


class Assignments:
    def __init__(self, port: MemberPort, local_workers: LocalWorkers) -> None:
        self._port, self._local_workers = port, local_workers
        self._runs = 0
        self._lingers = False
        self._latest = Directive(0, 0, 0, 0, Action.WAIT)  # The last that it has assigned.

    def can_prove(self, directive: Directive, *, witness: bool) -> bool:
        """Whether the directive lets each restored worker prove itself. If not, none may run.

        `witness` means that this machine must supply the trusted worker to compare them with.
        """
        if directive.action is not Action.RUN or not directive.needs_witness:
            return True
        if directive.witness is None:
            return not any(worker.untested for worker in self._local_workers.present)
        return not witness or any(worker.trusted for worker in self._local_workers.all)

    def assign(
        self,
        step: int,
        directive: Directive,
        layout: MachineLayout,
        *,
        thorough: bool,
        saves_soon: int,
        witness: bool,
        fresh: bool,
        once: bool,
    ) -> list[Worker]:
        """Starts the body on each worker at this step that needs a new run, and returns those.

        With `witness`, one trusted worker of this machine takes part in the directive's proof.
        `fresh` means that the attempt is only now beginning. With `once`, it raises `WouldRepeat`
        and starts nothing if a worker has run this step's body before.
        """
        workers, dealer, now = self._local_workers.all, self._local_workers.dealer, self._port.now()
        is_late_check, self._latest = directive.check and not self._latest.check, directive
        trusted = [worker for worker in workers if worker.trusted]
        saves_soon = 1 if any(x.step is None for x in workers) else saves_soon
        donors = trusted[-1:] if saves_soon else []
        claims = layout.counts is not None and directive.action is Action.RUN
        chosen = trusted[0] if witness and trusted else None
        # The worker that the leader named may have been started again since, as a new rank 0 is.
        is_named = chosen is not None and chosen.rank == directive.witness
        hashes = directive.hashes or (claims and any(x.absent and x.owes_proof for x in workers))
        # A witness whose own slots are sure to have records need compute nothing for the proof.
        start = self._local_workers.start
        own_slots = not (claims or hashes) and _has_records(directive, layout, start)
        proof = directive.witness if own_slots or directive.witness is None else 0
        own_slots &= is_named  # Another worker repeats those slots in its place.
        world_size = layout.world_size
        # The leader cannot know at which step a worker that has followed alone will enter.
        enters = any(x.trust is Trust.UPDATE_UNTESTED and not x.absent for x in workers)
        check = directive.check or enters
        stands_in = layout.survivor is not None
        self._lingers = directive.lingers
        must_check, resumes = claims and fresh and check, fresh
        duties = self._duties(directive, layout)
        due: list[tuple[Worker, Assignment]] = []
        kept: list[tuple[Worker, Assignment]] = []
        for worker in workers:
            if worker.step != step or worker.absent or worker.exited or worker.finished:
                continue
            assignment = Assignment(
                step,
                directive.action,
                directive.slots,
                worker.rank,
                world_size,
                directive.replayed,
                directive.pass_done,
                directive.last,
                proof if worker.untested or (worker is chosen and not own_slots) else None,
                layout.slots_by_local_rank[worker.local_rank] if claims or stands_in else None,
                claims and layout.all_work,
                hashes=hashes or (claims and worker is chosen and proof is not None),
                duty=duties.get(worker),
            )
            unchecked = must_check and worker.run and not worker.run.checks
            is_unfit = unchecked or (resumes and worker.run and worker.run.is_spent)
            if worker.run is None or is_unfit or not _serves(worker.run.assignment, assignment):
                fresh |= worker.run is not None
                worker.set_run(None)
                due.append((worker, assignment))
            else:
                assert not resumes or len(worker.run.kept()) == len(worker.run.contributions)
                worker.run.assignment = replace(worker.run.assignment, shared=assignment.shared)
                kept.append((worker, assignment))
        ended: dict[Worker, WorkerRun] = {}
        if claims and fresh and not self._deal(layout):
            ended = self._deal_to_ended(layout) if resumes else {}
            again = [pair for pair in kept if pair[0] in ended] or kept  # Those stand in the way.
            for worker, _ in again:
                worker.set_run(None)
            due += again
            if not ended:
                self._deal(layout)
        repeating = [worker for worker, _ in due if worker.ran == step]
        if once and repeating and directive.action is Action.RUN:
            raise WouldRepeat(repeating)
        for worker, assignment in due:
            self._runs += 1
            slots = () if claims else layout.slots_by_local_rank[worker.local_rank]
            run = WorkerRun(
                self._runs, assignment, slots, checks=check, stands_in=stands_in, keeps_all=once
            )
            if first_run := ended.get(worker):
                run.add_to(first_run)
            worker.set_run(run)
            is_new = thorough or not worker.trusted
            # At a new step, the leader asks for a check if it may ask for a checkpoint next.
            may_save = directive.save or (
                directive.check and (directive.may_save or not directive.replayed)
            )
            step_s, gaps = directive.step_s, directive.gaps
            go = Go(self._runs, assignment, check, is_new, save=may_save, step_s=step_s, gaps=gaps)
            if directive.past.common and self._may_have_copies(directive, layout):
                go = replace(go, shows=True)
            if directive.self_test:
                go = replace(go, self_test=True)
            if stands_in:
                first = Slots(self._runs, slots, last=True)
                go = replace(go, first=first, likely=slots[0] if slots else (0, 0))
            if donors and worker is donors[0]:
                go = replace(go, saves_soon=saves_soon)
            if claims:
                likely = dealer.likely(worker.local_rank)
                go = replace(go, first=self._grant(worker, now, settle=False), likely=likely)
            self._port.workers.send(worker.local_rank, go)
        for worker, _ in kept:
            if is_late_check and worker.run and not worker.run.done:
                self._port.workers.send(worker.local_rank, GiveDigests(step))
            if worker.run and worker.run.lingering and (fresh or not self._lingers):
                worker.run.stop_lingering()
                self.claim(worker, SlotClaim(worker.run.number, settle=False, lingers=True))
        if own_slots and chosen and chosen.run and not chosen.run.witnesses:
            chosen.run.be_witness()
        return [worker for worker, _ in due]

    def follow(self, step: int, world_size: int, *, proves: bool) -> None:
        """Starts the body with no slot, on each worker that does not run it so already."""
        for worker in (each for each in self._local_workers.all if each.step == step):
            run, idle = worker.run, self._idle(worker, world_size, proves=proves)
            if not (run and run.follows and run.assignment == idle):
                worker.set_run(self.start_idle(worker, world_size, proves=proves))

    def start_idle(self, worker: Worker, world_size: int, *, proves: bool) -> WorkerRun:
        """With `proves`, a worker that owes a proof goes on to repeat slot 0."""
        self._runs += 1
        idle = self._idle(worker, world_size, proves=proves)
        go = Go(self._runs, idle, first=Slots(self._runs, (), last=True))
        self._port.workers.send(worker.local_rank, go)
        return WorkerRun(self._runs, idle, (), follows=True)

    def claim(self, worker: Worker, claim: SlotClaim) -> None:
        """With `balance`, answers a worker that is ready for more slots."""
        if worker.run is not None and worker.run.number == claim.run:
            slots = self._grant(worker, self._port.now(), settle=claim.settle)
            if not (claim.lingers and slots.lingers and not slots.spans):
                self._port.workers.send(worker.local_rank, slots)
            elif worker.run.may_linger:
                worker.run.linger()
            else:  # It may contribute only after its loop, so there is nothing to wait for.
                self._port.workers.send(worker.local_rank, worker.run.close())

    def _may_have_copies(self, directive: Directive, layout: MachineLayout) -> bool:
        is_short = bool(directive.following) or any(x.absent for x in self._local_workers.all)
        return is_short or directive.step == layout.view.start

    def _duties(self, directive: Directive, layout: MachineLayout) -> dict[Worker, Duty]:
        """The last workers have the fewest slots of their own, so they are the first to repeat."""
        if not (directive.audit and directive.audit.repeats):
            return {}
        duty, workers = duty_of(layout, directive.audit), self._local_workers.present[::-1]
        return {
            worker: replace(duty, repeated=duty.repeated[at :: len(workers)])
            for at, worker in enumerate(workers)
        }

    def _idle(self, worker: Worker, world_size: int, *, proves: bool) -> Assignment:
        """A replay passes no step without this machine's vote, so it has had that step's order."""
        assert worker.step is not None and worker.start is not None
        replayed = self._latest.replayed and self._latest.step == worker.step
        return Assignment(
            worker.step,
            Action.RUN,
            slots_at(worker.start.settings.slots, worker.step) or world_size,
            worker.rank,
            world_size,
            replayed,
            pass_done=replayed and self._latest.pass_done,
            proof=0 if proves and worker.owes_proof else None,
            shared=(),
        )

    def _deal_to_ended(self, layout: MachineLayout) -> dict[Worker, WorkerRun]:
        """Deals the free slots to workers whose bodies have returned, and returns their runs.

        A proof's and an audit's digests would be lost.
        """
        runs = {x: x.run for x in self._local_workers.all if x.run}
        free = size(layout.own_slots) - sum(size(run.slots) for run in runs.values())
        able = [pair for pair in runs.items() if _may_be_added_to(pair[1])]
        ended = dict(able[:free])
        return ended if ended and self._deal(layout, ended) else {}

    def _deal(self, layout: MachineLayout, ended: Collection[Worker] = ()) -> bool:
        """Shares out the slots that no run has. The `ended` workers begin a further run.

        Returns False if no worker can take them, or if they are too few for each to have one.
        """
        workers = self._local_workers.all
        taken = {worker.local_rank: worker.run.slots for worker in workers if worker.run}
        closed = [x.local_rank for x in workers if x.absent or (x.run and not x.run.takes_slots)]
        left = without(layout.own_slots, [x for each in ended for x in taken.pop(each.local_rank)])
        closed = [each for each in closed if workers[each] not in ended]
        cores = 0 if self._local_workers.needs_parts else layout.view.machines[layout.place].cores
        self._local_workers.dealer.deal(left, taken, closed, cores, layout.width)
        free = size(left) - sum(map(size, taken.values()))
        all_work = layout.all_work or self._local_workers.needs_parts
        owed = len(self._local_workers.present) - len(taken) if all_work else 0
        return free >= owed and (not free or len(closed) < len(workers))

    def _grant(self, worker: Worker, now: float, *, settle: bool) -> Slots:
        assert worker.run is not None
        spans, last = self._local_workers.dealer.claim(worker.local_rank, now, settle=settle)
        lingers = last and self._lingers and not settle
        worker.run.add_slots(spans, last=last and not lingers)
        return Slots(worker.run.number, spans, last and not lingers, lingers)


def _has_records(directive: Directive, layout: MachineLayout, start: Start | None) -> bool:
    """Whether the directive names a witness that has records in every step with a full batch."""
    if directive.witness is None or start is None:
        return False
    slots = cut(directive.slots, layout.world_size, directive.witness)
    return bool(slots) and all(slots.start < size for _, size in start.settings.global_batch)


def _may_be_added_to(run: WorkerRun) -> bool:
    if run.done is None or run.is_spent or run.keeps_all:
        return False
    report = run.done.report or Report()
    return not (run.done.findings.work or report.opinions or report.is_flagged or report.errors)


def _serves(old: Assignment, new: Assignment) -> bool:
    """Whether a run of `old` will do for `new`.

    It will even if its proof is no longer wanted, or its machine has been given further slots. No
    run is repeated for the digests that a follower or a sample wants: a later step's serve as well.
    """
    if old.shared and new.shared and all(_within(span, new.shared) for span in old.shared):
        old = replace(old, shared=new.shared)
    old = replace(old, duty=new.duty)
    return new in (old, replace(old, proof=None, hashes=new.hashes))


def _within(span: Span, spans: Spans) -> bool:
    return any(start <= span[0] and span[1] <= stop for start, stop in spans)
