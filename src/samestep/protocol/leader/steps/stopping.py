"""At which step a view closes, when the job is asked to stop or has come to `--until`.

    The job is                                  It saves               It closes
    at a new step                               that and the next      at the next
    in a replay, at a state that is recorded    that step              there
    in a replay, at any other                   that step              at the next recorded state
    in a replay, past the last recorded state   as at the first new step, which it goes on to

A large state is recorded only now and then. What a replay rebuilds in between counts once the
replay has gone on from it to a state that the ledger has. A resume must do the same, so a
checkpoint past the last such state is of no use to it. `--until` saves one all the same, and
replays the steps that are left.

An edit can change a value that is gone again by the next recorded state. So a program other than
the one that ran those steps saves only a recorded state, or that of `Policy.until_state`.
"""

from samestep.core.entries import StateCheck, StateSource, View
from samestep.core.errors import Cause, Exit
from samestep.protocol.halt import MustHalt
from samestep.protocol.leader.integrity.proofs import fork_command
from samestep.protocol.leader.recovery.carried import needs_no_checkpoint
from samestep.protocol.leader.steps.commits import state_check
from samestep.protocol.leader.term import Term
from samestep.protocol.tally import Tally

UNRECORDED = "the ledger has no state of step"


def settles(term: Term, step: int) -> bool:
    """Whether a replay that gets here has been compared with all that the ledger can show."""
    history = term.history
    return (
        not 0 < step < history.cursor
        or term.recorded_state(step) is not None
        or history.checks.last is None  # Version 0.2 recorded no states.
    )


def may_save(term: Term, step: int) -> bool:
    """Whether a replay's state of this step is the job's, once the next recorded one is.

    `replay` keeps no checkpoint, and `fork` judges its own.
    """
    is_own = not term.history.is_of_other_program(step)
    return is_own or term.roster.policy.replay_from is not None or settles(term, step)


def other_state(step: int) -> str:
    return (
        f"step {step}: the state is not the one that the job's own program of that time rebuilds. "
        "Likely cause: the program has changed"
    )


class Stopping:
    def __init__(self, term: Term, view: View) -> None:
        self.closes = False  # At the current step.
        self.is_brief = False  # That step is only compared, and not saved. See `departures`.
        self.saved: int | None = None  # The replayed step that is saved, if it closes at a later.
        self._saved_state: StateCheck | None = None
        self._term, self._view = term, view
        self._was_asked = False  # When the last step was opened.

    def open(self, step: int, *, checked: bool) -> None:
        """`checked` says that every rank digested its state at the step before, if it had one."""
        term, history, until = self._term, self._term.history, self._term.roster.policy.until
        first = step == self._view.start
        if step < self._view.ahead:  # No checkpoint can be made without the survivor.
            self.closes = False
        elif self.saved is not None or (until is not None and step >= until):
            self._save_or_close(step)
        elif not term.stop_requested:
            self.closes = False
        elif step == history.cursor:
            begins = (checked and first) or step == self._view.ahead > 0
            self.closes = (checked and self._is_provable(step)) or (
                begins and not self._tries_one_more(step)
            )
        elif step <= history.checks.provable or (first and self._view.source != StateSource.LIVE):
            self._save_or_close(step)
        self._was_asked = term.stop_requested

    def require_proof(self, tally: Tally) -> None:
        """Call before the checkpoint counts. Raises `MustHalt` if nothing has vouched for it."""
        term, policy = self._term, self._term.roster.policy
        if policy.until is None or may_save(term, policy.until):
            return
        if policy.until_state is None:
            raise MustHalt(
                Exit.USAGE,
                f"{UNRECORDED} {policy.until}, so nothing can show that a changed program rebuilds "
                "the one that the job had. Use the program, arguments and files that ran those "
                f"steps. {fork_command(policy.until)} names the nearest steps that need no proof",
                Cause.UNRECORDED,
            )
        if tally.step == self.saved:
            self._saved_state = state_check(tally, term.history)
        is_vouched = self._saved_state and self._saved_state.whole == policy.until_state
        if self.closes and self.saved is not None and not is_vouched:
            raise MustHalt(Exit.NOT_REPRODUCIBLE, other_state(self.saved), Cause.OTHER_STATE)

    def _is_provable(self, step: int) -> bool:
        """The step before a stop gets a checkpoint, unless it was a replay.

        A request that came while that step was being committed was too late for it.
        """
        term = self._term
        if term.directive.replayed:
            return term.recorded_state(step) is not None
        return self._was_asked or not self._lacks_step_before(step)

    def _lacks_step_before(self, step: int) -> bool:
        history = self._term.history
        return not needs_no_checkpoint(history) and step - 1 not in history.checkpoints

    def _tries_one_more(self, step: int) -> bool:
        """A view's first new step is run for the sake of its checkpoint, unless it may never end.

        So it gets one try, and none if it has missed a deadline or lacks a machine.
        """
        term, view = self._term, self._view
        is_live = view.source is StateSource.LIVE or view.ahead > 0
        is_wanted = step > 0 and is_live and self._lacks_step_before(step)
        is_doubtful = term.stop_tried == step or term.deadlines.was_missed_at(step)
        if tries := is_wanted and not is_doubtful and not view.stands_for:
            term.stop_tried = step
        return tries

    def _save_or_close(self, step: int) -> None:
        term = self._term
        self.closes = settles(term, step)
        is_wanted = step == term.roster.policy.until or may_save(term, step)
        if self.saved is None and not self.closes and is_wanted:
            self.saved = step
            term.checkpoint_schedule.insist(step, term.roster.heartbeats, term.port.date())
