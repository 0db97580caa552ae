"""`join`, and the loop over committed steps.

The runtime owns retries. The body may run more than once for a step, but the loop sees each step
once, and only after it is committed, so an aborted attempt can never reach the model.
"""

import os
import sys
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any, Self, TypeVar

import numpy as np

from samestep.core.entries import Settings, Start, digest_of
from samestep.core.errors import Exit, UsageError
from samestep.core.messages import Task
from samestep.core.order import ORDER_VERSION, Order
from samestep.core.order_steps import GlobalBatch, whole_number
from samestep.core.worker_messages import Admit, Crashing, Go, Joined, Unhurried
from samestep.data.feed import Feed
from samestep.data.manifest import Manifest
from samestep.worker.environment import describe
from samestep.worker.evaluation import Evaluator, Function
from samestep.worker.mapping import map_slots
from samestep.worker.run import Run
from samestep.worker.seeding import loop_seed, seed_generators
from samestep.worker.session import Abandoned, Session, session
from samestep.worker.state import State
from samestep.worker.state_guard import Guard
from samestep.worker.step import BEFORE_PARTS, Part, Step

Value = TypeVar("Value")
MAX_SLOTS = 1 << 20


def join(
    manifest: Manifest | str | os.PathLike[str],
    *,
    seed: int,
    global_batch: GlobalBatch,
    state: dict[Any, Any] | None,
    epochs: int | None = None,
    steps: int | None = None,
    slots: int | None = None,
) -> "Job":
    """Joins the job, and returns once `state` has been restored, in place, to the current step's.

    The job ends after `epochs` or `steps`, whichever comes first, or after one epoch. With `slots`
    fixed, the result is the same at every world size.
    """
    corpus = manifest if isinstance(manifest, Manifest) else Manifest.load(manifest)
    order = Order(corpus, seed=seed, global_batch=global_batch, slots=slots)
    if (order.slots or 0) > MAX_SLOTS or not -(2**63) <= order.seed < 2**64:
        raise UsageError(f"slots must be at most {MAX_SLOTS}, and seed must fit in 64 bits")
    limits = [] if steps is None else [whole_number("steps", steps, 0)]
    if epochs is not None or steps is None:
        limits.append(order.steps_in(1 if epochs is None else whole_number("epochs", epochs, 0)))
    settings = Settings(
        corpus.fingerprint, order.seed, order.batches, order.slots, ORDER_VERSION, state is None
    )
    sources = tuple((sum(each.counts), each.weight, bool(each.blocks)) for each in corpus.sources)
    limit = min(*limits, 2**63)
    start = Start(settings, limit, corpus.path, tuple(sys.argv), os.getcwd(), describe(), sources)
    return Job(session(), start, order, Feed(corpus, order), State(state))


