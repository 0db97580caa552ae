"""Keeps one worker process running for each of a machine's ranks.

It starts the workers, replaces those that die or do not fit a new view, and gives up on the job
when one of them keeps dying at the same step.
"""

from collections import Counter
from functools import partial, reduce

from samestep.core.entries import LateMetrics, Policy, Start, StateSource, View
from samestep.core.errors import Cause, Exit, with_traceback
from samestep.core.messages.agents import Vote
from samestep.core.messages.workers import Crashing, Done
from samestep.core.reduce.tree import Spans, joined
from samestep.protocol.agreement import require_same
from samestep.protocol.halt import MustHalt
from samestep.protocol.layout import keeps_role, keeps_start
from samestep.protocol.leader.integrity.proofs import Evidence
from samestep.protocol.member.dealer import Dealer
from samestep.protocol.member.worker import Worker
from samestep.protocol.ports import Workers
from samestep.protocol.tally import largest

MAX_CRASHES = 3  # The job halts when one rank has crashed this often at one step.
MAX_KILLS = 20  # A kill from outside says little about the step, so more of those are allowed.
MAX_LATE_METRICS = 20_000  # Values. They go into one entry of the ledger.


class LocalWorkers:
    def __init__(self, processes: Workers) -> None:
        self.all: list[Worker] = []  # In the order of their local ranks.
        self.dealer = Dealer(0)
        self.cut_short: set[int] = set()  # Ranks that have lost a pass, until a view says so.
        self.rewind = False  # The program failed in a pass, so all workers must go back before it.
        self.needs_parts = False  # The program's body has failed for lack of a part.
        self.late_metrics: LateMetrics = {}  # They go with the next vote.
        self.delivered = 0  # Likewise. See `Vote`.
        self.collects = False  # See `Delivered`.
        self.admits_absent = False  # Whether a new worker may follow alone.
        self.needs_own_slots = False  # See `LoopProgress`.
        self._processes = processes
        self._started = False
        self._world_size = 0
        self._deaths: Counter[tuple[int | None, int, bool]] = Counter()
        # Steps go on between these, so they are counted by the row that the callback was given.
        self._callback_deaths: Counter[tuple[int | None, int, bool]] = Counter()

    @property
    def start(self) -> Start | None:
        """What the workers passed to `join`, once any of them has called it."""
        return next((worker.start for worker in self.all if worker.start is not None), None)

    @property
    def present(self) -> list[Worker]:
        """The workers that take part in the current step."""
        return [worker for worker in self.all if not worker.absent]

    @property
    def voters(self) -> list[Worker]:
        return [worker for worker in self.present if not worker.ahead]

    @property
    def have_state(self) -> bool:
        return any(worker.step is not None for worker in self.all)

    @property
    def has_crashed(self) -> bool:
        return any(count and not killed for (_, _, killed), count in self._deaths.items())

    @property
    def joining(self) -> bool:
        """Whether there are new workers, and all of them wait for the state."""
        new = [worker for worker in self.all if worker.step is None]
        return bool(new) and all(worker.joining for worker in new)

    @property
    def holds(self) -> int | None:
        """The latest step whose state a trusted worker of this machine could donate."""
        return max((x.step or 0 for x in self.all if x.can_donate and x.trusted), default=None)

    @property
    def admitted_at(self) -> dict[int, int]:
        holds = self.holds
        holders = (x for x in self.all if x.can_donate and x.step == holds)
        oldest = sorted((x.since or 0, x.local_rank) for x in holders)
        return {rank: at for at, rank in oldest[:3]}  # Two are enough, but the first may restart.

    def slots_of(self, worker: Worker) -> Spans:
        """The worker's slots. With `balance`, this includes the unclaimed rest of its share."""
        if worker.run is None or worker.run.assignment.shared is None:
            return worker.run.slots if worker.run else ()
        return joined((*worker.run.slots, *self.dealer.share(worker.local_rank)))

    def spend(self, keeping: int) -> None:
        """Frees the runs' sharded gradients, unless all that they have given fits in `keeping`."""
        runs = [worker.run for worker in self.all if worker.run is not None]
        for run in runs if sum(each.bytes_given for each in runs) > keeping else ():
            run.spend()

    def arrange(self, view: View, ranks: range, step: int, *, continuous: bool) -> None:
        """Gives each rank a process that has the state of `step`, or can be admitted with it.

        `continuous` means that this machine's state is known to be the job's.
        """
        for worker in self.all:
            worker.set_ahead(0)
        self._world_size = view.world_size
        self.rewind &= view.source is StateSource.LIVE
        # A view that goes back runs the lost passes again.
        goes_on = view.source is StateSource.LIVE and view.start > 0 and not view.ahead
        self.cut_short = self.cut_short.difference(view.cut_short) if goes_on else set()
        if not self.all or not ranks:
            self._start_all(ranks)
            return
        keeps = continuous and view.source is not StateSource.FRESH
        lost = set(self.cut_short)
        for local_rank, rank in enumerate(ranks):
            worker = self.all[local_rank]
            if worker.step is None:
                fits = keeps_start(view.policy, worker.rank, rank) and not worker.exited
            else:
                only_saves = bool(view.stands_for)  # Such a view runs none of the program's code.
                usable = not worker.exited and (only_saves or keeps_role(worker.started_as, rank))
                if worker.run and worker.finished:  # It runs the program's end as it was told.
                    told = worker.run.assignment
                    usable = (told.rank, told.world_size) == (rank, view.world_size)
                if worker.backlog:  # It runs the passes that it owes under the rank that it had.
                    usable &= worker.rank == rank and view.source is StateSource.LIVE
                    usable &= len(view.machines) == 1
                if rank == view.survivor and worker.step == view.ahead:
                    worker.set_ahead(view.ahead - step)
                elif view.source is StateSource.CHECKPOINT and step:
                    usable &= worker.rank == rank  # Only a new one gets that rank's carried data.
                at = worker.step + len(worker.backlog) - worker.ahead
                fits = keeps and at == step and usable
            if not fits and worker.step is not None and (worker.in_pass or worker.step < step):
                lost.add(worker.rank)
            worker.take_rank(rank)
            if not fits:
                self.replace(worker)
            elif worker.step is not None and view.source is not StateSource.LIVE:
                worker.weigh(Evidence.RESUMED)
        self.cut_short = lost if goes_on else set()

    def prepare(self, ranks: range, world_size: int, policy: Policy) -> None:
        """On a spare, starts the workers that it is about to need, or ends those that it has."""
        fits = len(self.all) == len(ranks) and (policy.pool or world_size == self._world_size)
        self._world_size, had = world_size, (worker.rank for worker in self.all)
        if not (fits and all(map(partial(keeps_start, policy), had, ranks))):
            self._start_all(ranks)

    def excuse(self, *, starting: bool, joining: bool) -> None:
        """Says which new workers the step does not wait for, if others here have the state."""
        excused = joining if self.joining else starting
        for worker in self.all:
            worker.set_absent(excused and worker.step is None and self.have_state)

    def dismiss(self) -> None:
        """Kills all the workers, and starts no others."""
        for worker in self.all:
            self._processes.kill(worker.local_rank)
            worker.drop_errands()
        self.all = []
        self.cut_short.clear()
        self.late_metrics = {}  # The leader no longer waits for them.
        self.rewind = False

    def replace(self, worker: Worker, *, show_stack: bool = False, is_sound: bool = False) -> None:
        """Replaces the worker, or all of them if it was writing to the state that they share."""
        if self.all[worker.local_rank] is not worker:
            return  # It has just been replaced together with another worker.
        torn = worker.writing and worker.meeting is None
        for each in list(self.all) if torn else [worker]:
            if each.in_pass or each.backlog:
                self.cut_short.add(each.rank)
            if is_sound:
                self._processes.retire(each.local_rank)
            else:
                self._processes.kill(each.local_rank, show_stack=show_stack and each is worker)
            each.drop_errands()
            self.all[each.local_rank] = self._spawn(each.local_rank, each.rank)

    def go_back_for_data(self) -> str:
        """A copy of the state is not enough for a new worker. Returns that as a trouble."""
        self.rewind = True
        return "a new worker would lack data that the program carries outside `state`"

    def replace_all(self) -> None:
        for worker in list(self.all):
            if worker.step is not None:
                self.replace(worker)

    def joined(self, worker: Worker, start: Start) -> None:
        """Raises `MustHalt` if the worker called `join` differently from the others."""
        other = next((each for each in self.all if each.start is not None), None)
        if other and other.start:
            require_same(other.start, f"rank {other.rank}", start, f"rank {worker.rank}")
        worker.join(start)

    def died(self, worker: Worker, how: str, *, killed: bool, show_stack: bool = False) -> str:
        """Replaces a worker and says what happened, or raises `MustHalt` if that cannot help."""
        where = _where(worker)
        story = f"rank {worker.rank} {how} {where}"
        words = worker.last_words or Crashing("")
        run = worker.run or worker.late_run
        # A machine that enters a sharded job has no part either. See `leader.entering`.
        enters = run and run.assignment.shared == () and worker.untested and not self.needs_parts
        is_idle = run and (run.follows or enters) and not (worker.in_pass or worker.in_callback)
        if worker.last_words and is_idle:
            # An older worker may have failed on the slots that it had before, so it shows nothing.
            self.needs_parts |= not worker.trusted
            self.replace(worker)
            return story
        if worker.last_words and run and run.stands_in and not worker.in_pass:
            has_failed_before = self._deaths[worker.step, worker.local_rank, False] > 0
            self.needs_own_slots |= has_failed_before or words.code is not None
            words = Crashing("")  # That is no reason to halt.
        is_after_steps = worker.in_callback or worker.left or worker.finished
        cause = Cause.AFTER_STEPS if is_after_steps else Cause.OTHER
        worker.exit()
        # A replacement alone would skip the pass that failed, and the job would seem to succeed.
        self.rewind |= worker.failed or (worker.in_pass and not killed)
        if words.code is not None:
            raise MustHalt(words.code, f"rank {worker.rank}, {where}: {words.detail}", cause)
        deaths, step = self._deaths, worker.step
        if worker.in_callback:
            deaths, step = self._callback_deaths, worker.delivering
        deaths[step, worker.local_rank, killed] += 1
        count = deaths[step, worker.local_rank, killed]
        if count >= (MAX_KILLS if killed else MAX_CRASHES):
            hint = "The machine may have too little memory." if killed else words.detail
            reason = f"{story}, {count} times.\n{hint}".strip()
            cause = Cause.KILLS if killed else cause
            raise MustHalt(Exit.FAILED, with_traceback(reason, words.traceback), cause)
        if worker.last_words and run and not (run.slots or worker.in_pass or worker.in_callback):
            # A machine that contributes may leave a worker out too. One failure may be chance.
            self.needs_parts |= count > 1 and run.assignment.shared is not None
        self.replace(worker, show_stack=show_stack)
        return story

    def evict(self, worker: Worker) -> None:
        """Replaces a worker that lags the others. Raises `MustHalt` if it keeps to one pass.

        A pass that no second worker has ended is run again and again, with more time for each try.
        """
        self._deaths[worker.step, worker.local_rank, False] += worker.in_pass
        count = self._deaths[worker.step, worker.local_rank, False]
        if worker.in_pass and count >= MAX_CRASHES:
            self.rewind = True
            raise MustHalt(
                Exit.FAILED,
                f"rank {worker.rank} did not end the pass of step {(worker.step or 0) - 1} in "
                f"{count} tries. If that rank has long work there, put it in `job.unhurried()`",
            )
        self.replace(worker, show_stack=True)

    def keep_metrics(self, step: int, dones: list[Done]) -> None:
        """A follower has no vote, so it keeps what its workers report of the pass for `step`."""
        metrics: dict[str, float] = reduce(largest, (each.findings.metrics for each in dones), {})
        if metrics and len(self.late_metrics) * len(metrics) < MAX_LATE_METRICS:
            self.late_metrics[step] = largest(self.late_metrics.get(step, {}), metrics)

    def progressed(self, vote: Vote) -> None:
        """A new step is committed with its vote, so earlier deaths have not stopped the job."""
        unsent = self.late_metrics.items()
        self.late_metrics = {at: each for at, each in unsent if vote.late_metrics.get(at) != each}
        if self._deaths and not any(worker.absent for worker in self.all):
            self._deaths.clear()

    def _start_all(self, ranks: range) -> None:
        self.dismiss()
        self.all = [self._spawn(local_rank, rank) for local_rank, rank in enumerate(ranks)]
        self._started, self.dealer = self._started or bool(ranks), Dealer(len(ranks))

    def _spawn(self, local_rank: int, rank: int) -> Worker:
        self._processes.start(local_rank, rank, self._world_size)
        return Worker(local_rank, rank, first=not self._started)


def _where(worker: Worker) -> str:
    """Where a worker died, by the `step.number` that its program had."""
    if worker.step is None:
        return "before its first step"
    if worker.in_callback:
        return f"in the callback for the metrics of step {worker.delivering}"
    if not worker.in_pass:
        return f"at step {worker.step}"
    # Without last words, it may have ended the pass and died before it could say so.
    is_sure = worker.last_words or worker.failed
    return f"{'in the loop at' if is_sure else 'after'} step {worker.step - 1}"
