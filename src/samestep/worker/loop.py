"""The loop over committed steps, and its end.

The runtime owns retries. The body may run more than once for a step, but the loop sees each step
once, and only after it is committed, so an aborted attempt can never reach the model. The code
that the program runs for a step that it was given is the loop's *pass* for that step.
"""

import os
import time
from bisect import bisect_right
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace

from samestep.core.blocks import BLOCK_BYTES
from samestep.core.carried import listed
from samestep.core.entries import Start
from samestep.core.errors import JobFailed, UsageError
from samestep.core.messages.agents import Action
from samestep.core.messages.shards import Declared
from samestep.core.messages.workers import Admit, Go, Left, PassFailed
from samestep.core.order.order import Order
from samestep.core.order.steps import slots_at
from samestep.core.reduce.tree import cut
from samestep.core.reduce.work import Work
from samestep.core.shards.budget import Crew
from samestep.data.feed import Feed
from samestep.state.checkpoint_file import carried_in
from samestep.state.contents import parts
from samestep.state.generators import mark_system_entropy
from samestep.state.outside.preamble import UNRECORDED
from samestep.state.state import State
from samestep.transport.memory import Bytes
from samestep.worker import donor
from samestep.worker.body.repeat import Repeat
from samestep.worker.body.run import BodyRun
from samestep.worker.body.stand_in import OutOfReach, StandIn
from samestep.worker.delivery import Callback, Deliverer
from samestep.worker.ending import end_program, go_back, go_back_a_step, hear_refusals
from samestep.worker.evaluation import Evaluator
from samestep.worker.leaving.quietly import would_spoil_a_file
from samestep.worker.prepare.preparers import Preparers
from samestep.worker.seeding import loop_seed, seed_generators
from samestep.worker.seen import seen
from samestep.worker.self_check import SelfCheck
from samestep.worker.session import Abandoned, Session
from samestep.worker.sharded.sharded import Link, Sharded
from samestep.worker.skipping.again import SecondStart
from samestep.worker.skipping.overwrites import Overwrites
from samestep.worker.skipping.watch import Watch
from samestep.worker.start.environment import own_files, started_as, with_files
from samestep.worker.step import Step

Value = TypeVar("Value")
Body = Callable[[Step, BodyRun], Any]


def second_loop() -> UsageError:
    return UsageError(
        "a job has one loop, since a restarted worker could not tell which of several to begin "
        "in. Pass `epochs` to `join`, and choose the phase by `step.number`"
    )


