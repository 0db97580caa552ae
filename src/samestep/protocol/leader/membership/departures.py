"""What the leader does about machines that have had notice, and say so in their heartbeats.

    The machine is                         It goes
    a spare                                at once
    a member that the job can do without   between two steps, once its heir has started the program
    ...whose notice is shorter than that   between two steps, with or without an heir
    ...or shorter than the step            now, and the others take its slots
    one of a pool that has no spare        after a few more steps, as far as its notice allows
    one of too few, or has the last state  when the job has saved, as for a stop

With `balance`, a pool first runs a few more steps if the notice allows, and saves each.
After that save a pool waits for machines, a job with enough spares goes on, and any other halts.
A pool calls the save off once it is needless, since it would otherwise wait out any outage.
A machine that has left the view stays while another is fetching from it, until a checkpoint in
which it has a share is written, and until others have the checkpoints that it keeps. See `copies`.
Past its notice it stays only as a source, while bytes move, since it may have the last copy.
Leavers with a piece's last copies see a step end only if there is then time to hand those over.

No entry of the ledger records a notice. A machine that goes too soon is an ordinary fault.
"""

from collections import defaultdict
from collections.abc import Container, Sequence
from math import inf

from samestep.core.entries import StateSource, View
from samestep.core.errors import DEPARTURE, Cause, Exit
from samestep.core.messages.agents import Action, ExitOrder, Heartbeat
from samestep.core.shards.placement import copies_within, holders
from samestep.protocol.layout import contributors, placement_of
from samestep.protocol.leader.recovery.carried import is_needed_by_all, moves_keeper
from samestep.protocol.leader.recovery.plan import newest_checkpoint
from samestep.protocol.leader.term import Term

_HAND_OVER_STEPS = 0.25  # What a machine needs after the commit, for its pass and its pieces.
_PASS_STEPS = 0.1
WAITING_STEPS = 2  # With notice for so many more steps, it waits for a better moment.
WORKING_STEPS = 1.25  # So many will do for one that works on, if others could cover for it.
_UNKNOWN_RATE = 100e6  # Bytes a second, on links that no step has measured.
_MOST_RATE = 500e6  # An agent moves no more, however fast its link is.
_RESCUE_SLACK = 3  # Last copies share the links with a step, and to lose one costs a replay.
_FURTHER_STEPS = 3  # So `drain` returns soon, however long a notice it was given.


def review(term: Term, *, works_s: float = inf) -> None:
    """Says which members the next view is to leave out, or asks for a save.

    It takes `works_s` to end this step and another. See `next_step_s`.
    """
    roster = term.roster
    leaving = roster.notices.keys() & term.members.keys()
    term.saved_for &= leaving
    if leaving <= term.saved_for or term.stop_requested:
        roster.going = set(term.saved_for)
        return
    is_enough = has_enough_without(term, leaving)
    heard, now = term.member_heartbeats, term.port.now()
    if all(each.holds is None for each in heard) and (is_enough or roster.policy.pool):
        term.saved_for = leaving  # There is nothing to save.
    elif not is_enough and min(map(roster.notices.__getitem__, leaving)) > now + works_s:
        term.checkpoint_schedule.hasten()  # So each step that the notice allows is saved.
        leaving = set()
    elif not (is_enough and _keeps_state(term, leaving)):
        term.stop_requested = term.saves_for_notice = True
    ends = term.directive.step == term.history.limit or any(each.loop.left for each in heard)
    roster.going = set(term.saved_for) if term.stop_requested or ends else leaving


def next_step_s(term: Term, step_s: float, elapsed_s: float, further_steps: int) -> float:
    """How long a notice must be for a pool that it would stop to run another step first.

    Any will do if the stop's save could not end in time, and would only displace one that may.
    """
    directive, schedule, roster = term.directive, term.checkpoint_schedule, term.roster
    is_new = directive.action is Action.RUN and not directive.replayed
    may_work = roster.policy.pool and term.balances and further_steps < _FURTHER_STEPS
    if not (step_s and is_new and may_work and roster.notices):
        return inf
    step_s, save_s = max(step_s, schedule.period.step_s), schedule.period.save_s
    rest_s, ends = max(step_s - elapsed_s, 0.0), (roster.notices.get(x, inf) for x in term.members)
    is_writing = schedule.step not in (None, directive.step)
    if is_writing and min(ends) < term.port.now() + rest_s + save_s:
        return 0.0
    return rest_s + max(step_s, save_s) + _hand_over_s(term, step_s)


