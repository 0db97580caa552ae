"""When a follower should take the lead because agents can reach it, but not the leader.

An agent sends heartbeats to the followers only while the leader does not answer it. The leader
would see a silent machine and wait for ever, and no election would come, since the leader still has
its majority. A launcher knocks in its agent's place, since it starts none before a leader answers.

Of the followers that hear such an agent, the next after the leader in the ring of addresses goes
first. So the lead moves round that ring, and cannot pass a coordinator that hears every agent.
If the agent hears none of them, each new leader would begin anew to find it deaf. So a follower
waits longer before its second try at one step, unless the job is known to lack machines.
"""

from collections.abc import Iterable

from samestep.core.messages.agents import Heartbeat
from samestep.core.messages.status import Knock
from samestep.protocol.consensus import Lead
from samestep.protocol.history import History
from samestep.protocol.leader.membership.roster import DEAF_TIMEOUTS

# A gap of more heartbeats than this means that the leader has answered the agent in between.
_GAP_HEARTBEATS = 3
_TIMEOUTS = 2
_AGAIN_TIMEOUTS = 2 * DEAF_TIMEOUTS


class Takeover:
    def __init__(self, history: History, me: str, coordinators: Iterable[str]) -> None:
        self._history, self._me, self._ring = history, me, sorted(coordinators)
        # For each agent, who led when its latest heartbeat came, and when its first and latest did.
        self._calls: dict[int, tuple[str, float, float]] = {}
        self._rested_at: dict[int, float] = {}  # When it last held back a second try for each.
        self._tried_at, self._tried = -1, set[int]()  # A step, and for whom it challenged there.

    def hear(self, heartbeat: Heartbeat, lead: Lead | None, now: float) -> bool:
        """Returns True once a needed machine has been sending its heartbeats here for too long.

        That is two time-outs or more. By then a spare would have replaced it if there were one, so
        a new leader interrupts no step.
        """
        view, policy, machine = self._history.view, heartbeat.policy, heartbeat.machine
        is_member = not view or bool(self._history.halt) or machine in view.machines
        gap_s = _GAP_HEARTBEATS * policy.heartbeat_s
        call = Knock(machine.id, policy.machine_timeout_s, gap_s)
        return self.knock(call, lead, now, is_member=is_member)

    def knock(self, call: Knock, lead: Lead | None, now: float, *, is_member: bool = False) -> bool:
        if lead is None or not {self._me, lead.address} <= set(self._ring):
            return False
        leader, first, latest = self._calls.get(call.caller, (lead.address, now, now))
        if leader != lead.address or latest < now - call.next_in_s:
            first = now
        is_needed = lead.lacks_machines or (is_member and lead.is_heard)
        if not is_needed:  # It waits only for its turn once it is.
            first = max(first, now - _TIMEOUTS * call.machine_timeout_s)
        turn = (self._ring.index(self._me) - self._ring.index(lead.address) - 1) % len(self._ring)
        if self._tried_at != self._history.cursor:
            self._tried_at, self._tried = self._history.cursor, set()
        is_again = call.caller in self._tried and not lead.lacks_machines
        if is_again:
            self._rested_at[call.caller] = now
        elif call.caller in self._rested_at:  # It still waits for its turn.
            first = max(
                first, self._rested_at.pop(call.caller) - _TIMEOUTS * call.machine_timeout_s
            )
        timeouts = _AGAIN_TIMEOUTS if is_again else _TIMEOUTS
        if due := is_needed and now - first > (timeouts + turn / 2) * call.machine_timeout_s:
            self._tried.add(call.caller)
        self._calls[call.caller] = lead.address, now if due else first, now
        return due

    def seated(self, coordinators: Iterable[str]) -> None:
        self._ring = sorted(coordinators)

    def forget(self, agent: int) -> None:
        self._calls.pop(agent, None)
        self._rested_at.pop(agent, None)