class Loop:
    def __init__(
        self,
        session: Session,
        admit: Admit,
        order: Order,
        feed: Feed,
        state: State,
        evaluator: Evaluator,
        start: Start,
        snapshot: Bytes | None,
    ) -> None:
        """`snapshot` came with `admit`. Unless it is of step 0, it waits for the loop to begin."""
        self._take_place(admit.rank, admit.world_size)
        self._saved = [] if snapshot is None else carried_in(snapshot)
        self._is_donated = donor.is_donated(self._saved)
        if self._is_donated:
            self._saved = donor.as_own(self._saved, admit.rank)
        self._again, self._watch = SecondStart(admit.step, admit.rank), Watch(self._skips_at)
        self._overwrites = Overwrites()
        self._snapshot, self._past = snapshot if admit.step else None, admit.past
        if snapshot is not None and not admit.step:
            state.restore(snapshot)
        state.admitted(0 if self._snapshot is not None else admit.step, admit.past)
        if snapshot is None:
            session.give_initial_state()
        hear_refusals()
        self.self_check = SelfCheck(state)
        needs_first = self._snapshot is not None and state.values and not self._again.skips
        sees_first = not needs_first or self._show_first(session, state)
        self.self_check.begin_preamble(sees_first_state=sees_first)
        self._has_arrived = self._may_skip = False
        self.is_by_step = False  # See `Report`.
        self.in_pass = False
        self.over = False  # The job has ended, or this worker waits for that.
        self.failure: BaseException | None = None  # Why this worker can never end the job.
        self._session, self._order, self._feed, self._state = session, order, feed, state
        self._evaluator, self._step, self._limit = evaluator, admit.step, start.limit
        self._begun = self._has_declared = False
        slots = slots_at(start.settings.slots, admit.step) or admit.world_size
        self._is_crowded = admit.is_crowded
        self._crew = Crew(admit.world_size, admit.machines, slots, start.balance)
        self._preparers: Preparers | None = None
        self._sharded: Link | None = None
        self._resumed_at, session.waited_s = time.perf_counter(), 0.0
        evaluator.reached(admit.step, in_pass=False)
        seen.job, seen.steps = admit.job, admit.step
        if self._again.skips:
            self._restore()
        mark_system_entropy()

    def _show_first(self, session: Session, state: State) -> bool:
        """Makes the state that of step 0, as with weights that have no seed. False if it cannot."""
        if self.self_check.has_digest(self._past.first_state):
            return True
        if self._past.first_checkpoint is None or (first := session.fetch_first_state()) is None:
            return False
        state.restore(first)
        state.admitted(0, self._past)
        self.self_check.look()
        return True

    def set_callback(self, callback: Callback) -> None:
        if not callable(callback):
            raise UsageError(
                f"job.on_metrics takes a function of (step, metrics), not {callback!r:.80}"
            )
        if self._begun or self.over or self.self_check.callback is not None:
            raise UsageError("call job.on_metrics once, before the loop")
        self.self_check.callback = callback
        self._session.deliver = Deliverer(self._session, self.self_check, callback).deliver

    def shard(self, sharded: Sharded) -> None:
        if not isinstance(sharded, Sharded) or self._begun or self.over:
            raise UsageError("call job.shard with a `Sharded`, before the loop")
        if self._sharded not in (None, link := Link.of(sharded)):
            raise UsageError("a job has one `Sharded`. Give it the weights of all the models")
        link.weights.require_saved(self._state.values)
        self._sharded = link

    @property
    def _lacks_last_data(self) -> bool:
        """Whether no step is left, and the loop has yet to restore the program's carried data."""
        return not self._has_arrived and 0 < self._step == self._limit and self._past.carries

    def watch_for_skip(self) -> None:
        """Call at the end of `join`, if the job has committed steps."""
        if not (self._state.values or self._lacks_last_data):
            return
        self._overwrites.watch()
        self._may_skip = not self._again.skips
        if self._may_skip or self._again.as_before:
            texts = {path: text for (_, path), text in own_files().texts.items()}
            self._watch.start(texts, started_as()[1])

    def _skips_at(self, place: str) -> None:
        if not self._session.open or self.failure is not None:
            return
        is_last = self._step == self._limit and not self._lacks_last_data
        agrees = self.self_check.skip_loop(self._saved, self.rank) if is_last else {}
        if self._may_skip:
            self._again.as_before = [name for name in agrees if agrees[name]]
            error = self._skips(f"has skipped its loop, at {place}", is_shown=True)
        elif unlike := [x for x in self._again.as_before if not agrees.get(x, True)]:
            names = dict.fromkeys(x.removesuffix(UNRECORDED) for x in unlike)
            error = UsageError(
                f"the program has skipped its loop, at {place}, so it has only the job's last "
                f"state. But it makes {listed(names)} from the first. Go through the loop even if "
                "the job has finished, which costs nothing"
            )
        else:
            return
        if self._session.launched:
            end_program(error)  # At once, since a `finally` may save the state too.
        self.give_up(error)
        raise error

    def _skips(self, how: str, *, is_shown: bool = False) -> UsageError:
        """The program will never ask for a step. Starts it again, or else returns the refusal.

        A second start would not undo what the first has written. And unless the source `is_shown`
        to skip, nothing tells which state the code since `join` was meant to have.
        """
        written = self._overwrites.written
        if self._lacks_last_data:
            if self._session.launched:
                go_back_a_step()
        elif self._step == self._limit and is_shown and not written:
            self._again.begin(self._end_without_loop, self._overwrites.for_successor)
        wrote = f", and wrote {listed(written[:3])} with that" if written else ""
        return UsageError(
            f"the program {how}, so it saw only the job's first state{wrote}. Only the loop "
            "restores a later one, so go through it even if the job has finished. To read a job's "
            "state, use `samestep.load_state`"
        )

    def _end_without_loop(self) -> None:
        self._restore()
        self._finish()

    def _restore(self) -> None:
        snapshot, self._snapshot, self._may_skip = self._snapshot, None, False
        if snapshot is not None:
            self._state.restore(snapshot)
            self._state.admitted(self._step, self._past)
            self.self_check.look()

    def arrive(self) -> None:
        """Brings the state to the loop's first step. Call it when the program asks for that step.

        Until then the program sees the job's first state, and so computes what it did in every run.
        """
        if self._has_arrived:
            return
        self._watch.stop()
        self._has_arrived = True
        try:
            if self._again.skips:
                self._again.begin(self._end_without_loop, {})
                raise UsageError("the program skipped its loop, and now does not. Run it again")
            self._overwrites.stop()
            self.self_check.end_preamble()
            self._restore()
        except Exception as error:
            self.failure = error
            raise

    def steps(
        self, body: Body, collect: Callable[[Any, BodyRun], Value], preparers: Preparers | None
    ) -> Iterator[tuple[Step, Value]]:
        self.arrive()
        for found in (part.get() for part in parts(self._state.values)):
            if isinstance(found, Sharded):
                self.shard(found)
        self._begun, self._preparers = True, preparers
        try:
            if preparers:
                preparers.start()
            self.self_check.begin_loop(self._saved, self.rank, self._step)
            if self._is_donated and (lost := self.self_check.lost):
                go_back(f"this worker could not take {listed(lost)} from its donor")
            if self._past.ends_on_older:
                self.self_check.refuse_older()
            self._state.begin_loop()  # Its guard must not take that restore for training.
            self._saved, self._session.carried_bytes = [], self.self_check.carried_bytes
            self._session.links = self.self_check.links
            self._session.donated_bytes = self.self_check.donated_bytes
            if self._sharded:
                self._sharded.begin_loop(
                    self._session, self._order.seed, self._crew, is_crowded=self._is_crowded
                )
                self._has_declared = True
            while not self.over:
                # Nothing here refers to the last step's results, so their memory can be reused.
                committed = self._next(body, collect)
                while committed:
                    self.in_pass = True
                    yield committed.pop()
                    self._end_pass()
                    self._session.pass_ended()
        except Exception as error:
            self.failure = error  # It may have been thrown in by a generator that is being closed.
            raise
        finally:
            if preparers:
                preparers.close()

    def finish(self) -> None:
        """The program has left its loop on purpose, or has begun none. Waits for the job's end."""
        self._finish()
        self._overwrites.end(has_failed=False)

    def _finish(self) -> None:
        self._watch.stop()
        self.over = True
        self.self_check.leave_loop()
        try:
            if self._may_skip or self._snapshot is not None or self._lacks_last_data:
                raise self._skips("never asked its loop for a step")
            if self.in_pass:
                self._end_pass()
                self._evaluator.reached(self._step, in_pass=False)
                self._state.check()
            if self._begun:
                self._session.queue(Left())
            while (go := self._wait_for_go()).assignment.action is not Action.FINISH:
                if go.assignment.last:
                    self._vote_to_end(go)
                elif not self._begun:
                    return  # That must not end the job.
        except BaseException as error:
            self.give_up(error)
            raise

    def give_up(self, failure: BaseException) -> None:
        """The state may be half updated, so this worker never votes or gives it out again."""
        self._watch.stop()
        self.failure, was_in_pass, self.in_pass = self.failure or failure, self.in_pass, False
        self._evaluator.reached(self._step, in_pass=False)
        self._session.note_ending(on=True)
        if was_in_pass:  # If it were replaced as a late rank, the pass would be skipped.
            with suppress(OSError):  # The failure may be that the agent has gone.
                self._session.tell(PassFailed())

    def _end_pass(self) -> None:
        self.in_pass = False
        self.self_check.end_pass()
        self._state.end_pass(self._step)

    def _vote_to_end(self, go: Go) -> None:
        findings = self.self_check.findings(replace(go, shows=True), self.self_check.look())
        broke = findings.names is not None and go.assignment.step < self._limit
        # This vote commits no step, so it always ends with the agent's next `Go`.
        with suppress(Abandoned):
            BodyRun(self._session, go).finish(replace(findings, broke=broke), 0.0)

    def _wait_for_go(self) -> Go:
        if not self._has_declared:  # With `balance`, no slot is dealt before the agent knows.
            self._session.queue(Declared(None))
            self._has_declared = True
        while not isinstance(go := self._session.receive()[0], Go):
            pass  # Results for a run that was abandoned.
        self.assignment = go.assignment
        seen.finished = go.assignment.action is Action.FINISH
        place = go.assignment.rank, go.assignment.world_size
        if place != (self.rank, self.world_size):
            self._take_place(*place)
            self.self_check.take_place(*place)
        return go

    def _take_place(self, rank: int, world_size: int) -> None:
        self.rank, self.world_size = rank, world_size
        for name, value in ("RANK", str(rank)), ("WORLD_SIZE", str(world_size)):
            if os.environ.get(name, value) != value:  # The program may have deleted it.
                os.environ[name] = value

    def _next(
        self, body: Body, collect: Callable[[Any, BodyRun], Value]
    ) -> list[tuple[Step, Value]]:
        """Carries out the agent's next `Go`. Returns the step, if it ran and was committed."""
        go = self._wait_for_go()
        action, number = go.assignment.action, go.assignment.step
        committed = []
        if action is Action.FINISH:
            self.over = True
        else:
            run = BodyRun(self._session, go)
            step = Step(run, self._order, self._feed, self._preparers)
            self._session.in_body = True
            try:
                value = self._attempt(body, step, run, go)
                if action is Action.RUN:
                    committed.append((step, collect(value, run)))
                    step._replayed = go.assignment.pass_done
                    self.self_check.begin_pass(step)
                else:
                    self.self_check.skip_pass()
            except Abandoned:
                pass
            finally:
                self._session.shifts.end_body()
                step.parts.streams.close()
                run.release()
                if self._sharded:
                    self._sharded.end_run()
            self._session.in_body = False
            self._session.pool.age()
        self._step = seen.steps = number + bool(committed)
        self._evaluator.reached(self._step, in_pass=bool(committed))
        seed_generators(loop_seed(self._order.seed, number))
        return committed

    def _attempt(self, body: Body, step: Step, run: BodyRun, go: Go) -> Any:
        """Returns what the body returned, once the step is committed."""
        session, self_check, value, work = self._session, self.self_check, None, None
        if self._sharded:
            self._sharded.gradients(run)  # So that even its first slot waits for room.
        else:
            session.snapshots.expect(_share_size(self_check.snapshot_size, go.saves_soon))
        saves = go.save or self_check.has_names
        if step.number and saves:  # The body may change them.
            session.give_carried(step.number)
        # For a checkpoint, only the worker that gave its state checks that the body left it
        # unchanged. A change on any other rank shows later, when the ranks compare digests.
        thorough = go.thorough or (go.save and session.donated_step == step.number)
        if thorough or go.save:
            self._state.check_once()
        if thorough:
            self_check.look_once()
        # It costs more than the digests, and only a snapshot depends on it.
        is_early_warning = step.number.bit_count() == 1
        layout = self._state.layout() if thorough or saves or is_early_warning else {}
        if go.assignment.action is Action.RUN:
            self_check.begin_body(go)
            run.is_by_step = self.is_by_step
            if self.is_by_step and not self._sharded:  # A sharded donor's run is dropped.
                session.shifts.begin_body(self._state.values, lambda: session.snapshot(step.number))
            with session.holding_shares():
                if go.assignment.duty and not self_check.handed_over:
                    self._repeat(body, run, go.assignment.duty.repeated)
                # The body may wait for the step's end, and the others would then wait for this.
                if go.assignment.proof is not None and go.assignment.shared == ():
                    work = self._stand_in(body, run, go.assignment.proof)
                value = self._run_body(body, step, run)
                work = run.work if 0 in run.held.slots else work
                if go.assignment.proof is not None and work is None:
                    work = self._stand_in(body, run, go.assignment.proof)
        now = None
        is_asked = go.save or go.check or session.digests_step == step.number
        if thorough or is_asked or self_check.due(step.number, go.step_s):
            session.flush()
            if self._sharded:
                self._sharded.weights.require_saved(self._state.values)
            self_check.look_outside(surely=thorough or go.save)
            who, why = "the step function", "It may run twice"
            now = self_check.require_unchanged(who, why) if thorough else self_check.look()
        busy_s = time.perf_counter() - self._resumed_at - session.waited_s

        def computed() -> bool:
            return go.assignment.action is Action.RUN and self._has_records(run)

        if go.assignment.action is Action.RUN:
            run.handed_over = self_check.handed_over
        proof = work.digests if work else None
        findings = self_check.findings(go, now, proof, computed=computed)
        if go.self_test and would_spoil_a_file():
            findings = replace(findings, last_writer=self.rank)
        weights = self._sharded.weights.digests() if self._sharded and self.world_size > 1 else {}
        run.finish(with_files(replace(findings, layout=layout, weights=weights)), busy_s)
        session.step_took(took_s := time.perf_counter() - self._resumed_at)
        self_check.step_took(took_s)
        self._resumed_at, session.waited_s = time.perf_counter(), 0.0
        return value

    def _run_body(self, body: Body, step: Step, run: BodyRun) -> Any:
        self._feed.expect(step.number, run.held.likely, step.slots)
        try:
            return body(step, run)
        except Exception as error:
            slot = step.parts.streams.slot
            for each in [slot] if slot >= 0 else run.held.slots[:8]:
                ids = self._order.slot_ids(step.number, each, step.slots)
                listed = np.array2string(ids, separator=", ", threshold=1000, max_line_width=10**9)
                error.add_note(f"at step {step.number}, slot {each} has the record ids {listed}")
            raise

    def _has_records(self, run: BodyRun) -> bool:
        size = self._order.size(run.assignment.step)
        return any(start < size for start, _ in run.held.spans[:1])

    def _repeat(self, body: Body, real: BodyRun, slots: tuple[int, ...]) -> None:
        """Computes other machines' slots for an audit. That time is left out of this one's pace."""
        session, task = self._session, real.assignment
        for slot in slots:
            began, waited_s, rank = time.perf_counter(), session.waited_s, self.rank
            if task.shared is None:
                ranks = range(task.world_size)
                rank = bisect_right(
                    ranks, slot, key=lambda x: cut(task.slots, task.world_size, x).stop
                )
            run = Repeat(session, real, rank, slot)
            run.report(self._run_as(body, run))
            session.waited_s = waited_s + time.perf_counter() - began

    def _run_as(self, body: Body, run: StandIn) -> Exception | None:
        """Returns what the body raises, since the program may have only its own rank's data."""
        own_rank, self.rank = self.rank, run.assignment.rank
        try:
            with suppress(OutOfReach):
                body(Step(run, self._order, self._feed, self._preparers), run)
            run.end_packs()
        except JobFailed:
            raise
        except Exception as error:
            return error
        finally:
            self.rank = own_rank
            run.release()
            if self._sharded:
                self._sharded.forget(run)
        return None

    def _stand_in(self, body: Body, real: BodyRun, rank: int) -> Work:
        """What `rank` contributes to this step, as this worker computes it.

        If that cannot show that this worker is right, the proof fails. The leader then checks the
        step by restoring the job from a checkpoint and replaying it.
        """
        run = StandIn(self._session, real, rank)
        is_empty = self._has_records(real) and not self._has_records(run)  # A short last batch.
        if self._run_as(body, run) is not None or is_empty:
            run.sent.fail(self.rank)
        return run.sent


def _share_size(size: int, shares: int) -> int:
    """A share ends with a whole block, and has the header too."""
    return min(size, size // shares + 2 * BLOCK_BYTES) if shares else 0
