"""`join`, and the job as the program sees it."""

import os
import sys
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any, Self, TypeVar

from samestep.core.entries import DataPhase, Settings, Start, digest_of
from samestep.core.errors import UsageError
from samestep.core.messages.workers import Admit, Joined, Unhurried
from samestep.core.order.order import ORDER_VERSION, Order
from samestep.core.order.steps import GlobalBatch, stages_of, whole_number
from samestep.core.os_text import storable
from samestep.data import retry
from samestep.data.feed import Feed
from samestep.data.manifest import Manifest
from samestep.data.overlap import overlaps
from samestep.data.phases import PhaseList, Phases, as_manifest, as_phases
from samestep.device import cuda
from samestep.state.setup import plain_values, setup_digests
from samestep.state.state import State
from samestep.transport.memory import check_mappings
from samestep.worker.body.run import BodyRun
from samestep.worker.compilers import keep_bits_of
from samestep.worker.delivery import Callback
from samestep.worker.evaluation import Evaluator, Function
from samestep.worker.leaving.loop_end import LoopEnd
from samestep.worker.loop import Loop
from samestep.worker.map_reduce import map_slots, sums_of
from samestep.worker.one_loop import one_loop
from samestep.worker.prepare.preparers import PREPARERS, Prepare, Preparers
from samestep.worker.session import Session, session
from samestep.worker.sharded.sharded import Sharded
from samestep.worker.start.environment import describe, own_files, started_as
from samestep.worker.start.program import Program
from samestep.worker.step import Part, Step
from samestep.worker.streams import BEFORE_PARTS

Value = TypeVar("Value")
MAX_SLOTS = 1 << 20


def join(
    manifest: Manifest | str | os.PathLike[str] | PhaseList,
    *,
    seed: int,
    global_batch: GlobalBatch,
    state: dict[Any, Any] | None,
    epochs: int | None = None,
    steps: int | None = None,
    slots: GlobalBatch | None = None,
    # The job then waits for no slow or lost machine. It is off because it needs fixed slots, costs
    # memory and traffic, and lets a rank's passes lag or be lost. Turn it on when machines differ
    # in speed, or often fail. See journal/balance.md and journal/followers.md.
    balance: bool = False,
) -> "Job":
    """Joins the job, and returns with its first `state`. The loop first restores that in place.

    `manifest` may be a list of `(first_step, manifest)`, to change the data as training goes on.
    The job ends after `epochs` or `steps`, whichever comes first, or after one epoch. With `slots`
    fixed, the result is the same at every world size, and with `balance` workers that are free
    also stand in for those that are slow. `global_batch` and `slots` may each be a list of
    `(first_step, size)`.
    """
    if balance and slots is None:
        raise UsageError("balance needs slots: a few for each worker, so that some can move")
    corpus = as_phases(manifest)
    first, *later = _described(corpus)
    if later and epochs is not None:
        raise UsageError("each phase begins an epoch, so end a job with phases by `steps`")
    order = Order(corpus, seed=seed, global_batch=global_batch, slots=slots)
    most_slots = max((count for _, count in stages_of(order.slots)), default=0)
    if most_slots > MAX_SLOTS or not -(2**63) <= order.seed < 2**64:
        raise UsageError(f"slots must be at most {MAX_SLOTS}, and seed must fit in 64 bits")
    limits = [] if steps is None else [whole_number("steps", steps, 0)]
    if epochs is not None or steps is None:
        one_epoch = order.epoch(max(corpus.manifests)) + 1  # Of the last phase.
        limits.append(order.steps_in(one_epoch if epochs is None else epochs))
    settings = Settings(
        first.manifest, order.seed, order.batches, order.slots, ORDER_VERSION, state is None
    )
    limit = min(*limits, 2**63)
    if Program.running:
        Program.running.unported.note_ported()
    check_mappings()
    cuda.make_deterministic()
    link, kept = session(), State(state)
    files, (command, directory) = own_files(), started_as()
    start = Start(
        settings,
        limit,
        first.manifest_path,
        tuple(map(storable, command)),
        storable(directory),
        describe(),
        first.sources,
        files.code,
        plain_values(kept.values),
        bool(balance),
        later_phases=tuple(later),
        inputs=files.inputs,
        altered=files.altered,
        harmless=(),
        setup=setup_digests(kept.values, kept.modes.first()),
        eager_value_sizes=True,
    )
    return Job(link, start, corpus, kept)


def _described(corpus: Phases) -> Iterator[DataPhase]:
    for step, each in corpus.manifests.items():
        sources = tuple((sum(s.counts), s.weight, bool(s.blocks)) for s in each.sources)
        path = storable(each.path)
        yield DataPhase(step, each.fingerprint, path, sources, tuple(corpus.weights[step]))


