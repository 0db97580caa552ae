"""Reads the members' heartbeats for whatever keeps a step from closing, while a view runs."""

from msgspec.structs import replace

from samestep.core.entries import Break, Checkpoint, Source, View
from samestep.core.errors import Exit
from samestep.core.messages import Beat, Evict, Task
from samestep.protocol import proofs
from samestep.protocol.diagnosis import diagnose
from samestep.protocol.notices import closing_words
from samestep.protocol.recovery import latest_restore, newest_checkpoint, slow_donor
from samestep.protocol.tally import Verdict
from samestep.protocol.term import Term


class Monitor:
    def __init__(self, term: Term, view: View) -> None:
        self.fault = ""  # The first reason why this view cannot go on.
        self._term, self._view = term, view
        self._exited: set[int] = set()  # The members whose workers have all exited with code 0.

    def hear(self, beat: Beat) -> None:
        """Takes a heartbeat of this view."""
        if beat.exited and beat.machine.id in self._term.members:
            self._exited.add(beat.machine.id)
        self.fault = self.fault or beat.trouble

    def review(self, opened_serial: int, *, all_voted: bool) -> Checkpoint | Break | None:
        """Sets `fault`, or returns an entry to append. Raises `Verdict`.

        `opened_serial` is that of the standing which opened the current attempt.
        """
        term, standing = self._term, self._term.standing
        if self._exited >= term.members.keys():
            raise self._all_exited()
        self.fault = self.fault or self._silent_machine()
        date = term.port.date()
        if checkpoint := term.saving.review(
            self._view, term.roster.beats, term.roster.policy, date
        ):
            return checkpoint
        self.fault = self.fault or self._better_source()
        if self.fault or (all_voted and term.saving.step is not None and standing.save):
            return None
        beats = [beat for beat in term.member_beats if beat.heard >= (standing.term, opened_serial)]
        everyone = len(beats) == len(term.members)
        if everyone and (end := self._loop_end(beats)):
            return end
        if everyone and all(beat.idle for beat in beats):
            self._ask_why_idle(beats)
        self._enforce_deadline(beats, everyone=everyone)
        return None

    def _all_exited(self) -> Verdict:
        history, step = self._term.history, self._term.standing.step
        if history.start is None:
            return Verdict(Exit.USAGE, "the program ended without calling `samestep.join`")
        if self._term.standing.task is Task.FINISH:
            return Verdict(Exit.FINISHED, closing_words(history))
        if self._term.standing.replayed:
            return Verdict(
                Exit.USAGE,
                f"the program ended outside its loop, with the state of step {step} and not of "
                f"step {history.cursor}. To read a job's state, use `samestep.load_state`",
            )
        return Verdict(Exit.FINISHED, f"the program ended outside its loop, at step {step}")

    def _silent_machine(self) -> str:
        view, at_start = self._view, self._term.standing.step == self._view.start
        # A machine whose workers have exited may still owe another the state.
        owing = at_start and not self._exited.issuperset(view.needy)
        for machine in view.machines + (view.donors if at_start else ()):
            if (owing or machine.id not in self._exited) and self._term.roster.lost(machine):
                return f"the machine at {machine.address} went silent"
        return ""

    def _better_source(self) -> str:
        """Why a new view would get to the cursor sooner than this one, if it would."""
        term, step, beats = self._term, self._term.standing.step, self._term.roster.beats
        if term.standing.replayed:
            latest = latest_restore(term.history, term.roster.policy, term.member_beats)
            if newest_checkpoint(term.history, beats, step + 1, latest):
                return "a machine came with a later checkpoint"
        if step == self._view.start and (slow := slow_donor(self._view, beats)):
            return f"the disk of {slow.address} is slow to read a checkpoint"
        return ""

    def _loop_end(self, beats: list[Beat]) -> Break | None:
        """A worker that was started after the loop's last pass has no say in whether it ended."""
        standing = self._term.standing
        left = any(beat.left for beat in beats) and not any(beat.looping for beat in beats)
        if not left or standing.last:
            return None
        if standing.replayed:
            what = "the replay left the loop, where the job had gone on"
            raise proofs.refuted(self._term.history, standing.step, what, beats)
        return Break(standing.step, self._term.port.date())

    def _ask_why_idle(self, beats: list[Beat]) -> None:
        standing = self._term.standing
        stalls = [beat.stall for beat in beats if beat.stall is not None]
        if not standing.inquire:
            self._term.tell_all(replace(standing, inquire=True))
        elif len(stalls) == len(beats):
            diagnose(stalls, step=standing.step)

    def _enforce_deadline(self, beats: list[Beat], *, everyone: bool) -> None:
        term, cold = self._term, self._view.source is not Source.LIVE
        if miss := term.watch.review(beats, term.roster.policy, everyone=everyone, cold=cold):
            self.fault = miss.reason
            for beat in beats:
                if not set(beat.busy).isdisjoint(miss.evict):
                    term.port.send(beat.machine.id, Evict(self._view.number, miss.evict))
