"""Decides when a wait has gone on for so long that the attempt should be given up.

A rank that is blocked in samestep is waiting for others, so it is never blamed, and that time does
not count against it later. Nor is an attempt given up while any machine receives bytes. Each miss
doubles the deadline, so a rank that is merely slow always gets its time in the end.

A rank that a signal has stopped is not slow, so it gets only what a paused machine would.

A sharded step frees what it has sent, so a retry would only make a slow rank begin again. There a
rank is late only once nothing has moved on its own machine for a deadline.

If all ranks are at work, or some evaluate, there is no rank to compare with, and a hang looks just
like slow work. Such ranks get far longer, and the work that their replacement ends is run again.
One that computes, reads or writes is most likely not hung, but may spin, so it gets longer still.
If they hang at one step after a third replacement too, the job halts.

A machine counts as *hung* once a second worker there has been replaced at one step, or a fourth if
it keeps at work. Its passes do not count, since their work may be its rank's alone. A pool's older
machine is hung as soon as idle workers are replaced there alone. It has *relapsed* if that happens
again after less work than such a hang costs. In rank 0's pass, only then is it hung, and one
pass counts against only one machine, however often it is replayed.
"""

from collections import Counter
from collections.abc import Collection, Sequence
from typing import NamedTuple

from samestep.core.entries import Policy
from samestep.core.errors import Exit
from samestep.core.messages.agents import Heartbeat, Trust
from samestep.core.reduce.spec import spell
from samestep.protocol.halt import MustHalt

LATE_DEADLINES = 3  # A late rank gets one deadline, and then the doubled one.
SILENT_DEADLINES = 30  # For ranks that lag no other.
SILENT_MISSES = 5  # So many doubling deadlines are about as long.
_HUNG_MISSES = 4
_MOST_REPLACEMENTS = 3  # Of ranks that were silent at one step.
_AT_WORK = 10  # A silent worker gets this many times as long if it keeps at work.
_STARTING_GRACE_S = 10.0  # Extra time for a new worker to import its modules.
# Before a run's first step, a rank may be downloading or converting data.
_PREPARING_DEADLINES = 30


class MissedDeadline(NamedTuple):
    reason: str
    evict: tuple[int, ...] = ()
    repeat: bool = False  # See `Evict`.


class Wait:
    """A wait for a silent worker, whose time starts again whenever it is seen at work."""

    def __init__(self, began_at: float) -> None:
        self.began_at = self.worked_at = began_at

    def is_over(self, now: float, limit_s: float) -> bool:
        return now - self.worked_at > limit_s or now - self.began_at > _AT_WORK * limit_s


def start_s(deadline_s: float) -> float:
    """One deadline of a worker that has yet to call `join`."""
    return deadline_s + _STARTING_GRACE_S


