"""With `balance`, the ranks compare their states in a *pause* before they compute a step.

    The step                   In its pause                       So
    saves a checkpoint         they also give their shares        it counts as soon as it is written
    comes after one that did   they only compare                  a resume can use that checkpoint

A pause is a dealing in which no slot is computed. The step then has a dealing of its own, in the
same view, and no fault in it touches the checkpoint. See journal/pauses.md.

No pause waits long, unless faults have spoilt the last tries. The ranks then give and compare their
states with the step's votes, as in any other job, and a cover puts that save off by a step.
"""

from samestep.core.entries import Compared, View
from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.steps.commits import state_check
from samestep.protocol.leader.term import Term
from samestep.protocol.tally import Tally

_LONGEST_STEPS = 0.25
_SPOILT_TRIES = 2


class Pauses:
    def __init__(self, term: Term, cover: Cover, view: View) -> None:
        self.is_on = False
        self.last_at: int | None = None  # The last step that had one.
        self._term, self._cover, self._view = term, cover, view
        self._has_recorded = False

    @property
    def is_overdue(self) -> bool:
        """See `overdue.py`."""
        return self.is_on and self._term.checkpoint_schedule.pauses_at == self.last_at

    def review(self, step: int, *, is_due: bool) -> None:
        """Call before any worker can have begun the step."""
        term, cover, schedule = self._term, self._cover, self._term.checkpoint_schedule
        history = term.history
        is_new = term.recorded_state(step) is None and step not in history.marked
        # The step may yet refuse an edited program or end a review badly, and must leave no state.
        is_new &= not (history.is_unproven or history.suspects.in_review)
        is_plain = cover.is_on(step) and not (cover.owes_passes or term.stop_requested)
        is_wanted = is_due or schedule.needs_check(step)
        is_wanted = is_wanted and (self._is_patient or self._would_be_short(step))
        if is_new and is_plain and (is_wanted or schedule.pauses_at == step):
            self.is_on, self.last_at, self._has_recorded = True, step, False
        if self.is_overdue:
            cover.await_no_silence()
        else:  # The step is to begin, and a later view must not drop its work.
            schedule.pauses_at = None

    def is_too_long(self, elapsed_s: float) -> bool:
        policy = self._term.roster.policy
        step_s = self._cover.lateness.usual_s or policy.deadline_s
        is_long = elapsed_s > max(_LONGEST_STEPS * step_s, policy.heartbeat_s)
        return self.is_on and is_long and not (self.is_overdue or self._is_patient)

    def to_record(self, tally: Tally) -> Compared | None:
        """Call when all have voted."""
        if self._has_recorded:
            return None
        self._cover.entrants.have_state()
        self._has_recorded, state = True, state_check(tally, self._term.history)
        return Compared(tally.step, state) if state else None

    def end(self) -> None:
        self.is_on = False
        self._term.checkpoint_schedule.end_pause(self._term.port.date())
        self._cover.end_recall()

    @property
    def _is_patient(self) -> bool:
        return self._term.checkpoint_schedule.spoilt_tries >= _SPOILT_TRIES

    def _would_be_short(self, step: int) -> bool:
        """A vote waits for the state and the machine's pieces. A step begins without them."""
        view, heard = self._view, self._term.roster.heartbeats
        moves = step == view.start and bool(view.needy or view.piece_sources)
        trusts = (heard[x.id].trust if x.id in heard else () for x in self._cover.contributors)
        return not moves and all(each and all(each) for each in trusts)