def calls_off_save(term: Term) -> bool:
    """Call only where the view then ends, since it may have been told to close."""
    leaving = term.roster.notices.keys() & term.members.keys()
    is_saving = term.roster.policy.pool and term.stop_requested and term.saves_for_notice
    is_needless = is_saving and has_enough_without(term, leaving) and _keeps_state(term, leaving)
    if is_needless:
        term.stop_requested = term.saves_for_notice = False
    return is_needless


def outlives_save(term: Term) -> bool:
    """Call when a stop is about to halt the job. Returns whether it goes on, or waits, instead."""
    if is_pause := _is_pause(term, term.directive.step):
        term.saved_for = term.roster.notices.keys() & term.members.keys()
        term.roster.going = set(term.saved_for)
        term.stop_requested = term.saves_for_notice = False
    return is_pause


def delays_halt(term: Term) -> bool:
    """Whether a stop for a notice waits, since its halt would send the leavers' copies away."""
    return term.saves_for_notice and bool(term.copies.awaited(others_may_come=False))


def needs_one_checkpoint(term: Term, step: int) -> bool:
    """Whether a save that closes at this step can leave out that step's checkpoint.

    New workers begin from the one before, and prove themselves by coming to this step's state.
    A stop's last checkpoint is only for its user.
    """
    history = term.history
    if not (_is_pause(term, step) and history.last_run + 1 == step == history.cursor):
        return False
    before = newest_checkpoint(history, term.roster.heartbeats, step - 1, step - 1)
    return before is not None and step != history.limit and step - 1 in history.retention.kept


def can_wait(term: Term, step_s: float, steps: float) -> bool:
    """Call between two steps. It asks whether the leavers would see so many more end."""
    return _notice_s(term) > steps * step_s + _hand_over_s(term, step_s)


def works_on(term: Term, further_steps: int) -> bool:
    """Whether leavers that have run so many steps for their notice's sake should run another."""
    roster = term.roster
    is_needed = roster.policy.pool and not roster.spares(tuple(term.members.values()))
    is_working = not roster.going.issubset(term.directive.following)
    return is_needed and is_working and further_steps < _FURTHER_STEPS


def outlasts_notice(term: Term, step_s: float, elapsed_s: float) -> bool:
    """Whether a contributor is likely to be gone before this step ends."""
    left_s = _notice_s(term, but=term.directive.following)
    after_s = _hand_over_s(term, step_s)
    if term.history.sharding and not _last_part(term):
        # It has only its pass left, and the others would compute the whole step again.
        is_over = 0 < step_s <= elapsed_s  # The step may end at any moment.
        after_s = max(_PASS_STEPS * step_s * (not is_over), term.roster.policy.heartbeat_s)
    return left_s < max(step_s - elapsed_s, 0.0) + after_s


def may_end_step(term: Term, answers: list[Heartbeat]) -> bool:
    """Whether a new leader's first view keeps the leavers, so that the step's work is kept.

    If a member has failed too, the others begin the step again in any case.
    """
    roster = term.roster
    if term.saved_for or len(answers) < len(term.members) or any(x.trouble for x in answers):
        return False
    have_state = all(x.holds is not None for x in answers if x.machine.id in roster.going)
    return have_state and not outlasts_notice(term, roster.step_s, 0.0)


def release(term: Term, step: int, *, is_short: bool = False) -> None:
    """Sends away those that have nothing left to hand over. Call with no entry on its way.

    `is_short` means that the job waits for machines, so that nobody could take anything over.
    """
    roster, awaited = term.roster, term.copies.awaited(others_may_come=True)
    term.copies.tell_leavers()
    behind = view.behind if (view := term.history.view) and view.shards else ()
    for agent in [*roster.notices]:
        stays = agent in term.members and not (is_short and agent in term.saved_for)
        if stays and agent not in behind:
            continue
        heartbeat = roster.heartbeats[agent]
        is_source = not is_short and _is_source(term, heartbeat, step)
        if not is_source and (stays or agent not in term.members):
            term.released.add(agent)  # Its loss no longer ends the view.
        if stays or (is_source and _is_moving(term)):
            continue
        backs_up = not is_short and _is_source(term, heartbeat, step, or_backs_up=True)
        is_unshared = agent in term.members and term.port.entries_everywhere() < term.saved_entries
        has_time = roster.notices[agent] > term.port.now()
        is_saving = not is_short and term.checkpoint_schedule.has_share(heartbeat.machine)
        if has_time and (is_source or backs_up or is_unshared or is_saving or agent in awaited):
            continue
        term.copies.see_off(agent, others_may_come=True)
        term.port.send(agent, ExitOrder(Exit.STOPPED, DEPARTURE, Cause.DEPARTURE))
        if not is_source:  # Otherwise the view ends, as for any source that is lost.
            term.released.add(agent)
        roster.forget(agent)


