"""The loop over committed steps, and its end.

The runtime owns retries. The body may run more than once for a step, but the loop sees each step
once, and only after it is committed, so an aborted attempt can never reach the model. The code
that the program runs for a step that it was given is the loop's *pass* for that step.
"""

import os
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, TypeVar

import numpy as np

from samestep.core.errors import JobFailed
from samestep.core.messages.agents import Action, Findings
from samestep.core.messages.workers import Admit, Go, Leaving, Left
from samestep.core.order.order import Order
from samestep.core.reduce.work import Work
from samestep.data.feed import Feed
from samestep.state.state import State
from samestep.transport import memory
from samestep.worker.body.run import BodyRun
from samestep.worker.body.stand_in import OutOfReach, StandIn
from samestep.worker.evaluation import Evaluator
from samestep.worker.one_loop import second_loop
from samestep.worker.prepare.preparers import Preparers
from samestep.worker.seeding import loop_seed, seed_generators
from samestep.worker.self_check import SelfCheck
from samestep.worker.session import Abandoned, Session
from samestep.worker.step import Step

Value = TypeVar("Value")
Body = Callable[[Step, BodyRun], Any]


class Loop:
    def __init__(
        self,
        session: Session,
        admit: Admit,
        order: Order,
        feed: Feed,
        state: State,
        evaluator: Evaluator,
    ) -> None:
        self.rank, self.world_size = admit.rank, admit.world_size
        self.self_check = SelfCheck(state)
        self.in_pass = False
        self._session, self._order, self._feed, self._state = session, order, feed, state
        self._evaluator, self._step = evaluator, admit.step
        self._begun = self._over = False
        self._failure: Exception | None = None
        self._preparers: Preparers | None = None
        # The digests of the state at the moment when the program left the loop early.
        self._final_findings: Findings | None = None
        self._resumed_at, session.waited_s = time.perf_counter(), 0.0
        evaluator.reached(admit.step, in_pass=False)

    def steps(
        self, body: Body, collect: Callable[[Any, BodyRun], Value], preparers: Preparers | None
    ) -> Iterator[tuple[Step, Value]]:
        if self._begun:
            raise second_loop()
        self._begun, self._preparers = True, preparers
        try:
            if preparers:
                preparers.start()
            why = "Every restart runs it again"
            self.self_check.require_unchanged("the code between `join` and the loop", why)
            self._state.begin_loop()
            self.self_check.begin_loop()
            while not self._over:
                # Nothing here refers to the last step's results, so their memory can be reused.
                committed = self._next(body, collect)
                while committed:
                    self.in_pass = True
                    yield committed.pop()
                    self.in_pass = False
                    self.self_check.end_pass()
                    self._state.end_pass(self._step)
                    self._session.pass_ended()
        except GeneratorExit:
            self._note_loop_left()
            raise
        except Exception as error:
            self._failure = error
            raise
        finally:
            if preparers:
                preparers.close()

    def end(self) -> None:
        """Call when the program is done and has not failed. Waits for the job's end."""
        if self._over:
            return
        self._note_loop_left()
        if self._failure is not None:
            # The program caught this error, but the job has not finished.
            raise self._failure
        self._over = True
        if self._begun:
            self._session.queue(Left())
        while True:
            go = self._wait_for_go()
            if go.assignment.action is Action.FINISH:
                return
            if go.assignment.last:
                self._vote_to_end(go)
            elif not self._begun:
                return  # The program never began a loop, and that must not end the job.

    def _note_loop_left(self) -> None:
        """Notes the state as the loop left it, since the code that follows may change it.

        Python does not say whether a `break` or an exception has ended the loop, so this cannot
        wait for the other ranks. One worker on each machine keeps a copy, to give out later.
        """
        if not self.in_pass:
            return
        self.in_pass = False
        self._evaluator.reached(self._step, in_pass=False)
        keeps = os.environ.get("LOCAL_RANK") == "0"
        try:
            self.self_check.end_pass()
            self._state.end_pass(self._step)
            self._state.check()
            self._session.tell(Leaving(can_donate=keeps))
            self._session.keep_state(self._state.snapshot(memory.allocate) if keeps else None)
            self._final_findings = self.self_check.findings(self.self_check.look())
        except Exception as error:
            # Python would drop it here, while a generator closes. `end` raises it.
            self._failure = error

    def _vote_to_end(self, go: Go) -> None:
        findings = self._final_findings or self.self_check.findings(self.self_check.look())
        # This vote commits no step, so it always ends with the agent's next `Go`.
        with suppress(Abandoned):
            BodyRun(self._session, go).finish(findings, 0.0)

    def _wait_for_go(self) -> Go:
        while not isinstance(go := self._session.receive()[0], Go):
            pass  # Results for a run that was abandoned.
        place = go.assignment.rank, go.assignment.world_size
        if place != (self.rank, self.world_size):
            self.rank, self.world_size = place
            os.environ.update(RANK=str(self.rank), WORLD_SIZE=str(self.world_size))
        return go

    def _next(
        self, body: Body, collect: Callable[[Any, BodyRun], Value]
    ) -> list[tuple[Step, Value]]:
        """Carries out the agent's next `Go`. Returns the step, if it ran and was committed."""
        go = self._wait_for_go()
        action, number = go.assignment.action, go.assignment.step
        committed = []
        if action is Action.FINISH:
            self._over = True
        else:
            run = BodyRun(self._session, go)
            step = Step(run, self._order, self._feed, self._preparers)
            self._session.in_body = True
            try:
                value = self._attempt(body, step, run, go)
                if action is Action.RUN:
                    committed.append((step, collect(value, run)))
                    step.replayed = go.assignment.pass_done
                    self.self_check.begin_pass(step)
                else:
                    self.self_check.skip_pass()
            except Abandoned:
                pass
            finally:
                run.release()
            self._session.in_body = False
            self._session.pool.age()
        self._step = number + bool(committed)
        self._evaluator.reached(self._step, in_pass=bool(committed))
        seed_generators(loop_seed(self._order.seed, number))
        return committed

    def _attempt(self, body: Body, step: Step, run: BodyRun, go: Go) -> Any:
        """Returns what the body returned, once the step is committed."""
        session, self_check, value, work = self._session, self.self_check, None, None
        session.snapshots.expect(self_check.snapshot_size if go.saves_soon else 0)
        # For a checkpoint, only the worker that gave its state checks that the body left it
        # unchanged. A change on any other rank shows later, when the ranks compare digests.
        thorough = go.thorough or (go.save and session.donated_step == step.number)
        if thorough or go.save:
            self._state.check_once()
        if thorough:
            self_check.look_once()
        if go.assignment.action is Action.RUN:
            value = self._run_body(body, step, run)
            work = run.work if 0 in run.held.slots else None
            if go.assignment.proof is not None and work is None:
                work = self._stand_in(body, run, go.assignment.proof)
        now = None
        if thorough or go.save or go.check or self_check.due(step.number):
            session.flush()
            self_check.look_outside(surely=thorough or go.save)
            why = "A body may run twice"
            now = self_check.require_unchanged("the body", why) if thorough else self_check.look()
        busy_s = time.perf_counter() - self._resumed_at - session.waited_s

        def computed() -> bool:
            return go.assignment.action is Action.RUN and self._has_records(run)

        run.finish(
            self_check.findings(now, work.digests if work else None, computed=computed), busy_s
        )
        session.step_took(time.perf_counter() - self._resumed_at)
        self._resumed_at, session.waited_s = time.perf_counter(), 0.0
        return value

    def _run_body(self, body: Body, step: Step, run: BodyRun) -> Any:
        self._feed.expect(step.number, run.held.likely, step.slots)
        try:
            return body(step, run)
        except Exception as error:
            slot = step.parts.seeded_slot
            for each in [slot] if slot >= 0 else run.held.slots[:8]:
                ids = self._order.slot_ids(step.number, each, step.slots)
                listed = np.array2string(ids, separator=", ", threshold=1000, max_line_width=10**9)
                error.add_note(f"at step {step.number}, slot {each} has the record ids {listed}")
            raise

    def _has_records(self, run: BodyRun) -> bool:
        size = self._order.size(run.assignment.step)
        return any(start < size for start, _ in run.held.spans[:1])

    def _stand_in(self, body: Body, real: BodyRun, rank: int) -> Work:
        """What `rank` contributes to this step, as this worker computes it.

        If that cannot show that this worker is right, the proof fails. The leader then checks the
        step by restoring the job from a checkpoint and replaying it.
        """
        run, own_rank = StandIn(self._session, real, rank), self.rank
        self.rank = rank
        try:
            with suppress(OutOfReach):
                body(Step(run, self._order, self._feed, self._preparers), run)
            run.end_packs()
        except JobFailed:
            raise
        except Exception:  # The program may have only its own rank's data.
            run.sent.fail(own_rank)
        finally:
            self.rank = own_rank
            run.release()
        if self._has_records(real) and not self._has_records(run):  # An epoch's short last batch.
            run.sent.fail(own_rank)
        return run.sent
