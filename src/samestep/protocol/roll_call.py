"""The time between two views. The next is made once each member has answered, or is lost.

An answer is a beat that was sent after its agent heard of the roll call and stopped, so the state
that it claims to hold is still the one that it holds when the view arrives.
"""

from collections.abc import Mapping

from samestep.core.entries import Machine, Source, View
from samestep.core.errors import Exit
from samestep.core.messages import Beat, Standing
from samestep.protocol.history import History, first_job_id
from samestep.protocol.layout import ranks_by_place
from samestep.protocol.ports import LeaderPort
from samestep.protocol.recovery import plan_recovery
from samestep.protocol.roster import Roster
from samestep.protocol.tally import Verdict


class RollCall:
    """`standing` is the one that announces it, and `reason` says why the last view ended.

    It is `planned` if that was no fault.
    """

    def __init__(
        self,
        port: LeaderPort,
        history: History,
        roster: Roster,
        members: Mapping[int, Machine],
        standing: Standing,
        reason: str,
        *,
        planned: bool = False,
    ) -> None:
        self.unanswered = {agent for agent, each in members.items() if not roster.lost(each)}
        self.waiting_for = ""
        self._port, self._history, self._roster, self._members = port, history, roster, members
        self._standing, self._reason, self._planned = standing, reason, planned
        self._tenants = {each.home: agent for agent, each in members.items()}
        self._began_at = port.now()
        self._staffed_at: float | None = None
        self._links_counted = False

    def hear(self, beat: Beat) -> bool:
        """Returns whether this was the last answer missing."""
        member = self._tenants.get(beat.machine.home)
        # A successor has locked the member's folder, so that member will never answer.
        if member not in self.unanswered or (
            member == beat.machine.id and not self._is_answer(beat)
        ):
            return False
        self.unanswered.remove(member)
        return not self.unanswered

    def next_view(self, wanted: int, *, resize: bool, stopping: bool) -> View | None:
        """None while the job must wait. Raises `Verdict`."""
        staffed_at, self._staffed_at = self._staffed_at, None  # Any other wait starts it anew.
        if not self._settled():
            return None
        roster, now, old = self._roster, self._port.now(), tuple(self._members.values())
        machines = roster.staff(old, wanted, resize=resize)
        if isinstance(machines, str):
            self._wait_for(machines, stopping)
            return None
        # The machines with checkpoints may be back in a moment, as after a reboot of them all.
        # An empty folder at a holder's old address proves nothing, since its disk may have moved.
        self._staffed_at = now if staffed_at is None else staffed_at
        patient = now - self._staffed_at <= roster.policy.machine_timeout_s
        recovery = plan_recovery(
            self._history, machines, roster.beats, roster.policy, patient=patient
        )
        if recovery is None:
            self._wait_for("a machine that holds a checkpoint", stopping)
            return None
        leavers = set(old) - set(machines) if resize and len(machines) < len(old) else ()
        date = self._port.date()
        return View(
            self._standing.view + 1,
            machines,
            **recovery._asdict(),
            dismissed=tuple(sorted(machine.id for machine in leavers)),
            reason=self._full_reason(),
            time=date,
            job=self._history.job or first_job_id(machines, date),
            policy=roster.policy,
            planned=self._planned and all(each.id in roster.beats for each in old),
            cut_short=self._cut_short()
            if recovery.source is Source.LIVE and recovery.start
            else (),
        )

    def _cut_short(self) -> tuple[int, ...]:
        """A machine that is lost cannot say how far its ranks had come, so all of them count."""
        view, beats = self._history.view, self._roster.beats
        assert view is not None
        return tuple(
            rank
            for machine, ranks in zip(view.machines, ranks_by_place(view), strict=True)
            for rank in (beats[machine.id].cut_short if machine.id in beats else ranks)
        )

    def _settled(self) -> bool:
        roster, members = self._roster, self._members
        self.unanswered = {agent for agent in self.unanswered if not roster.lost(members[agent])}
        if self.unanswered or not roster.beats:
            silent = ", ".join(members[agent].address for agent in list(self.unanswered)[:5])
            self.waiting_for = f"an answer from {silent}" if silent else "agents"
            return False
        if not self._links_counted:
            self._links_counted = True
            roster.count_bad_links()
        if self._port.now() - self._began_at < roster.retry_pause_s:
            return False
        # A member that fell silent and came back has not answered.
        return all(self._is_answer(roster.beats[each]) for each in members if each in roster.beats)

    def _is_answer(self, beat: Beat) -> bool:
        return beat.heard >= (self._standing.term, self._standing.serial)

    def _wait_for(self, what: str, stopping: bool) -> None:
        self.waiting_for = what
        if stopping:
            raise Verdict(Exit.STOPPED, f"stopped while waiting for {what}")

    def _full_reason(self) -> str:
        reason = self._reason or ("the job resumed" if self._history.view else "the job started")
        beats = self._roster.beats
        lost = [each.address for each in self._members.values() if each.id not in beats]
        if lost and not any(address in reason for address in lost):
            reason += f"; lost {', '.join(lost[:3])}" + (" and others" if lost[3:] else "")
        return reason
