"""With `balance`, which machines follow: they keep their ranks, but hold no slot and have no vote.

    A machine                   When                                     How
    follows                     it is silent, late or about to go        in a new dealing
    follows                     it is behind at a roll call              in a new view
    follows                     it lacks workers, or must restore one    between two steps
    contributes again           it has caught up                         between two steps
    contributes, as an entrant  its new workers wait in `join`           between two steps
    contributes, and is awaited the step needs every rank                in either way

A step needs every rank if it ends the loop or saves a checkpoint that a pass could be lost behind.
A follower is also awaited if it is at work, and no more results can be kept for it, or if it will
never catch up. See `laggards.py`.

A periodic checkpoint or a resize waits until no follower owes passes. Once it is overdue, the step
*recalls* those that do. It still goes on without workers that have yet to call `join`, since they
may never. A follower gets its state from a peer, so the leader can know that it has none only by
*holding it back* from that until it has said that its workers have joined.

It is not let go during a step that recalls others. One of those may have missed the pass before
that step, which a follower with an older state would run, and then have nothing to compare with.

In a sharded job only the machines that are `behind` follow. See `entering.py` and `warming.py`.
"""

from collections.abc import Collection, Iterable, Sequence
from itertools import chain
from math import inf
from typing import NamedTuple

from samestep.core.entries import Machine, Policy, Recover, StateSource, View
from samestep.core.messages.agents import Heartbeat, Trust
from samestep.core.roles import Role
from samestep.protocol.history import History
from samestep.protocol.layout import contributors, seats_of
from samestep.protocol.leader.membership import warming
from samestep.protocol.leader.membership.entrants import Entrants
from samestep.protocol.leader.membership.hung_holders import HungHolders
from samestep.protocol.leader.membership.laggards import Laggards
from samestep.protocol.leader.membership.roles import Move, Roles
from samestep.protocol.leader.membership.roster import Roster
from samestep.protocol.leader.recovery.carried import is_needed_by_all, keepers
from samestep.protocol.leader.recovery.shards import budget
from samestep.protocol.leader.steps.lateness import Lateness

# Each machine keeps up to this much of results for followers, but no fewer and no more steps.
# For new workers, which lose nothing by starting afresh, it keeps as much again as the only copy.
KEPT_BYTES, LEAST_KEPT_STEPS, MOST_KEPT_STEPS = 1 << 30, 4, 10_000
_CATCH_UP_S = 0.05  # A follower that is no further behind, or by one step, has caught up.
_SOON_STEPS = 2  # A late machine that goes on within this many steps was hardly worth covering.
_SILENT_HEARTBEATS = 3
_UNTESTED = frozenset((Trust.COMPUTE_UNTESTED, Trust.UPDATE_UNTESTED))
_LINGER_S = 0.02  # A shorter step costs little to compute again, and would feel the extra message.


class Relief(NamedTuple):
    """The others are to take these machines' slots now."""

    agents: tuple[int, ...]
    cause: str


def may_cover(history: History, policy: Policy) -> bool:
    """Whether the job may go on without some of its ranks, as far as the ledger says."""
    balances = history.start is not None and history.start.balance
    settled = history.trial is None and history.broke_at is None and not history.finished
    settled &= history.view is None or history.view.ahead != history.cursor
    # A sharded job goes on only without new machines, for which it would then have to go back.
    balances &= not (history.sharding and is_needed_by_all(history, policy))
    return balances and settled and history.cursor > 0 and policy.recover is not Recover.ORIGIN