def _is_pause(term: Term, step: int) -> bool:
    roster, until = term.roster, term.roster.policy.until
    if not (term.stop_requested and term.saves_for_notice) or (until is not None and step >= until):
        return False
    leaving = roster.notices.keys() & term.members.keys()
    return roster.policy.pool or has_enough_without(term, leaving)


def has_enough_without(term: Term, leaving: set[int]) -> bool:
    roster, view = term.roster, term.history.view
    term.note_program()
    before, roster.going = roster.going, leaving
    members = view.job_machines if view and term.members else ()
    machines = roster.choose_machines(members, term.wanted_machines, resize=False)
    roster.going = before
    return not isinstance(machines, str)


def _keeps_state(term: Term, leaving: set[int]) -> bool:
    """Whether the job could go on from the workers that stay."""
    holding = {each.machine.id for each in term.member_heartbeats if each.holds is not None}
    holding -= _restarted_as_first(term, leaving)
    if holding <= leaving.union(term.directive.following) or _goes_back_for_heirs(term):
        return False
    return not moves_keeper(term.history, term.roster.policy, leaving)


def _restarted_as_first(term: Term, leaving: set[int]) -> set[int]:
    """The machine whose only worker would become rank 0, and so be started again."""
    members = tuple(term.members.values())
    first = next((each for each in members if each.id not in leaving), None)
    if first is None or first.workers > 1 or first == members[0]:
        return set()
    return set() if term.roster.spares(members) else {first.id}


def _goes_back_for_heirs(term: Term) -> bool:
    """Whether a new worker would send the job back to a checkpoint, which should then be fresh."""
    members = tuple(term.members.values())
    return is_needed_by_all(term.history, term.roster.policy) and bool(term.roster.spares(members))


def _notice_s(term: Term, but: tuple[int, ...] = ()) -> float:
    notices = term.roster.notices
    ends = (notices[agent] for agent in term.roster.going.difference(but) if agent in notices)
    return min(ends, default=inf) - term.port.now()


def _hand_over_s(term: Term, step_s: float) -> float:
    footprint, rate = (
        term.history.footprint,
        min(term.pace.links.usual_rate, _MOST_RATE) or _UNKNOWN_RATE,
    )
    rescue_s = _RESCUE_SLACK * _last_part(term) * footprint.state / rate if footprint else 0.0
    return max(_HAND_OVER_STEPS * step_s, term.roster.policy.heartbeat_s) + rescue_s


def _last_part(term: Term) -> float:
    """The most of the sharded state that one leaver must give, if all share their last copies.

    It goes by the view, since the machines report a commit one after another.
    """
    view, sharding, going = term.history.view, term.history.sharding, term.roster.going
    if not (view and sharding and going):
        return 0.0
    machines, parts = contributors(view, view.behind), defaultdict[int, float](float)
    for length, places in zip(sharding.lengths, holders(placement_of(view, sharding)), strict=True):
        if all(machines[place].id in going for place in places):
            for place in places:
                parts[place] += length / len(places)
    return max(parts.values(), default=0.0) / sum(sharding.lengths)


def _is_source(term: Term, heartbeat: Heartbeat, step: int, *, or_backs_up: bool = False) -> bool:
    """Whether a member may have yet to get from it what the view's first step needs.

    With `or_backs_up`, any of its pieces counts that has yet to reach all its new holders.
    """
    view, machine = term.history.view, heartbeat.machine
    if view is None or not term.members or step > view.start:
        return False
    if machine in view.donors:
        return True
    given = heartbeat.pieces if view.shards and heartbeat.step == view.start else ()
    by_owner = set[int]()
    if view.shards and not or_backs_up:
        given = next((each.pieces for each in view.shards.stock if each.machine == machine), ())
        by_owner = {*given} - copies_within(view).keys()
    return bool(given) and not _have_arrived(term, view, given, by_owner)


def _is_moving(term: Term) -> bool:
    """Whether some member has just begun this view, or has got something within a time-out."""
    view, limit_s = term.directive.view, term.roster.policy.machine_timeout_s
    return any(x.view != view or x.activity.quiet_s < limit_s for x in term.member_heartbeats)


def _have_arrived(term: Term, view: View, pieces: Sequence[int], by_owner: Container[int]) -> bool:
    """The pieces that come `by_owner` need only have reached that. See `member.shards.moves`."""
    assert view.shards is not None
    heard = (term.roster.heartbeats.get(machine.id) for machine in contributors(view, view.behind))
    is_live = view.source is StateSource.LIVE
    held = [{*x.pieces} if x and x.view == view.number and is_live else set() for x in heard]
    places = holders(view.shards.placement)
    return all(x in held[at] for x in pieces for at in places[x][: 1 if x in by_owner else None])