class Job:
    def __init__(self, link: Session, start: Start, corpus: Phases, state: State) -> None:
        if link.state is not None:
            raise UsageError("a program may call `samestep.join` only once")
        self._session, self._limit, self._forms = link, start.limit, state.forms
        link.state = state
        read = (*retry.loaded,), (*own_files().stamps.items(),)
        link.queue(Joined(start, own_files().edition(), *read))
        admit, snapshot = link.receive()
        assert isinstance(admit, Admit)
        keep_bits_of(admit.past)
        for remark in overlaps(corpus) if admit.rank == 0 else ():
            print(f"samestep: {remark}", file=sys.stderr)
        settings, reading = start.settings, admit.reading
        self._order = order = Order(
            corpus,
            seed=settings.seed,
            global_batch=settings.global_batch,
            slots=settings.slots,
            version=reading.order_version,
        )
        self._feed = feed = Feed(corpus, order, reading.skips, start.limit)
        self.id = f"{admit.job:016x}"
        """The job's id, as `samestep status` shows it. A resume keeps it, but a fork does not."""
        self._first_step = admit.step
        self._restarted = admit.step > 0 or admit.replayed
        program = digest_of((start.command, sorted(own_files().reached.items())))
        self._evaluator = Evaluator(link, state, order.seed, program=program)
        self._loop = Loop(link, admit, order, feed, state, self._evaluator, start, snapshot)
        self._end = LoopEnd(link, self._loop)
        if self._restarted:
            self._loop.watch_for_skip()

    @property
    def first_step(self) -> int:
        """The step at which this process's loop begins."""
        return self._first_step

    @property
    def restarted(self) -> bool:
        """Whether the job had committed steps before this process joined it."""
        return self._restarted

    @property
    def rank(self) -> int:
        """This worker's rank. Like `world_size`, it can change when the job is resized."""
        return self._loop.rank

    @property
    def world_size(self) -> int:
        return self._loop.world_size

    def __enter__(self) -> Self:
        self._end.in_with = True
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        try:
            self._end.end(error)
        finally:
            self._feed.close()

    @one_loop
    def steps(
        self,
        body: Callable[[Step], Value],
        *,
        prepare: Prepare | None = None,
        preparers: int = PREPARERS,
    ) -> Iterator[tuple[Step, Value]]:
        """Yields each committed step with what the step function, `body`, returned.

        That function may run more than once for a step, so it must not change `state`.

        `prepare(part)` runs ahead for coming parts, in `preparers` processes for each worker, and
        what it returns is `part.prepared`. It must depend on the part alone.
        """

        def seeded(step: Step, _run: BodyRun) -> Value:
            step.parts.streams.begin(BEFORE_PARTS)
            return body(step)

        self._loop.self_check.expect_loop(body, self.world_size)
        self._loop.is_by_step = not getattr(body, "_calls_by_part", False)
        return self._loop.steps(
            seeded, lambda value, _run: value, self._preparers(prepare, preparers)
        )

    @one_loop
    def map_reduce(
        self,
        function: Callable[[Part], Mapping[str, Any]],
        *,
        prepare: Prepare | None = None,
        preparers: int = PREPARERS,
    ) -> Iterator[tuple[Step, dict[str, Any]]]:
        """Yields each committed step with the sums, by key, of what `function` returned.

        This step function is called for each slot that has records. `prepare` is as in `steps`.
        """
        self._loop.self_check.expect_loop(function, self.world_size)
        return self._loop.steps(
            partial(map_slots, function, self._order, self._forms),
            partial(sums_of, self._forms),
            self._preparers(prepare, preparers),
        )

    def _preparers(self, prepare: Prepare | None, count: int) -> Preparers | None:
        if prepare is None:
            return None
        return Preparers(prepare, count, self._order, self._feed, self._limit)

    def evaluate(
        self,
        manifest: Manifest | str | os.PathLike[str],
        function: Function,
        *,
        batch: int = 32,
        name: str | None = None,
        varying: Collection[str] = (),
    ) -> dict[str, Any]:
        """The sums, by key, of what `function` returns for each `batch` records of `manifest`.

        Each record counts once, and the bits are the same at any world size. Ranks that pass the
        same `name` share the work. Without a name, each rank that calls goes through all the
        data. The sums are stored, so a replay gets them back. It may take any time as long as
        its parts keep ending, and no digest includes the sums.

        If `function` reads other values on another rank, that rank computes all parts too. It
        must get the same bits, but for the keys in `varying`, such as a timing.
        """
        if self._session.in_body:
            raise UsageError(
                "evaluate belongs in the loop or after it, not in a step function or a callback"
            )
        corpus = as_manifest(manifest)
        self._session.in_body = True
        try:
            return self._evaluator.evaluate(
                corpus,
                function,
                whole_number("batch", batch, 1),
                name,
                varying=varying,
                rank=self.rank,
                world_size=self.world_size,
            )
        finally:
            self._session.in_body = False

    def on_metrics(self, callback: Callback) -> Callback:
        """Has rank 0 call `callback(step, metrics)` for every committed step, between passes.

        Steps come in order, and at least once through any fault. `metrics` is the ledger's row.
        Call this on every rank, before the loop. `callback` must not change `state`.
        """
        self._loop.set_callback(callback)
        return callback

    def shard(self, sharded: Sharded) -> None:
        """Gives the job a `Sharded` that is not in `state`. Call it before the loop."""
        self._loop.shard(sharded)

    def checkpoint(self, name: str) -> None:
        """Saves the state as this pass of the loop leaves it, for `load_state(run, name)`.

        Call it on every rank, after the update. The next step is not committed until the
        checkpoint is durable, and it is kept until the name is given to a later one.
        """
        if not self._loop.in_pass or self._session.in_body:
            raise UsageError(
                "job.checkpoint belongs in the loop. The state at the loop's end is always saved"
            )
        self._loop.self_check.name_checkpoint(name)

    @contextmanager
    def unhurried(self) -> Iterator[None]:
        """Lifts the deadlines while this rank does long work, such as an export."""
        self._session.ask_for_time(Unhurried(True))
        try:
            yield
        finally:
            self._session.ask_for_time(Unhurried(False))
