"""Which agents are alive, and which of them should make up the next view.

An agent counts as lost only if the leader misses its heartbeats, or a new agent has locked its
folder. A wrong guess costs time and nothing else, since the next view's members ignore all that an
evicted agent sends. An agent that proves the guess wrong gets twice as long, until a step passes.
So no work that keeps it silent can fail every attempt.

Unless a job fixes its slots, it has one for each worker, and so its bits depend on the world size.
A lost machine's place then goes only to a machine with as many workers. That holds at a resume too,
unless the agents' options ask for another size.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Hashable, Iterable, Sequence
from itertools import takewhile
from math import inf, ldexp

from msgspec.structs import replace

from samestep.core.entries import Machine, Policy
from samestep.core.errors import Cause
from samestep.core.messages.agents import Heartbeat
from samestep.core.reduce.spec import spell
from samestep.protocol.leader.membership import seating
from samestep.protocol.leader.membership.bad_links import BadLinks
from samestep.protocol.leader.membership.first_rank import as_seated
from samestep.protocol.leader.membership.shortage import Shortage

_QUIET_S = 2.0  # If no new agent has come for this long, no more are expected.
_QUIET_STEPS = 0.1  # A pool that has lost every machine waits so long, up to a time-out.
_GATHERING_TIMEOUTS = 3  # A pool that has its least waits no longer for machines that keep coming.
_NAMED_LINKS = 5
DEAF_TIMEOUTS = 2
_REMEMBERED_TIMEOUTS = 60  # An agent that is silent for so long is like one that never came.


class Roster:
    def __init__(self, now: float, policy: Policy | None = None) -> None:
        self.heartbeats: dict[int, Heartbeat] = {}  # The latest of each live agent, by its id.
        self.policy = policy or Policy(machines=1)
        self._heard_at: dict[int, float] = {}
        self._gone_at: dict[int, float] = {}  # In the order in which they went.
        self._silences: Counter[int] = Counter()  # By agent, since a step last passed.
        # By agent that is behind: its last directive, and the replies that it has missed since.
        self._unheeded: dict[int, tuple[tuple[int, int], int]] = {}
        self._deaf: dict[int, tuple[str, float]] = {}  # Each one's address, and its last call.
        self._agent_by_home: dict[str, int] = {}
        self._began_at = self._arrival_at = self._now = now
        self._gathering_at = now  # Since when agents have kept coming, beyond the job's least.
        self.called_at = -inf  # The latest first call of an agent that had yet to be enrolled.
        self._callers: set[int] = set()
        self._changes = 0  # How often an agent has come or gone.
        self.links = BadLinks()
        self.step_s = 0.0  # The usual step, if it is known.
        self.needs_checkpoint = False  # Whether a start from the initial state has just failed.
        # True with `balance`, where the survivors take over a lost machine's slots.
        self.may_shrink = False
        self.shortfall: Callable[[Sequence[Machine]], Shortage | None] = lambda _: None
        self.fixed_slots = False  # If so, the world size cannot change a bit.
        self.last_machines: Sequence[Machine] = ()  # The last view's, even after a halt.
        self._last_asked = 0  # The `--machines` of that view's agents.
        self._slow_at: dict[int, float] = {}  # When each agent last gave its place to a spare.
        self._newcomers: set[int] = set()  # Agents that came after the last sign of a live worker.
        self._leaving: set[int] = set()
        self.notices: dict[int, float] = {}  # When each agent that has had notice will be gone,
        self.going: set[int] = set()  # and those members that the next view is to leave out.
        self.unstarted: set[int] = set()  # See `unstarted.py`. They are out until the next commit.
        # Those that hung in their last step, and in their last two. See `newcomers`.
        self.hung_once: set[int] = set()
        self.hung_again: set[int] = set()
        self._resting_until: dict[int, float] = {}
        self.benched: Callable[[], Collection[str]] = tuple  # By home. See `SuspectRecord`.

    def hear(self, heartbeat: Heartbeat, now: float) -> bool:
        """Returns False for a heartbeat that a newer one has overtaken."""
        machine = heartbeat.machine
        last = self.heartbeats.get(machine.id)
        if last is not None and last.number >= heartbeat.number:
            return False
        if last is None:
            self.forget(self._agent_by_home.get(machine.home, machine.id))
            self._agent_by_home[machine.home] = machine.id
            is_short = len(self.heartbeats) < (self.policy.min_machines or 1)
            if is_short or now - self._arrival_at >= self._lull_s:
                self._gathering_at = now
            self._arrival_at, self._changes = now, self._changes + 1
            self._newcomers.add(machine.id)
            self._gone_at.pop(machine.id, None)
        if heartbeat.notice_s is not None:
            self.notices[machine.id] = now + heartbeat.notice_s
        if heartbeat.start is not None:
            self._newcomers.clear()
        self.heartbeats[machine.id], self._heard_at[machine.id] = heartbeat, now
        return True

    def is_deaf(self, heartbeat: Heartbeat, told: tuple[int, int]) -> bool:
        """Whether no reply has brought it on for long. Its heartbeats then count for nothing."""
        agent = heartbeat.machine.id
        heard, count = self._unheeded.pop(agent, (None, 0))
        count = count + 1 if heard == heartbeat.heard else 0
        if heartbeat.heard < told:
            self._unheeded[agent] = heartbeat.heard, count
        if count * self.policy.heartbeat_s <= DEAF_TIMEOUTS * self.policy.machine_timeout_s:
            self._deaf.pop(agent, None)
            return False
        self._deaf[agent] = heartbeat.machine.address, self._now
        if self._gone_at.pop(agent, None) is not None:  # So it is remembered while it calls.
            self._gone_at[agent] = self._now
        return True

    @property
    def deaf_links(self) -> str:
        """Words to go after what the job waits for, if it has agents that hear no reply."""
        deaf = ", ".join(sorted(address for address, _ in self._deaf.values())[:_NAMED_LINKS])
        return deaf and (
            f" (the link from the leader to {deaf} carries no reply to its heartbeats, so check "
            "that link's MTU and firewall)"
        )

    def expect(self, agent: int, now: float) -> None:
        """It has called, and will be heard once it has the run's number and token."""
        if agent not in self._callers:
            self._callers.add(agent)
            self.called_at = now
            if agent not in self.heartbeats:
                self._gone_at.setdefault(agent, now)

    def choose_policy(self, recorded: Policy | None, members: Iterable[int]) -> None:
        """Decides whose options are in force: the ledger's, or those that new agents ask for.

        The ledger's hold while any member lives. Otherwise new agents are resuming the job, and the
        options that most of them were started with win. One of those may have become a member
        before the others' deaths were known, so a member with other options counts once enlisted.
        """
        self._last_asked = recorded.machines if recorded else 0
        asked = Counter(
            heartbeat.policy for heartbeat in self.heartbeats.values() if not heartbeat.enlisted
        )
        live = (self.heartbeats[agent] for agent in members if agent in self.heartbeats)
        if recorded and (not asked or any(x.enlisted or x.policy == recorded for x in live)):
            self.policy = recorded
        elif asked:
            self.policy = max(asked, key=lambda each: (asked[each], each.machines))

    @property
    def news(self) -> Hashable:
        """It changes when an agent comes, goes, has notice or is to be left out."""
        return self._changes, len(self.notices), frozenset(self.going), frozenset(self._leaving)

    @property
    def known(self) -> set[int]:
        """The latest agent of each folder that was lately heard, even if it is silent now."""
        return set(self._agent_by_home.values())

    def forget(self, agent: int) -> None:
        if self.heartbeats.pop(agent, None):
            self._gone_at[agent], self._changes = self._now, self._changes + 1
        self._heard_at.pop(agent, None)
        self.notices.pop(agent, None)

    def give_up(self, agent: int) -> None:
        """It counts as lost for its silence."""
        self._silences[agent] += 1
        self.forget(agent)

    def has_missed(self, agent: int, heartbeats: int) -> bool:
        """Like the time-out, these double for an agent that was given up wrongly."""
        limit_s = ldexp(heartbeats * self.policy.heartbeat_s, self._silences.get(agent, 0))
        return agent in self._heard_at and self.silence_s(agent) > limit_s

    def expire(self, now: float) -> None:
        self._now = now
        lately = now - self.policy.machine_timeout_s
        self._deaf = {agent: call for agent, call in self._deaf.items() if call[1] > lately}
        for agent in [agent for agent in self._heard_at if self._expiry(agent) < now]:
            self.give_up(agent)
        since = now - _REMEMBERED_TIMEOUTS * self.policy.machine_timeout_s
        if old := set(takewhile(lambda agent: self._gone_at[agent] < since, self._gone_at)):
            self._erase(old)

    def _erase(self, agents: set[int]) -> None:
        self._agent_by_home = {at: x for at, x in self._agent_by_home.items() if x not in agents}
        self._callers -= agents
        self._newcomers -= agents
        self._forget_hangs(agents)
        for agent in agents:
            del self._gone_at[agent]
            self._slow_at.pop(agent, None)
            self._unheeded.pop(agent, None)

    def _expiry(self, agent: int) -> float:
        timeout_s = self.policy.machine_timeout_s
        return self._heard_at[agent] + ldexp(timeout_s, self._silences.get(agent, 0))

    @property
    def next_expiry(self) -> float:
        """The next time at which a machine will count as lost, unless it is heard before then."""
        ends = self._began_at + self.policy.machine_timeout_s, *map(self._expiry, self._heard_at)
        return min((end for end in ends if end >= self._now), default=inf)

    def lost(self, machine: Machine) -> bool:
        """Whether the machine has gone silent.

        A new leader gives each one a time-out to be heard.
        """
        if machine.id in self.heartbeats:
            return False
        waited_s = self._now - self._began_at
        return machine.home in self._agent_by_home or waited_s > self.policy.machine_timeout_s

    def silence_s(self, agent: int) -> float:
        return self._now - self._heard_at[agent]

    def spares(self, members: Sequence[Machine]) -> list[Machine]:
        """The agents that could become members. Those with a bad link, or once slow, are last."""
        taken = {machine.id for machine in members} | self.notices.keys()
        free = (
            heartbeat.machine for agent, heartbeat in self.heartbeats.items() if agent not in taken
        )
        slow_at, bad = defaultdict(lambda: -inf, self._slow_at), self.links.count
        return sorted(free, key=lambda x: (bad(x.id), slow_at[x.id], seating.listed_order(x)))

    def should_resize(self, members: Sequence[Machine], wanted: int) -> bool:
        if wanted <= len(members):
            return wanted < len(members)
        unusable = self._unusable(members) | self._avoided | self.notices.keys()
        available = len(self.heartbeats.keys() - unusable)
        elastic = self.policy.min_machines is not None or self.may_shrink
        elastic &= self._quiet or self.policy.pool  # A pool's spares start as soon as they come.
        return available >= wanted or (elastic and available > len(members))

    def choose_machines(
        self, members: Sequence[Machine], wanted: int, *, resize: bool, invites: bool = False
    ) -> tuple[Machine, ...] | str:
        """The next view's machines, or a phrase that says how many the job waits for.

        Survivors keep their places. The number changes only with `resize`, or for lack of spares.
        `invites` means that the spares among them will have time to start the program.
        """
        left_out = self._left_out(members, wanted, resize) | self.going
        if self.policy.pool and not invites and any(map(self._lives, members)):
            # It goes on at once with those that are left, and a spare comes in when it is ready.
            spares = (self.heartbeats[each.id] for each in self.spares(members))
            unready = {each.machine.id for each in spares if not each.activity.joining}
            # Under churn it may never be calm enough for a resize, so it also grows at a loss.
            loses = any(each.id in self.going or self.lost(each) for each in members)
            grows = resize or (loses and wanted > len(members))
            unready |= self._left_out(members, wanted, grows) | self.going | self._avoided
            without = self._fill(members, wanted, grows, unready)
            if not isinstance(without, str) and not self._leaving:
                return without
        if avoided := self._avoided:
            without = self._fill(members, wanted, resize, left_out | avoided, early=invites)
            if not isinstance(without, str):
                return without
        if self._leaving:
            without = self._fill(members, wanted, resize, left_out | self._leaving)
            if not isinstance(without, str) and len(without) >= len(members):
                return without
        return self._fill(members, wanted, resize, left_out, early=invites)

    def within_reach(self, machines: Sequence[Machine]) -> dict[int, Heartbeat]:
        """The heartbeats `as_seated`, less what spares with a bad link to these machines hold."""
        cut_off = self.links.cut_off({each.id for each in machines}) & self.heartbeats.keys()
        bare = {x: replace(self.heartbeats[x], files=(), pieces=()) for x in cut_off}
        return as_seated(self.heartbeats, machines) | bare

    def replace_slow(self, slow: Sequence[Machine], members: Sequence[Machine]) -> list[Machine]:
        """Chooses the slow members that spares of the same size will replace in the next view."""
        unusable = self._unusable(members)
        free = Counter(each.workers for each in self.spares(members) if each.id not in unusable)
        leaving = []
        for machine in slow:
            free[machine.workers] -= 1
            if free[machine.workers] >= 0:
                leaving.append(machine)
        self._leaving = {machine.id for machine in leaving}
        self.note_slow(self._leaving)
        return leaving

    def keep_slow(self) -> None:
        """Takes back the choice of `replace_slow`."""
        self._leaving = set()

    def note_slow(self, agents: Iterable[int]) -> None:
        self._slow_at |= dict.fromkeys(agents, self._now)

    def rest(self, agent: int, seconds: float) -> None:
        """Makes it the last spare to be used. Only one rests, since the program may be at fault."""
        self._resting_until = {agent: self._now + seconds}

    def count_bad_links(self) -> None:
        """Counts the links that failed in the last attempt although both ends are alive."""
        links = {
            frozenset((agent, peer))
            for agent, heartbeat in self.heartbeats.items()
            for peer in heartbeat.unreachable
            if peer in self.heartbeats
        }
        self.links.note(links, self._now)

    def step_passed(self, machines: Iterable[Machine], *, replay: bool) -> None:
        agents = [machine.id for machine in machines]
        self._forget_hangs(() if replay else agents)
        self.links.passed(agents, self._now, self.policy.machine_timeout_s, replay=replay)
        self.needs_checkpoint, self.unstarted = False, self.unstarted if replay else set()
        self._silences.clear()
        self.keep_slow()

    def _forget_hangs(self, agents: Collection[int]) -> None:
        self.hung_once.difference_update(agents)
        self.hung_again.difference_update(agents)
        self._resting_until = {x: at for x, at in self._resting_until.items() if x not in agents}

    def failing_links(self) -> str:
        """Names the links that have failed since a step last passed, if any have."""
        live = (link for link in self.links.failing if link <= self.heartbeats.keys())
        ends = sorted(sorted(self.heartbeats[x].machine.address for x in link) for link in live)
        names = ", ".join(" and ".join(pair) for pair in ends[:_NAMED_LINKS])
        more = len(ends) - _NAMED_LINKS
        return names and f"the link between {names}" + f", and {more} more" * (more > 0)

    @property
    def _avoided(self) -> set[int]:
        homes = self._agent_by_home
        benched = (homes[each] for each in self.benched() if each in homes)
        resting = (agent for agent, until in self._resting_until.items() if self._now < until)
        return self.unstarted.union(self.hung_again, benched, resting)

    @property
    def _quiet(self) -> bool:
        return self._now - self._arrival_at >= _QUIET_S or self._has_gathered

    @property
    def _are_all_back(self) -> bool:
        return self._now - self._arrival_at >= self._lull_s or self._has_gathered

    @property
    def _lull_s(self) -> float:
        wait_s = min(_QUIET_STEPS * self.step_s, self.policy.machine_timeout_s) * self.policy.pool
        return max(_QUIET_S, wait_s)

    @property
    def _has_gathered(self) -> bool:
        limit_s = _QUIET_S + _GATHERING_TIMEOUTS * self.policy.machine_timeout_s
        return self.policy.pool and self._now - self._gathering_at >= limit_s

    def _unusable(self, members: Sequence[Machine]) -> set[int]:
        return self.links.unusable({each.id for each in members}, self.heartbeats.keys())

    def _left_out(self, members: Sequence[Machine], wanted: int, resize: bool) -> set[int]:
        """The agents that their bad links keep out of the next view.

        The last that hold the latest state, in a worker or else in a checkpoint, get as long to
        mend their links as a silent machine would.
        """

        def size(left_out: set[int]) -> int:
            machines = self._fill(members, wanted, resize, left_out)
            return 0 if isinstance(machines, str) else len(machines)

        heard = [self.heartbeats[each.id] for each in members if each.id in self.heartbeats]
        held = {x.machine.id: x.holds for x in heard if x.holds is not None}
        held = held or {x.machine.id: max(x.files)[0] for x in heard if x.files}
        latest = max(held.values(), default=None)
        return self.links.to_leave_out(
            [each.id for each in members],
            self.heartbeats.keys(),
            size,
            holders={agent for agent, step in held.items() if step == latest},
            may_lose_holders=self.links.failing_s(self._now) > self.policy.machine_timeout_s,
        )

    def _fill(
        self,
        members: Sequence[Machine],
        wanted: int,
        resize: bool,
        left_out: set[int],
        *,
        early: bool = False,
    ) -> tuple[Machine, ...] | str:
        """If it is `early`, the answer is not final, and so need not wait for more to come."""
        staying = {each.id for each in members if self._lives(each)} - left_out
        spares = [each for each in self.spares(members) if each.id not in left_out]
        goal = len(members) if staying and not resize else wanted
        asked = not any(map(self._lives, members)) and self._asks_for_other_size
        enough = len(members) if staying else self._enough_to_recover(members, wanted)
        if not (members or asked or self._any_size) and self._are_unequal(spares):
            members = self.last_machines
        vacant = [each for each in members if each.id not in staying]
        heirs = self._heirs(vacant, spares, asked=asked)
        places = [heirs.get(each, each) for each in members if each in heirs or each.id in staying]
        if self.policy.pool and staying:  # A heir to rank 0 would start the program again.
            first = next(at for at, each in enumerate(places) if each.id in staying)
            places.insert(0, places.pop(first))
        taken = set(heirs.values())
        others = [each for each in spares if each not in taken]
        places = seating.seat(places, others, max(goal - len(members), 0), self._is_sound)
        least = self.policy.min_machines or (1 if self.may_shrink and staying else wanted)
        floor = min(wanted, least, enough)
        is_all = early or bool(staying) or self._are_all_back
        if len(places) < floor or (len(places) < goal and not is_all):
            sizes = spell({each.workers for each in vacant if each not in heirs})
            why = f", with --workers {sizes} so that no bit changes" if others and sizes else ""
            why += f" (--min-machines {goal} allows other sizes)" * bool(why and not staying)
            words = f"{goal - len(places)} more of {goal} machines{why}"
            if self.policy.pool and len(places) < floor:
                words = f"{floor - len(places)} more of the pool's least of {floor} machines"
            return Shortage(words, Cause.LACKS_MACHINES)
        if not members and not self._quiet and seating.may_improve(places):
            return "any further machines, to choose the spares among them"
        machines = _aligned(self._trimmed(places, goal, staying))
        lack = self.shortfall(machines)
        return Shortage(f"more machines, since {lack}", lack.cause) if lack else machines

    def _trimmed(self, machines: list[Machine], size: int, staying: set[int]) -> list[Machine]:
        """Keeps `size` of the machines: first those that have the state, then a checkpoint."""

        def lacks(machine: Machine) -> tuple[bool, bool, bool]:
            heard = self.heartbeats.get(machine.id)
            is_new = machine.id not in staying
            return is_new, heard is None or heard.holds is None, not (heard and heard.files)

        kept = set(sorted(machines, key=lacks)[:size])
        return [machine for machine in machines if machine in kept]

    @property
    def _any_size(self) -> bool:
        return self.fixed_slots or self.policy.min_machines is not None

    def _are_unequal(self, spares: Sequence[Machine]) -> bool:
        return len({each.workers for each in (*self.last_machines, *spares)}) > 1

    def _enough_to_recover(self, members: Sequence[Machine], wanted: int) -> int:
        """How many machines the job waits for when it has lost every member.

        A new run has none, and begins at its size. Within a run, a request to grow can be met
        later, if only the same options have been given again.
        """
        if not members or self.policy.machines != self._last_asked:
            return wanted
        return min(len(members), self.policy.machines) if self.fixed_slots else len(members)

    @property
    def _asks_for_other_size(self) -> bool:
        """Whether the agents were started otherwise than those of the last view.

        Their `--machines` may show that, or the `--workers` of a folder that held ranks. A new
        folder shows nothing, since it may be a wiped spare's. That is, unless every agent that the
        launchers start has come, and none has a size that the job had.
        """
        before = {each.home: each.workers for each in self.last_machines}
        now = {each.machine.home: each.machine.workers for each in self.heartbeats.values()}
        changed = any(now.get(home, workers) != workers for home, workers in before.items())
        launched = [each for each in self.heartbeats.values() if each.process.crew]
        are_all = any(x.process.crew <= len(launched) and not x.was_spare for x in launched)
        moved = are_all and set(now.values()).isdisjoint(before.values())
        other_count = self.policy.machines not in (len(self.last_machines), self._last_asked)
        return other_count or changed or moved

    def _heirs(
        self, vacant: Sequence[Machine], spares: Sequence[Machine], *, asked: bool
    ) -> dict[Machine, Machine]:
        """The spare that takes each vacant place.

        `asked` means that no member lives, and the job is to be resumed at another size. That is
        left to agents that were started after the members' end.
        """

        def may_differ(spare: Machine) -> bool:
            is_new = spare.id in self._newcomers and not self.heartbeats[spare.id].enlisted
            return self._any_size or (asked and is_new)

        # In what a spare must be like the machine that has gone, and what else it must be.
        rules: list[tuple[Callable[[Machine], Hashable], Callable[[Machine], bool]]] = [
            (lambda x: (x.home, x.workers), lambda _: True),
            (lambda x: (x.zone, x.workers), self._is_sound),
            (lambda x: x.workers, lambda _: True),
            (lambda x: x.home, may_differ),
            (lambda x: x.zone, lambda x: may_differ(x) and self._is_sound(x)),
            (lambda _: None, may_differ),
        ]
        heirs: dict[Machine, Machine] = {}
        for kind, suits in rules if vacant else ():
            taken, free = set(heirs.values()), defaultdict[Hashable, deque[Machine]](deque)
            for spare in spares:
                if spare not in taken and suits(spare):
                    free[kind(spare)].append(spare)
            for old in vacant:
                if old not in heirs and (alike := free[kind(old)]):
                    heirs[old] = alike.popleft()
        return heirs

    def _is_sound(self, machine: Machine) -> bool:
        """Whether it has been neither slow nor on a bad link."""
        return machine.id not in self._slow_at and not self.links.count(machine.id)

    def _lives(self, machine: Machine) -> bool:
        return not self.lost(machine)


def _aligned(machines: Iterable[Machine]) -> tuple[Machine, ...]:
    """Larger powers of two go first, so that each machine's ranks make up few subtrees."""
    return tuple(sorted(machines, key=lambda machine: -(machine.workers & -machine.workers)))