class Deadlines:
    def __init__(self) -> None:
        self.waiting_for = ""
        # By agent, the deadlines that its workers have missed in a row before `join`, at this step.
        self.missed_starts: Counter[int] = Counter()
        # By agent, the time that was not enough for it: while the step is open, and once others
        # have ended that step in less.
        self.hung: dict[int, float] = {}
        self.outdone: dict[int, float] = {}
        self.relapsed: int | None = None
        self._missed_steps: Counter[int] = Counter()
        # The agent whose idle workers were replaced last, and the time of the steps since then.
        self._replaced: int | None = None
        self._since_replaced_s = 0.0
        self._moved_passes: set[int] = set()  # Rank 0's, by the step that they lead to.
        self._misses = self._stalls = 0
        self._blamed: set[int] = set()
        self._silent: list[set[int]] = []  # The agents of each silence that was ended at this step.
        self._missed_at = 0  # The latest step at which a deadline was missed.
        # The longest silence of all ranks that ended by itself, and the one that is going on.
        self._longest_silence_s = self._silence_s = 0.0
        self._excused_s = 0.0
        # By agent: how long the wait had lasted when none of its ranks was busy.
        self._blameless_s: dict[int, float] = {}

    def review(
        self,
        heartbeats: Sequence[Heartbeat],
        policy: Policy,
        *,
        everyone: bool,
        cold: bool,
        saving: bool = False,
        stopping: bool = False,
        sharded: bool = False,
        slotless: Collection[int] = (),
    ) -> MissedDeadline | None:
        """Returns why the attempt should be given up, or None while it may go on.

        Raises `MustHalt`.

        `heartbeats` are those that were sent during this attempt, and `everyone` says that each
        member has sent one. `cold` says that no live worker had the state that this view began
        with. With `saving`, the step waits only for its checkpoint, so all ranks may well be idle.
        With `stopping`, ranks that all prepare get no longer than other silent ones. The agents
        that are `slotless` wait for a whole step, which shows no lag.
        """
        waits = (x.activity.waited_s for x in heartbeats if x.machine.id not in slotless)
        miss = self._lag(
            heartbeats,
            policy,
            max(waits, default=0.0),
            everyone=everyone and not saving,
            cold=cold,
            sharded=sharded,
        )
        if everyone and not miss:
            miss = self._silence(heartbeats, policy, cold=cold and not stopping)
        for each in heartbeats:
            if not each.activity.starting:
                del self.missed_starts[each.machine.id]
        if miss:
            self._missed_at = max([self._missed_at, *(each.step for each in heartbeats)])
        return miss

    def _lag(
        self,
        heartbeats: Sequence[Heartbeat],
        policy: Policy,
        waited_s: float,
        *,
        everyone: bool,
        cold: bool,
        sharded: bool,
    ) -> MissedDeadline | None:
        # A rank may lag in some work, such as an evaluation. The time spent waiting for that must
        # not count against the step that follows.
        unhurried = any(heartbeat.activity.unhurried for heartbeat in heartbeats)
        if waited_s < self._excused_s or unhurried or _all_in_a_pass(heartbeats):
            self._excused_s = waited_s
        for heartbeat in heartbeats:
            agent = heartbeat.machine.id
            blameless_s = self._blameless_s.get(agent, 0.0) if heartbeat.activity.busy else waited_s
            self._blameless_s[agent] = min(blameless_s, waited_s)
        deadline_s, counted_s = self._deadline_s(policy), waited_s - self._excused_s
        busy = [rank for heartbeat in heartbeats for rank in heartbeat.activity.busy]
        self.waiting_for = (
            f"ranks {spell(busy)}, for {counted_s:.0f} s" if busy and counted_s > 1 else ""
        )

        paused = tuple(x for each in heartbeats for x in each.activity.paused if x in busy)
        trusted = sum(each.trust.count(Trust.TRUSTED) for each in heartbeats)
        if paused and counted_s > policy.heartbeat_s and trusted > len(paused):
            reason = f"ranks {spell(paused)} were paused for {policy.machine_timeout_s:g} s"
            return MissedDeadline(reason, paused)

        def allowed_s(heartbeat: Heartbeat) -> float:
            return _allowed_s(heartbeat, deadline_s, cold=cold)

        late = {
            rank
            for heartbeat in heartbeats
            if waited_s - max(self._excused_s, self._blameless_s[heartbeat.machine.id])
            > allowed_s(heartbeat)
            if not sharded or heartbeat.activity.quiet_s > allowed_s(heartbeat)
            for rank in heartbeat.activity.busy
        }
        if late:
            starting = (x for x in heartbeats if x.activity.starting and late & {*x.activity.busy})
            self.missed_starts.update(each.machine.id for each in starting)
            self._note_hangs(heartbeats, late, policy, 1, deadline_s)
            evict, self._blamed = late & self._blamed, late - self._blamed
            if evict and policy.pool:
                self._note_replaced(heartbeats, evict, policy, deadline_s)
            self._misses, self._silence_s = self._misses + 1, 0.0
            return MissedDeadline(
                f"ranks {spell(late)} missed the deadline of {deadline_s:g} s", tuple(evict)
            )
        # Every rank waits, so none can be blamed. A failed link would have been reported within one
        # time-out, so this catches any other way of getting stuck.
        patience_s = 2 * policy.machine_timeout_s * 2**self._stalls
        stuck = all(
            heartbeat.loop.exited  # It waits for nothing, but may still owe another the state.
            or (heartbeat.activity.idle and heartbeat.activity.waited_s > patience_s)
            for heartbeat in heartbeats
        )
        if everyone and stuck and counted_s > patience_s:
            self._stalls += 1
            return MissedDeadline(f"nothing moved for {patience_s:g} s")
        return None

    def _silence(
        self, heartbeats: Sequence[Heartbeat], policy: Policy, *, cold: bool
    ) -> MissedDeadline | None:
        """Blames all ranks that are at work, once nothing has moved on any machine for long."""
        activities = [heartbeat.activity for heartbeat in heartbeats]
        quiet_s = min(each.quiet_s for each in activities)
        exempt = [rank for each in activities for rank in each.exempt]
        ranks = [rank for each in activities for rank in (*each.busy, *each.evaluating)]
        if (exempt or ranks) and quiet_s > policy.deadline_s and not self.waiting_for:
            self.waiting_for = f"ranks {spell(exempt + ranks)}, silent since {quiet_s:.0f} s ago"
        if exempt or not ranks:
            return None
        if not any(each.starting for each in activities):
            self._silence_s = max(self._silence_s, quiet_s)
        usual_s = max(SILENT_DEADLINES * policy.deadline_s, 2 * self._longest_silence_s)
        patience_s = max(_allowed_s(x, usual_s * 2**self._misses, cold=cold) for x in heartbeats)
        wait = Wait(-quiet_s)
        wait.worked_at = max(each.worked_s - each.quiet_s for each in activities)
        if not wait.is_over(0.0, patience_s):
            return None
        patience_s *= 1 if -wait.worked_at > patience_s else _AT_WORK
        self._misses, self._silence_s = self._misses + 1, 0.0
        if not any(any(each.trust) for each in heartbeats):  # None has a state that a stop saves.
            self.missed_starts.update(
                {each.machine.id: SILENT_MISSES for each in heartbeats if each.activity.starting}
            )
        self._note_hangs(heartbeats, {*ranks}, policy, SILENT_MISSES, patience_s)
        reason = f"ranks {spell(ranks)} were silent for {patience_s:.0f} s"
        self._count_silence(heartbeats, policy, reason)
        return MissedDeadline(reason, tuple(ranks), repeat=True)

    def _count_silence(self, heard: Sequence[Heartbeat], policy: Policy, reason: str) -> None:
        """Raises `MustHalt`. A pool blames the program only once a second machine has hung."""
        silent = (x.machine.id for x in heard if x.activity.busy or x.activity.evaluating)
        self._silent.append({*silent})
        is_repeated = not policy.pool or len(set[int]().union(*self._silent)) > 1
        if len(self._silent) > _MOST_REPLACEMENTS and is_repeated:
            tries, self._silent = len(self._silent), []
            raise MustHalt(
                Exit.FAILED,
                f"{reason}, in the last of {tries} tries at step {max(x.step for x in heard)}. "
                "Their stacks are in the log. If that work is only long, put it in "
                "`job.unhurried()`, or raise --deadline",
            )

    def _note_hangs(
        self, heard: Sequence[Heartbeat], late: set[int], policy: Policy, misses: int, had_s: float
    ) -> None:
        self.hung = dict.fromkeys(self.hung, 0.0)  # The step may be long on any machine.
        for each in heard:
            agent, activity = each.machine.id, each.activity
            if late.intersection(activity.busy) - {*each.loop.passing} and not activity.starting:
                self._missed_steps[agent] += misses
                is_at_work = _is_at_work(each, policy)
                if self._missed_steps[agent] >= _HUNG_MISSES * (2 if is_at_work else 1):
                    self.hung[agent] = had_s

    def _note_replaced(
        self, heard: Sequence[Heartbeat], evict: set[int], policy: Policy, had_s: float
    ) -> None:
        first, *others = (each for each in heard if evict.intersection(each.activity.busy))
        is_new = first.is_newcomer or first.activity.starting
        # If a second machine hangs in one step, the step may be long on any.
        if others or self.hung or is_new or _is_at_work(first, policy):
            self._replaced = None
            return
        agent, lost_s = first.machine.id, LATE_DEADLINES * policy.deadline_s
        is_again = agent == self._replaced and self._since_replaced_s < lost_s
        has_own_work = evict == {0} and 0 in first.loop.passing
        if not has_own_work:
            self.hung[agent] = had_s
        elif is_again and first.step not in self._moved_passes:
            self.hung[agent] = had_s
            self._moved_passes.add(first.step)
        self.relapsed = agent if is_again and self._since_replaced_s and not has_own_work else None
        self._replaced, self._since_replaced_s = agent, 0.0

    def was_missed_at(self, step: int) -> bool:
        return self._missed_at >= step

    def passed(self, step: int, took_s: float, policy: Policy) -> None:
        """Call when a step has ended.

        The deadline halves again, as long as that step would meet it. But not in the replay that
        leads back to the step that missed it, or that step would miss it for ever.
        """
        self._longest_silence_s = max(self._longest_silence_s, self._silence_s)
        self._silence_s = 0.0
        self.waiting_for = ""
        self._blamed.clear()
        self.missed_starts.clear()
        self._blameless_s.clear()
        self._excused_s = 0.0
        self._stalls = 0
        if step >= self._missed_at:
            self.outdone |= {agent: had_s for agent, had_s in self.hung.items() if took_s < had_s}
            self.hung.clear()
            self._missed_steps.clear()
            self._silent.clear()
            self._since_replaced_s += took_s
        while self._misses and step >= self._missed_at and took_s < self._deadline_s(policy) / 2:
            self._misses -= 1

    def _deadline_s(self, policy: Policy) -> float:
        return policy.deadline_s * 2.0**self._misses


def _allowed_s(heartbeat: Heartbeat, deadline_s: float, *, cold: bool) -> float:
    deadline_s *= _PREPARING_DEADLINES if cold and heartbeat.activity.preparing else 1
    return start_s(deadline_s) if heartbeat.activity.starting else deadline_s


def _is_at_work(heartbeat: Heartbeat, policy: Policy) -> bool:
    return heartbeat.activity.quiet_s - heartbeat.activity.worked_s <= policy.deadline_s


def _all_in_a_pass(heartbeats: Sequence[Heartbeat]) -> bool:
    """Whether every worker with a state is at work in a pass. None lags, though new ones wait."""
    holders = sum(trust is not Trust.NO_STATE for each in heartbeats for trust in each.trust)
    return 0 < holders == sum(len({*x.loop.passing} & {*x.activity.busy}) for x in heartbeats)
