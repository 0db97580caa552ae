"""Keeps up the number of disks that hold each kept checkpoint, in a job with no shared folder.

Only a fault lowers that number. The job gives up no copy until as many disks that stay have that
step, or three do, or every member that stays does. So members copy what a leaver holds, and the new
file of a step that was saved again. A named or `--keep-every` checkpoint, which no later one
replaces, is also copied back up to three disks after a fault. Spares take copies only if no member
stays.

Nothing of this is in the ledger. It is worked out anew from the files that the heartbeats list.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from functools import partial
from itertools import product
from math import inf
from typing import NamedTuple

from samestep.core.messages.agents import Heartbeat, LastCopies
from samestep.core.messages.saving import Copy
from samestep.core.reduce.spec import spell
from samestep.protocol import layout
from samestep.protocol.history import History
from samestep.protocol.leader.membership.roster import Roster
from samestep.protocol.ports import LeaderPort
from samestep.protocol.retention import File

_LONGEST_PAUSE_S = 600.0
_TRIES = 3  # Of each way, after which only a machine with notice still waits for it.
_MOST_GONE = 100  # So many machines that have left stay in the status.


def uncopied(steps: Collection[int], folder: str) -> str:
    return (
        f"the machine left before the checkpoints of steps [{spell(set(steps))}] were copied, "
        f"so keep the folder {folder}"
    )


class _Way(NamedTuple):
    target: int
    source: int
    file: File


class _Shortage(NamedTuple):
    step: int
    holders: set[int]  # The agents that have any file of that step.
    safe: int  # How many that stay have the file that the ledger names,
    wanted: int  # and how many should.
    ways: list[_Way]  # The best first.


class Copies:
    def __init__(self, port: LeaderPort, history: History, roster: Roster, term: int) -> None:
        self.orders: dict[int, Copy] = {}  # By agent.
        self.last: dict[int, tuple[int, ...]] = {}  # Likewise, each leaver's `LastCopies`.
        self._port, self._history, self._roster, self._term = port, history, roster, term
        self._given = 0
        self._failures: Counter[_Way] = Counter()
        self._retry_at: dict[_Way, float] = {}
        self._reviewed_at = -inf
        self._surplus: set[int] = set()  # The members that a resize is about to send away,
        self._surplus_at = 0  # and the cursor when that became known.

    def review(self) -> list[int]:
        """Returns the agents that have a new order."""
        now, roster = self._port.now(), self._roster
        if not self._end_orders() and now - self._reviewed_at < roster.policy.heartbeat_s:
            return []
        self._reviewed_at, ordered = now, []
        usable = (x for x in self._history.retention.kept if x <= self._history.checks.provable)
        urgency = partial(self._urgency, max(usable, default=0))
        for shortage in sorted(self._shortages(self._surplus), key=urgency):
            coming = sum(each.file[0] == shortage.step for each in self.orders.values())
            for way in sorted(shortage.ways, key=self._failures.__getitem__):
                is_open = way.target not in self.orders and self._retry_at.get(way, now) <= now
                if is_open and shortage.safe + coming < shortage.wanted:
                    coming, self._given = coming + 1, self._given + 1
                    source, number = roster.heartbeats[way.source], (self._term, self._given)
                    order = Copy(way.file, source.machine, self._history.length, number)
                    self.orders[way.target] = order
                    ordered.append(way.target)
        return ordered

    def awaited(self, *, others_may_come: bool) -> set[int]:
        """The agents with notice that have copies to hand over, and some time left."""
        timely = {x for x, end in self._roster.notices.items() if end > self._port.now()}
        shortages = (each for each in self._shortages(()) if each.ways or others_may_come)
        return timely and {agent for each in shortages for agent in each.holders & timely}

    def tell_leavers(self) -> None:
        """Keeps each agent with notice up to date, since it may be gone at any moment."""
        if self._roster.notices and not self._is_needless:
            for agent, steps in self._last_copies(others_may_come=True).items():
                if steps != self.last.get(agent):
                    self._tell(agent, steps)

    def see_off(self, agent: int, *, others_may_come: bool) -> None:
        """Call as an agent with notice is sent away."""
        if self._is_needless:
            return self._note(agent, ())
        self._tell(agent, steps := self._last_copies(others_may_come=others_may_come)[agent])
        if steps:
            self._port.warn(uncopied(steps, self._roster.heartbeats[agent].machine.home))

    def may_dismiss(self, surplus: set[int]) -> bool:
        """Has the others copy what these members hold. Returns whether the wait is over.

        It does not wait for checkpoints that are made meanwhile, or it might never end.
        """
        if surplus != self._surplus:
            self._surplus, self._surplus_at = surplus, self._history.cursor
        return not surplus or not any(
            each.step <= self._surplus_at and self._failures[way] < _TRIES
            for each in self._shortages(surplus)
            if each.holders & surplus
            for way in each.ways
        )

    def needed_among(self, surplus: set[int]) -> set[int]:
        """Those that must stay as spares, since their copies could not be handed over."""
        return {
            agent
            for each in self._shortages(surplus)
            if each.step <= self._surplus_at or not each.safe
            for agent in each.holders & surplus
        }

    def may_delete(self, file: File, heartbeat: Heartbeat) -> bool:
        """A step's former file goes once its disk has the new one, or enough others do."""
        retention, heard = self._history.retention, self._roster.heartbeats
        if file not in retention.former.get(file[0], ()):
            return True
        new = set(retention.kept[file[0]].files)
        if not new.isdisjoint(heartbeat.files):
            return True
        staying = heard.keys() - self._roster.notices.keys()
        return sum(not new.isdisjoint(heard[x].files) for x in staying) >= layout.CHECKPOINT_COPIES

    def _last_copies(self, *, others_may_come: bool) -> dict[int, tuple[int, ...]]:
        unsafe = [x for x in self._shortages(()) if not x.safe and (x.ways or others_may_come)]
        return {
            agent: tuple(sorted(each.step for each in unsafe if agent in each.holders))
            for agent in self._roster.notices
        }

    def _tell(self, agent: int, steps: tuple[int, ...]) -> None:
        self._note(agent, steps)
        self._port.send(agent, LastCopies(steps))

    def _note(self, agent: int, steps: tuple[int, ...]) -> None:
        self.last[agent] = steps
        for gone in [x for x in self.last if x not in self._roster.notices][:-_MOST_GONE]:
            del self.last[gone]

    @property
    def _is_needless(self) -> bool:
        view = self._history.view
        return not view or bool(view.shared) or self._roster.policy.replay_from is not None

    def _end_orders(self) -> bool:
        """Returns whether any has ended."""
        heard, kept, before = self._roster.heartbeats, self._history.retention.kept, self.orders
        self.orders = {}
        for agent, order in before.items():
            known, source = kept.get(order.file[0]), order.source
            is_wanted = known and order.file in known.files and source.id in heard
            if not is_wanted or agent not in heard or order.file in heard[agent].files:
                continue
            if (failed := heard[agent].uncopied) is None or failed[0] != order:
                self.orders[agent] = order
                continue
            way = _Way(agent, source.id, order.file)
            pause_s = self._roster.policy.heartbeat_s * 2 ** min(self._failures[way], 20)
            self._retry_at[way] = self._port.now() + min(pause_s, _LONGEST_PAUSE_S)
            self._failures[way] += 1
            if self._failures[way] == 1:
                self._port.warn(
                    f"the checkpoint of step {order.file[0]} was not copied from {source.address} "
                    f"to {heard[agent].machine.address}: {failed[1]}. It is tried again"
                )
        return len(self.orders) < len(before)

    def _members(self) -> list[int]:
        """Those that live, with the writers first."""
        view = None if self._history.halt else self._history.view
        machines = (*layout.checkpoint_sharers(view), *view.machines) if view else ()
        return list({each.id: None for each in machines if each.id in self._roster.heartbeats})

    def _shortages(self, surplus: Collection[int]) -> Iterator[_Shortage]:
        history, heard = self._history, self._roster.heartbeats
        if self._is_needless:
            return
        staying = heard.keys() - self._roster.notices.keys() - set(surplus)
        members = [agent for agent in self._members() if agent in staying]
        takers = members or sorted(x for x in staying if heard[x].job == history.job)
        most = min(layout.CHECKPOINT_COPIES, max(len(takers), 1))
        have: dict[File, list[int]] = defaultdict(list)
        for agent, heartbeat in heard.items():
            for file in heartbeat.files:
                have[file].append(agent)
        for step, known in history.retention.kept.items():
            sources = {agent: file for file in known.files for agent in have[file]}
            former = {x for file in history.retention.former.get(step, ()) for x in have[file]}
            holders, safe = former.union(sources), len(staying.intersection(sources))
            is_lasting = known.lasting or step in history.named.values()
            wanted = most if is_lasting and members else min(most, len(holders))
            if sources and safe < wanted:
                lacking = (agent for agent in takers if agent not in sources)
                targets = sorted(lacking, key=lambda x: x not in former)[: layout.MOST_SHARES]
                ways = [_Way(x, *source) for x, source in product(targets, sources.items())]
                yield _Shortage(step, holders, safe, wanted, ways)

    def _urgency(self, resumes_at: int, shortage: _Shortage) -> tuple[int, bool, int]:
        """A notice may be short. Otherwise the oldest is first, so that others share its blocks."""
        is_vital = shortage.step >= resumes_at or shortage.step in self._history.named.values()
        return shortage.safe, bool(shortage.safe) or not is_vital, shortage.step