class Job:
    """`rank` and `world_size` follow the job through every resize."""

    def __init__(self, link: Session, start: Start, order: Order, feed: Feed, state: State) -> None:
        if link.state is not None:
            raise UsageError("a program may call `samestep.join` only once")
        self._session, self._order, self._feed, self._state = link, order, feed, state
        self._finished = False
        link.state = state
        link.queue(Joined(start))
        admit, snapshot = link.receive()
        assert isinstance(admit, Admit)
        if snapshot is not None:
            state.restore(snapshot)
        self._joined_with: dict[str, int] | None = state.digests(admit.step, whole=True)
        self.rank, self.world_size = admit.rank, admit.world_size
        self._evaluator = Evaluator(link, state, order.seed)
        self._evaluator.reached(admit.step)
        self._resumed_at, self._session.waited_s = time.perf_counter(), 0.0
        self._cleanup = ExitStack()
        self._cleanup.callback(feed.close)
        self._guard = Guard(state.values)
        self._cleanup.callback(self._guard.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._cleanup.close()

    def steps(self, body: Callable[[Step], Value]) -> Iterator[tuple[Step, Value]]:
        """Yields each committed step with what `body` returned. It must not change `state`."""

        def seeded(step: Step, _run: Run) -> Value:
            step.parts.seed_for(BEFORE_PARTS)
            return body(step)

        return self._loop(seeded, lambda value, _run: value)

    def map_reduce(
        self, function: Callable[[Part], Mapping[str, Any]]
    ) -> Iterator[tuple[Step, dict[str, Any]]]:
        """Yields each committed step with the sums, by key, of what `function` returned.

        It is called once for each slot that has records.
        """
        return self._loop(
            partial(map_slots, function, self._order),
            lambda keys, run: {key: run.result(("", key)) for key in keys},
        )

    def evaluate(
        self,
        manifest: Manifest | str | os.PathLike[str],
        function: Function,
        *,
        batch: int = 32,
        name: str | None = None,
    ) -> dict[str, Any]:
        """The sums, by key, of what `function` returns for each `batch` records of `manifest`.

        Each record counts once, and the bits are the same at any world size. The ranks that make
        this call share the work, and none has to. No deadline applies, and no digest includes it.
        """
        if self._session.in_body:
            raise UsageError("evaluate belongs in the loop or after it, not in a body or function")
        corpus = manifest if isinstance(manifest, Manifest) else Manifest.load(manifest)
        self._session.in_body = True
        try:
            return self._evaluator.evaluate(corpus, function, whole_number("batch", batch, 1), name)
        finally:
            self._session.in_body = False

    @contextmanager
    def unhurried(self) -> Iterator[None]:
        """Long work on this rank, such as an export, that no deadline applies to."""
        self._tell(Unhurried(True))
        try:
            yield
        finally:
            self._tell(Unhurried(False))

    def _tell(self, message: Unhurried | Crashing) -> None:
        self._session.queue(message)
        self._session.flush()

    def _loop(
        self, body: Callable[[Step, Run], Any], collect: Callable[[Any, Run], Value]
    ) -> Iterator[tuple[Step, Value]]:
        while not self._finished:
            # Nothing here refers to the last step's results, so that their memory can be reused.
            committed = self._next(body, collect)
            while committed:
                yield committed.pop()

    def _next(
        self, body: Callable[[Step, Run], Any], collect: Callable[[Any, Run], Value]
    ) -> list[tuple[Step, Value]]:
        """Carries out one order from the agent. Returns the step, if it ran and was committed."""
        if self._session.in_body:
            raise UsageError("a loop over steps cannot begin inside a body, or after one raised")
        if self._joined_with is not None:
            now, why = self._state.digests(0, whole=True), "Every restart runs it again"
            self._refuse_change(self._joined_with, now, "the code between `join` and the loop", why)
            self._joined_with = None
        while not isinstance(go := self._session.receive()[0], Go):
            pass  # Results for a run that was abandoned.
        task, number = go.assignment.task, go.assignment.step
        self._take_place(go.assignment.rank, go.assignment.world_size)
        if task is Task.FINISH:
            self._finished = True
            seed_generators(loop_seed(self._order.seed, number))
            return []
        run = Run(self._session, go)
        step = Step(run, self._order, self._feed)
        self._session.in_body = True
        try:
            if go.check_all:
                self._guard.check()
            before = self._state.digests(number, whole=True) if go.check_all else None
            value = self._run_body(body, step, run) if task is Task.RUN else None
            self._finish(run, before)
            committed = [(step, collect(value, run))] if task is Task.RUN else []
        except Abandoned:
            committed = []
        finally:
            run.release()
        self._session.in_body = False
        self._session.pool.age()
        self._evaluator.reached(number + bool(committed))
        seed_generators(loop_seed(self._order.seed, number))
        return committed

    def _run_body(self, body: Callable[[Step, Run], Any], step: Step, run: Run) -> Any:
        self._feed.expect(step.number, run.held, step.slots)
        try:
            return body(step, run)
        except Exception as error:
            slot = step.parts.seeded_slot
            for each in [slot] if slot >= 0 else run.held[:8]:
                ids = self._order.slot_ids(step.number, each, step.slots)
                listed = np.array2string(ids, separator=", ", threshold=1000, max_line_width=10**9)
                error.add_note(f"at step {step.number}, slot {each} has the record ids {listed}")
            raise

    def _finish(self, run: Run, before: dict[str, int] | None) -> None:
        number, link = run.assignment.step, self._session
        digests = self._state.digests(number, whole=False)
        sample = digest_of(digests)
        if before is not None:
            link.flush()
            after = self._state.digests(number, whole=True)
            self._refuse_change(before, after, "the body", "A body may run twice")
            digests |= after
        run.finish(digests, sample, time.perf_counter() - self._resumed_at - link.waited_s)
        link.step_took(time.perf_counter() - self._resumed_at)
        self._resumed_at, link.waited_s = time.perf_counter(), 0.0

    def _refuse_change(self, old: dict[str, int], new: dict[str, int], who: str, why: str) -> None:
        if changed := [key for key in old | new if old.get(key) != new.get(key)]:
            reason = (
                f"{who} changed the state's key {changed[-1]!r}. {why}, so change the state only "
                "before `join` or in the loop, after a commit"
            )
            self._tell(Crashing(reason, Exit.NOT_REPRODUCIBLE))
            raise SystemExit(Exit.NOT_REPRODUCIBLE.value)

    def _take_place(self, rank: int, world_size: int) -> None:
        if (rank, world_size) != (self.rank, self.world_size):
            self.rank, self.world_size = rank, world_size
            os.environ.update(RANK=str(rank), WORLD_SIZE=str(world_size))