class Cover:
    def __init__(self, history: History, roster: Roster) -> None:
        self.roles = Roles()
        self.keep_from = self.all_keep_from = 0
        self.level: set[int] = set()  # See `recall_level`.
        self.needs_parts = False  # See `Following`.
        self.lateness = Lateness(history)
        self.entrants = Entrants(history, self.lateness)
        self.hung_holders = HungHolders()
        self._history, self._roster = history, roster
        self._needs_all_at: int | None = None
        self._recalls_at: int | None = None
        self._returning: set[int] = set()  # The followers that are to have slots in this step.
        self._laggards = Laggards()
        self._late_at: dict[int, int] = {}  # The step at which each was lately found late.
        self._silent: dict[int, Heartbeat | None] = {}  # Those of this step, and their last word.
        self._check_until = -1
        self._put_off_at: float | None = None  # See `has_held_up`.
        self._lingers_from, self._rest_steps = 0, 100

    def enter_view(self, view: View, *, needs_all: bool) -> None:
        self._view, step = view, view.start
        self._unusual_until = step
        # A needy machine has no slots in the first step, so it proves nothing if that is replayed.
        self._needy_prove_at = step + (step + 1 == self._history.cursor)
        self._known_from: dict[int, tuple[int, int]] = {}  # See `proved`.
        stay = [each.id for each in view.machines if each.id in self.following]
        self.roles.enter_view(view)
        self.level = set()
        self.keep_from = min(self.keep_from, step - 1) if view.behind else step - 1
        self.all_keep_from = self.keep_from
        # A machine that gets a live state has missed a pass, so followers could not compare theirs.
        if needs_all or (view.needy and view.source is StateSource.LIVE and not view.shards):
            self.need_all(step)
        is_new = self.entrants.open(step, view.machines)
        if view.shards:
            for agent in view.behind:
                self.roles.cover(agent)
                if warming.has_followed(self._roster.heartbeats.get(agent)):
                    self.roles.let_go(agent)
            if is_new and view.source is StateSource.LIVE and self.is_allowed:
                self._name_needy()
        elif self.is_on(step) and self.recalls(step):
            self._relieve(sorted(self._stateless))
        elif self.is_on(step):
            working = self._level(step, stay) | self._entering(view.behind if is_new else ())
            working |= self._returning if view.committed else set()
            late = view.behind, stay, self._short_of_workers()
            # If too few would be at work, those stay that can enter now. Then others may still go.
            ready = self._joining(view.behind) | self._level(step, ())
            idle = [each for each in chain(*late) if each not in working]
            self._relieve(sorted(idle, key=ready.__contains__))
            if not set(view.behind) <= {*self.following, *working, *ready}:
                self.roles.recall(self.following)
                self.need_all(step)
        if not view.shards:
            self._name_entrants(is_new=is_new)
        if any(
            x.follower.followed or x.machine.id in view.behind
            for x in self._heartbeats(self.contributors)
        ):
            self._check_until = step + 1

    def hear(self, heartbeat: Heartbeat) -> bool:
        """Takes a heartbeat of this view. Returns whether its machine waits to be let go."""
        agent, roles = heartbeat.machine.id, self.roles
        if (role := roles.of(agent)) is None or not role.is_held_back or self._view.shards:
            return False
        if not (any(heartbeat.trust) or heartbeat.trouble or heartbeat.loop.rewind):
            if not heartbeat.activity.joining:
                if role is Role.UNHEARD:
                    roles.move(agent, Move.STARTS)
                return False
            waits = self.recalls(self._history.cursor) or self.entrants.is_quick
            if agent in self.following and waits:
                if role is Role.UNHEARD:
                    roles.move(agent, Move.STARTS)
                if role is not Role.READY:
                    roles.move(agent, Move.WAITS)
                return False
            self.entrants.pass_over()
        roles.let_go(agent)
        return not any(heartbeat.trust)

    @property
    def following(self) -> tuple[int, ...]:
        return self.roles.covered

    @property
    def is_allowed(self) -> bool:
        return not self.needs_parts and may_cover(self._history, self._roster.policy)

    @property
    def covers_late(self) -> bool:
        """A sharded job's follower cannot catch up. See `hung_holders.py`."""
        return self.is_allowed and self._history.sharding is None

    def is_on(self, step: int) -> bool:
        """Whether this step may pass without a machine that is late or a worker that is new."""
        is_new = step == self._history.cursor != self._needs_all_at
        return is_new and self.is_allowed

    def recalls(self, step: int) -> bool:
        return step == self._recalls_at

    def waits_in_vain(self, step: int) -> bool:
        """Whether a recall waits for a machine that has since been found to have no state."""
        awaited = self._stateless.difference(self.following) if self.recalls(step) else ()
        return self.is_on(step) and any(self.may_lose([each]) for each in awaited)

    def lingers(self, step: int) -> bool:
        """Whether workers wait for slots to cover. See `protocol.member.assignments`."""
        is_worthwhile = self.lateness.usual_s > _LINGER_S and self._keeps_sums(step)
        return step >= self._lingers_from and self.is_on(step) and is_worthwhile

    def stop_lingering(self, step: int) -> None:
        """Every rank waits. Some slots may contribute a key only after the loop over the parts."""
        self._lingers_from, self._rest_steps = step + self._rest_steps, 4 * self._rest_steps

    def await_no_silence(self) -> None:
        """A machine that this step has recalled may be relieved like any other."""
        self._returning = set()

    def end_recall(self) -> None:
        """Another machine is to follow, so the step cannot do what it recalled the others for."""
        self._recalls_at = None

    def need_all(self, step: int) -> None:
        self._needs_all_at = step

    def found_late(self, agents: Collection[int], step: int) -> None:
        self.entrants.were_late([each for each in agents if self._fresh(each)])
        self._late_at |= dict.fromkeys(agents, step)

    def found_silent(self, agents: Collection[int]) -> None:
        self._silent |= {agent: self._roster.heartbeats.get(agent) for agent in agents}

    def plan_step(self, step: int, result_bytes: int, *, needs_all: bool, recall: bool) -> None:
        """Call before `next_step`, or a change. The step before had results of this size."""
        if self._history.sharding:
            sizes, room = self._history.footprint, warming.room(self._history, self._view)
            is_kept = self._keep_results(step, result_bytes + (sizes.weights if sizes else 0), room)
            self._needs_all_at = step if needs_all or not is_kept else self._needs_all_at
            return
        self._judge_guesses(step)
        before, awaited = self.following, not self._keep_results(step, result_bytes)
        if needs_all or awaited or not self._laggards.awaited.keys().isdisjoint(before):
            self.need_all(step)
        if self.is_on(step) and recall:
            self._recalls_at, self._returning = step, self.owing
        else:
            self._returning = {each for each in before if self._caught_up(each, step)}

    def next_step(self, step: int) -> None:
        """Chooses who follows at `step`, in the same view."""
        self.entrants.open(step, self._view.machines)
        if self._history.sharding:
            return
        before, ready = self.following, self.roles.having(Role.READY)
        for agent in ready:
            self.roles.let_go(agent)
        if self.is_on(step) and self.recalls(step):
            self.roles.recall(self.owing)
        elif self.is_on(step):
            entering = self._entering(ready)
            self.roles.recall(x for x in before if x in entering or x in self._returning)
            self._relieve([each for each in self._short_of_workers() if each not in entering])
        else:
            self.roles.recall(before)
        self._name_entrants(is_new=True)
        if set(before) - set(self.following):
            self._check_until = step + 1
        if before != self.following:
            self._unusual_until = step

    @property
    def contributors(self) -> Sequence[Machine]:
        return contributors(self._view, self.following)

    @property
    def owing(self) -> set[int]:
        return set(self.following) - self._stateless

    @property
    def owes_passes(self) -> bool:
        """Whether a machine may have yet to run passes that others have run."""
        return bool(self.owing)

    @property
    def owing_metrics(self) -> tuple[int, ...]:
        heard = map(self._roster.heartbeats.get, self.following)
        is_owed = self.owes_passes or any(each and each.follower.has_metrics for each in heard)
        return self.following if is_owed else ()

    @property
    def has_stuck_follower(self) -> bool:
        return self._laggards.has_stuck

    def has_held_up(self, date: float, *, due: bool) -> bool:
        """Whether a resize that is `due` has waited a deadline for owed passes."""
        is_put_off = due and (self.owes_passes or self._put_off_at)
        self._put_off_at = (self._put_off_at or date) if is_put_off else None
        is_overdue = date - (self._put_off_at or date) > self._roster.policy.deadline_s
        return is_overdue and not self.has_stuck_follower

    def recall_level(self, step: int) -> bool:
        """Returns whether a sharded job's followers have caught up, for whom a view is due."""
        self.level = {each for each in self.owing if self._caught_up(each, step)}
        return bool(self.level)

    def must_check(self, step: int) -> bool:
        """Whether all states are compared at this step, since a rank is new or back."""
        return step <= self._check_until

    def must_prove(self, step: int) -> bool:
        """Whether a contributor has a worker that is to prove itself at this step."""
        news = self._news()
        trusts = {trust for each in news for trust in each.trust or [Trust.NO_STATE]}
        is_ready = Trust.COMPUTE_UNTESTED in trusts or any(each.activity.joining for each in news)
        view = self._view  # In a sharded job, the first step waits for a machine that is needy.
        is_ready |= bool(view.shards and view.needy) and step <= self._needy_prove_at
        if must := is_ready or (Trust.NO_STATE in trusts and not self.is_on(step)):
            self._check_until, self._unusual_until = step + 1, step
        elif Trust.UPDATE_UNTESTED in trusts:
            self._check_until = max(step, self._check_until)
        return must

    def proved(self, directive: tuple[int, int]) -> None:
        """A proof has passed. Its machines' heartbeats show that once they hear this directive."""
        self._known_from |= {machine.id: directive for machine in self.contributors}

    def work(self, step: int) -> float:
        """How many usual steps this one may be worth."""
        short = self.following or any(
            x.activity.starting for x in self._heartbeats(self._view.machines)
        )
        if self.entrants.ids:
            return self.entrants.work + bool(short)
        return 1 + bool(short) + (step <= self._unusual_until)

    def without_state(self) -> list[int]:
        """The entrants that have yet to get it."""
        heard = (self._fresh(agent) for agent in sorted(self.entrants.ids))
        return [each.machine.id for each in heard if each and not any(each.trust)]

    def may_lose(self, agents: Collection[int]) -> bool:
        """Whether the others can take these machines' slots."""
        rest = [each for each in self.contributors if each.id not in agents]
        trusted = any(Trust.TRUSTED in each.trust for each in self._heartbeats(rest))
        return trusted and len(rest) >= self._roster.policy.least_at_work

    def watch_followers(self, step: int, now: float) -> None:
        """Call between two steps, before `next_step`."""
        heard = (self._fresh(agent) for agent in self.following)
        steps = {x.machine.id: x.step for x in heard if x and any(x.trust)}
        self._laggards.review(steps, step, now, self._roster.policy.machine_timeout_s)

    def may_relieve(self, agents: Collection[int], step: int) -> bool:
        """Whether a new dealing may leave these machines out of a step that has begun.

        Another must be sure to have its state. And a roll call could keep a keeper's workers only
        by going back, if it or a machine before it lagged.
        """
        is_recalled = self.recalls(step) and not self._returning.isdisjoint(agents)
        if is_recalled or not (self.covers_late and self.is_on(step)):
            return False
        rest = self._heartbeats([each for each in self.contributors if each.id not in agents])
        level = (each for each in rest if each.holds == step or not each.follower.followed)
        if not (self.may_lose(agents) and any(Trust.TRUSTED in each.trust for each in level)):
            return False
        ranks = keepers(self._history, self._roster.policy, self._history.checks.common)
        before = seats_of(self._view.machines)[: max(ranks) + 1] if ranks else ()
        return not any(agent in agents for agent, _ in before)

    def is_awaited(self, agent: int) -> bool:
        """Whether covering this machine for being late is known to be of no use."""
        return agent in self._laggards.awaited and self._fresh(agent) is not None

    def _keeps_sums(self, step: int) -> bool:
        """Whether a new attempt could use what the machines have contributed."""
        room = budget(self._history, self._view, step, self._history.slots)
        return self._history.sharding is None or bool(room and room.keeping)

    def _keep_results(self, step: int, result_bytes: int, room: float = inf) -> bool:
        """Returns False if a follower that is at work needs more than can be kept."""
        fitting = int(min(KEPT_BYTES, room)) // max(result_bytes, 1)
        self.keep_from, self.all_keep_from, is_enough = step - 1, step - max(fitting, 1), True
        for agent in self.following:
            heartbeat = self._roster.heartbeats.get(agent)
            is_new = heartbeat is not None and Trust.TRUSTED not in heartbeat.trust
            keepers = len(self._view.machines) - len(self.following) if is_new else 1
            limit = step - min(max(fitting, LEAST_KEPT_STEPS) * keepers, MOST_KEPT_STEPS)
            if (first := _first_needed(heartbeat)) <= limit and self._at_work(agent):
                is_enough = False
            else:
                first = max(first, limit)
            self.keep_from = min(self.keep_from, first)
            self.all_keep_from = min(self.all_keep_from, step if is_new else first)
        return is_enough

    def _judge_guesses(self, step: int) -> None:
        """Catching up may take long, so it is enough that a late machine has moved on."""
        recent = {each: at for each, at in self._late_at.items() if step <= at + _SOON_STEPS}
        heartbeats = ((self._fresh(each), at) for each, at in recent.items())
        wrong = any(x and (x.follower.caught_up or x.step > at) for x, at in heartbeats)
        self._late_at = {} if wrong else recent
        silent, self._silent, heard = self._silent, {}, self._roster.heartbeats
        is_back = any(heard.get(agent, last) is not last for agent, last in silent.items())
        self.lateness.step_passed(guessed_wrong=wrong, heard_again=is_back)

    @property
    def _stateless(self) -> set[int]:
        return self.roles.having(Role.STARTING, Role.READY)

    def _joining(self, agents: Iterable[int]) -> set[int]:
        """Those whose workers all wait in `join`, and will not be started again for their ranks."""
        first, heard = self._view.machines[0], map(self._roster.heartbeats.get, agents)
        return {
            x.machine.id
            for x in heard
            if x and x.activity.joining and not (any(x.trust) or x.trouble or x.loop.rewind)
            if x.loop.began_first == (x.machine == first)
        }

    def _entering(self, agents: Iterable[int]) -> set[int]:
        joining = self._joining(agents).difference(self._roster.notices)
        return joining if self.entrants.is_quick and self.may_lose(joining) else set()

    def _level(self, step: int, stay: Collection[int]) -> set[int]:
        """The contributors that are behind only since they are not trusted yet."""
        heard = map(self._roster.heartbeats.get, set(self._view.behind).difference(stay))
        new = (x for x in heard if x and x.trust and _UNTESTED.issuperset(x.trust))
        return {each.machine.id for each in new if each.step == step}

    def _name_entrants(self, *, is_new: bool) -> None:
        """Whatever has made a machine with no state a contributor, a donor copies it at once."""
        awaited = set(self._view.behind).difference(self.following, self._known_from)
        if new := self._joining(awaited):
            for agent in new & self.roles.having(Role.UNHEARD, Role.STARTING):
                self.roles.let_go(agent)
            heard = self._heartbeats(self.contributors)
            entrants = [each.machine for each in heard if each.machine.id in new]
            self.entrants.take(entrants, heard, is_new=is_new)

    def _name_needy(self) -> None:
        """A sharded job's view has named their donors."""
        loading = self.roles.having(Role.LOADING)
        if entering := self._entering(loading):
            new = [each for each in self._view.machines if each.id in entering]
            self.entrants.take(new, (), is_new=True)
        elif loading:
            self.entrants.pass_over()

    def _relieve(self, agents: Sequence[int]) -> None:
        for agent in agents:
            if agent not in self.following and self.may_lose([agent]):
                self.roles.cover(agent)

    def _short_of_workers(self) -> list[int]:
        if self._view.source is not StateSource.LIVE:
            return []
        return [each.machine.id for each in self._news() if self._is_short(each)]

    def _news(self) -> list[Heartbeat]:
        """The contributors' heartbeats, but for those that a proof has made out of date."""
        heartbeats = self._heartbeats(self.contributors)
        return [x for x in heartbeats if x.heard >= self._known_from.get(x.machine.id, (0, 0))]

    def _is_short(self, heartbeat: Heartbeat) -> bool:
        """Whether its slots would take it longer than they would the other machines."""
        missing = heartbeat.trust.count(Trust.NO_STATE) / heartbeat.machine.workers
        return heartbeat.activity.joining or missing > 1 / len(self._view.machines)

    def _caught_up(self, agent: int, step: int) -> bool:
        if (heartbeat := self._fresh(agent)) is None or self._is_short(heartbeat):
            return False
        lag = step - 1 - heartbeat.step
        return heartbeat.follower.caught_up and (
            lag <= 1 or lag * self.lateness.usual_s <= _CATCH_UP_S
        )

    def _at_work(self, agent: int) -> bool:
        heartbeat = self._fresh(agent)
        if self._history.sharding:  # For it to start afresh would end a view within a step.
            return warming.has_followed(heartbeat)
        return heartbeat is not None and (
            heartbeat.activity.passing or heartbeat.activity.unhurried
        )

    def _fresh(self, agent: int) -> Heartbeat | None:
        heartbeat = self._roster.heartbeats.get(agent)
        if heartbeat is None or heartbeat.view != self._view.number:
            return None
        longest_s = _SILENT_HEARTBEATS * self._roster.policy.heartbeat_s
        return heartbeat if self._roster.silence_s(agent) <= longest_s else None

    def _heartbeats(self, machines: Sequence[Machine]) -> list[Heartbeat]:
        heartbeats = self._roster.heartbeats
        return [heartbeats[each.id] for each in machines if each.id in heartbeats]


def _first_needed(heartbeat: Heartbeat | None) -> int:
    """A machine with no state may get it from one that has yet to hear of the last commit."""
    return heartbeat.step - (not any(heartbeat.trust)) if heartbeat else 0
