"""Follows the leader: takes each new directive, enters each new view, and obeys other orders.

Directives may be lost, repeated or reordered, so only one that is newer than the last is heeded.
There is no separate message for a commit. When a directive of the same view names a later step,
the step that this machine voted for is in the ledger, and only then do the workers move on. If it
has passed under another dealing than this machine's vote, the machine follows instead.
"""

from typing import NamedTuple

from samestep.core.entries import NextView, StateSource, View
from samestep.core.messages.agents import (
    Action,
    Directive,
    Drain,
    Evict,
    ExitOrder,
    FromLeader,
    HeartbeatReply,
    KnownWork,
    LastCopies,
    ListAgain,
)
from samestep.core.messages.evaluation import Answer, Grant
from samestep.core.messages.metrics import MetricRows
from samestep.core.next_views import whole
from samestep.core.reduce.spec import spell
from samestep.protocol.halt import MustHalt
from samestep.protocol.layout import contributors, ranks_by_place, vote_team
from samestep.protocol.member.context import Context
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.member.steps import Steps


class _Try(NamedTuple):
    step: int = -1
    dealing: int = 0
    agents: frozenset[int] = frozenset()  # Those that owe it a proof.
    results: int = 0  # How many the step had before it. Those are sound.


class Directives:
    def __init__(self, context: Context, heartbeats: Heartbeats, steps: Steps) -> None:
        self._context, self._port = context, context.port
        self._heartbeats, self._steps = heartbeats, steps
        self._has_served = False  # A spare deletes nothing: its folders may be another job's.
        self._voids = 0  # The most that it has heard of. See `Directive`.
        self._unproven = _Try()

    def receive(self, message: FromLeader) -> None:
        context = self._context
        match message:
            case Directive():
                self._hear(message, None, relay=True)
            case HeartbeatReply():
                self._heartbeats.answered_at = self._port.now()
                self._hear(message.directive, message.view, relay=False)
                context.barriers.release(message.rank_zero)
                if message.discard and self._has_served and message.directive == context.directive:
                    self._port.disk.discard(message.discard, message.needed, message.before)
                if context.directive.action is not Action.WAIT:
                    self._port.disk.note_newest(message.newest)
                if message.join:
                    self._steps.checkpoints.join(message.join)
                if context.place is None and message.directive == context.directive:
                    first, world_size = message.invitation or (0, 0)
                    ranks = range(first, first + context.me.workers if world_size else 0)
                    context.local_workers.prepare(ranks, world_size, context.policy)
            case Evict() if context.view and message.view == context.view.number:
                self._evict(message)
            case ListAgain(dealing, step) if (dealing, step) == (context.dealing, context.step):
                if context.attempt is not None:
                    context.attempt.send_list()
            case KnownWork():
                self._steps.follower.note(message)
            case Grant() | Answer():
                context.evaluations.hear(message)
            case MetricRows(rows=()):
                context.note_progress()
            case MetricRows():
                context.rows.hear(message, context.directive.view)
            case Drain():
                self._heartbeats.drain(message.within_s)
            case LastCopies():
                self._port.note_last_copies(message.steps)
            case ExitOrder():
                self._port.leave(message)

    def _hear(self, directive: Directive, view: View | NextView | None, *, relay: bool) -> None:
        context, local_workers = self._context, self._context.local_workers
        old = context.directive
        if (directive.term, directive.serial) <= (old.term, old.serial):
            return
        new_view = directive.view != old.view
        if isinstance(view, NextView):
            view = whole(context.view, view) if view.follows(context.view) else None
        if new_view and (view is None or view.number != directive.view):
            self._heartbeats.send()  # The reply will bring the view.
            return
        if view is not None and new_view:
            self._commit_before(view)
        is_dealt_again = directive.dealing > context.dealing and not new_view
        context.dealing = max(context.dealing, directive.dealing)
        if view is not None and new_view:
            self._enter(view)
        context.directive = directive
        if directive.action is Action.RUN:
            self._heartbeats.dealt = directive
        # A spare claims its folder too, so that it is known when it comes back. But not during a
        # roll call, whose view may be that of a fork's parent, or of a release without job ids.
        if context.view and (context.place is not None or directive.action is not Action.WAIT):
            self._port.disk.claim(context.view.job, spare=context.place is None)
        self._heartbeats.enlisted |= not new_view and directive.step > old.step
        ends = directive.admit and directive.action in (Action.CLOSE, Action.FINISH)
        if ends or (self._heartbeats.enlisted and not directive.replayed):
            self._port.disk.share()  # The run can no longer be refused.
        for worker in local_workers.all:
            if worker.rank == directive.restart and worker.step is not None:
                local_workers.replace(worker, is_sound=True)
        if relay:
            self._relay(directive)
        attempt, has_passed = context.attempt, directive.step > context.step
        if attempt and attempt.vote and has_passed and attempt.vote.dealing == directive.committed:
            self._steps.commit(attempt, replayed=old.replayed)
        elif is_dealt_again:
            self._steps.deal_again()
        self._heartbeats.forget_links_to(directive.following)
        if self._may_be_spoilt(directive) or directive.void or directive.voids > self._voids:
            self._unproven = self._unproven._replace(results=0)
            self._voids = max(self._voids, directive.voids)
            self._steps.void()
        self._steps.advance()
        context.meetings.review()  # A new view or the self-test may have replaced a worker.
        # In each view, the leader admits no worker until it has heard what all passed to `join`.
        awaited = new_view and local_workers.start is not None
        if view is not None and view.committed and not self._heartbeats.trouble:
            awaited &= context.me.id in (*view.behind, *view.needy)
        if directive.asks(context.me.id) or directive.inquire or awaited:
            self._heartbeats.send()

    def _commit_before(self, view: View) -> None:
        """A change does not wait until the machines that have voted know of the commit."""
        attempt = self._context.attempt
        voted = (attempt.vote.dealing, attempt.vote.step) if attempt and attempt.vote else None
        if attempt and voted == (view.committed, view.start - 1):
            self._steps.commit(attempt, replayed=self._context.directive.replayed)
            self._heartbeats.enlisted = True

    def _may_be_spoilt(self, directive: Directive) -> bool:
        """A machine that owes a proof may have spoilt this step's sums, and no leader need know.

        The next try then gives other sums, if that machine is gone from it or has other slots.
        """
        view, last, results = self._context.view, self._unproven, self._steps.results
        if view is None:
            return False
        at_work = (each.id for each in contributors(view, directive.following))
        is_open, runs = last.step == self._context.step, directive.action is Action.RUN
        is_lost = is_open and not last.agents.issubset(at_work)
        is_new = (directive.step, directive.dealing) != (last.step, last.dealing)
        is_dealt_again = is_open and runs and is_new and bool(last.agents)
        if runs and directive.witness is not None:
            owing = frozenset((*view.needy, *view.behind)).difference(directive.following)
            before = results if is_new else last.results
            self._unproven = _Try(directive.step, directive.dealing, owing, before)
        elif is_lost or is_dealt_again or directive.step > last.step:
            self._unproven = _Try()
        return (is_lost and results > 0) or (is_dealt_again and results > last.results)

    def _relay(self, directive: Directive) -> None:
        """The first machine of each voting team passes directives on to the rest of its team."""
        view, place, me = self._context.view, self._context.place, self._context.me
        if view is None or place is None or me.id in directive.following:
            return
        machines = contributors(view, directive.following)
        place = machines.index(me) if directive.following else place
        team = vote_team(place, len(machines))
        if place == team[0]:
            for other in team[1:]:
                self._port.network.to_peer(machines[other], directive)

    def _enter(self, view: View) -> None:
        context, me = self._context, self._context.me
        last = context.view.number if context.view and context.place is not None else None
        continuous = last == view.number - 1
        step = view.start
        if view.shards and me in view.machines and self._steps.follower.goes_on(view):
            continuous, step = True, context.step
        elif me.id in view.behind:
            # Only at step 0 can a state be other than the job's, however many views it has missed.
            continuous = (continuous or context.step > 0) and context.step <= step
            continuous &= view.shards is None  # Nobody has kept new weights for it.
            continuous &= any(worker.can_donate for worker in context.local_workers.all)
            step = context.step if continuous else step
        context.view, context.policy = view, view.policy or context.policy
        context.place = place = view.machines.index(me) if me in view.machines else None
        self._has_served |= place is not None
        self._heartbeats.forget_trouble(
            is_change=bool(view.committed and last) and place is not None
        )
        if view.source is not StateSource.LIVE:
            self._heartbeats.forget_misfit()
        self._port.network.enter(view)
        self._steps.begin_view(view, step, continuous=continuous)
        if place is None:
            if last is not None:  # Otherwise it keeps those that it has started on invitation.
                context.local_workers.dismiss()
            self._heartbeats.failure = None
        elif self._heartbeats.failure is None:
            ranks = ranks_by_place(view)[place]
            context.local_workers.arrange(view, ranks, step, continuous=continuous)
            context.loose_inputs.enter(view, context.local_workers.all)
            if lost := context.local_workers.cut_short:  # Only a view can put that in the ledger.
                self._heartbeats.abort(f"rank {spell(lost)} was replaced as the view changed")
            elif any(x.rank == view.survivor and x.step is None for x in context.local_workers.all):
                self._heartbeats.abort(f"rank {view.survivor} was lost as the view changed")

    def _evict(self, order: Evict) -> None:
        local_workers = self._context.local_workers
        late = [each for each in local_workers.all if each.rank in order.ranks]
        local_workers.rewind |= any(x.in_pass and (order.repeat or x.failed) for x in late)
        for worker in late:
            try:
                if order.repeat:  # It lags no other rank, and gets its time in the end.
                    local_workers.replace(worker, show_stack=True)
                else:
                    local_workers.evict(worker)
            except MustHalt as halt:
                self._heartbeats.fail(halt)
                return
            self._heartbeats.abort(f"rank {worker.rank} stayed late and was replaced")
