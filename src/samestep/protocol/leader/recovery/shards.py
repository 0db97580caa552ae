"""The leader's part in sharded state: whether every piece is still there, and where each goes."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from samestep.core.entries import (
    Budget,
    Machine,
    Placement,
    Sharding,
    Shards,
    StateSource,
    Stock,
    View,
)
from samestep.core.errors import Exit
from samestep.core.messages.agents import Heartbeat
from samestep.core.order.steps import slots_at
from samestep.core.roles import Role
from samestep.core.shards import budget as budgets
from samestep.core.shards.mending import FULLEST
from samestep.core.shards.placement import holders, owned_by_speed, place
from samestep.protocol.halt import MustHalt, other_cut
from samestep.protocol.history import History
from samestep.protocol.layout import contributors, placement_of, possible_holders
from samestep.protocol.leader.membership.roles import Roles

_TIGHTER = 1.13, 1.08, 1.03  # In place of `FULLEST`.


def are_whole(history: History, step: int, heartbeats: Mapping[int, Heartbeat]) -> bool:
    """Whether some machine has each piece of this step. Those of step 0 can be made again."""
    if history.sharding is None or not step:
        return True
    return len(set().union(*_stock(step, heartbeats).values())) == len(history.sharding.lengths)


def saved_as(history: History, step: int, readers: Collection[Heartbeat]) -> int:
    """The digest of this step's checkpoint, if all these machines can read it, or else 0.

    Workers that have the step's state need only the pieces from it, which the ranks compared when
    it was saved. So nobody starts again, and nothing is replayed.
    """
    known = history.checkpoints.get(step)
    if not (known and known.state and readers) or step in history.outdated:
        return 0
    files = (x for x in known.files if all(x in y.files and not y.slow_disk for y in readers))
    return next((digest for _, digest in files), 0)


def placed(
    history: History,
    view: View,
    heard: Mapping[int, Heartbeat],
    near: Mapping[int, Heartbeat],
    speeds: Mapping[int, float],
) -> View:
    """The view with its placement. At step 0 the agents work that out, from the program's cut."""
    sharding, old = history.sharding, history.view
    if sharding is None or old is None or not view.start:
        return view
    # A spare with a bad link is only a last hope, and a checkpoint has every piece.
    is_short = view.source is StateSource.LIVE and not are_whole(history, view.start, near)
    machines = contributors(view, view.behind)
    saved = saved_as(history, view.start, [heard[x.id] for x in machines]) if is_short else 0
    heartbeats = heard if is_short and not saved else near
    cut, stock = (sharding.copies, sharding.lengths), _stock(view.start, heartbeats)
    before = placement_of(old, sharding)
    seats = _seats(history, view, heard)
    mend = partial(place, seats, *cut, (before, contributors(old, old.behind)), stock)
    placement = even_enough(mend, partial(_width, history, machines), history.slots / len(machines))
    placement = with_owners_for(history, placement, machines, speeds) if speeds else placement
    moving = {
        piece
        for piece, places in enumerate(holders(placement))
        if any(piece not in stock.get(machines[each], ()) for each in places)
    }
    # A member also keeps those that have left it in an earlier view, and needs room for them.
    left: dict[Machine, set[int]] = {each: set(stock.get(each, ())) for each in machines}
    for piece, places in enumerate(holders(placement)):
        for each in places:
            left[machines[each]].discard(piece)
    # A source that goes silent ends the view, so one with notice gives only what no other has.
    going = {x for x in stock if heartbeats[x.id].notice_s is not None} - {*machines}
    lasting = set[int]().union(*(has for each, has in stock.items() if each not in going))
    stock |= {each: stock[each] - lasting for each in going}
    sources = (Stock(x, (*sorted(has & moving | left.get(x, set())),)) for x, has in stock.items())
    shards = Shards(sharding.tensors, placement, tuple(x for x in sources if x.pieces), saved)
    return replace(view, shards=shards)


def even_enough(
    mend: Callable[[float], Placement], width: Callable[[Placement], int], slots: float
) -> Placement:
    """The placement with the most slack that costs no width. Each machine has so many `slots`.

    Slack saves moves and copysets. But the fullest machine sets the width for all, and half the
    width is up to twice the bytes in every step. See journal/sharded-losses.md.
    """
    loose = mend(FULLEST)
    return loose if width(loose) >= slots else max(loose, *map(mend, _TIGHTER), key=width)


def _width(history: History, machines: tuple[Machine, ...], placement: Placement) -> int:
    assert history.sharding is not None
    balance = bool(history.start and history.start.balance)
    layout = placement, (), machines, history.slots
    return budgets.plan(history.sharding, history.footprint, *layout, balance=balance).width


def with_owners_for(
    history: History,
    placement: Placement,
    machines: tuple[Machine, ...],
    speeds: Mapping[int, float],
) -> Placement:
    """For these agents' slow links, unless fuller owners would make all send more subtrees."""
    sharding = history.sharding
    assert sharding is not None
    # A holder gets its pieces' sums whoever owns them, which leaves less of a slow link.
    held = min(placement.copies / len(placement.seats), 1)
    parts = (speeds.get(each.id, 1.0) for each in machines)
    by_place = {place: max(x - (1 - x) * held, x / 4) for place, x in enumerate(parts)}
    choices = [owned_by_speed(placement, sharding.lengths, x) for x in (by_place, {})]
    return max(choices, key=partial(_width, history, machines))


def require_cut(history: History, sharding: Sharding | None) -> None:
    """Raises `MustHalt` unless the program's `Sharded`, or its lack of one, is the job's."""
    job = history.sharding
    if job and not sharding:
        raise MustHalt(
            Exit.USAGE,
            "the program has no `Sharded` or `shard=True`, so it would go on without the job's "
            "sharded state",
        )
    if sharding and history.cursor and (job is None or job.tensors != sharding.tensors):
        raise other_cut(had_one=job is not None)


def may_move(history: History, view: View) -> bool:
    """A new worker is trusted after two steps. Until then a view would make it needy again."""
    is_fresh = view.needy and view.source is StateSource.LIVE and history.cursor < view.start + 2
    return history.cursor > view.ahead and not is_fresh


def should_move(history: History, view: View, roles: Roles) -> bool:
    """Whether a machine that could hold pieces has none, or the program wants other `copies`."""
    if history.sharding is None or not may_move(history, view):
        return False
    has_changed = view.shards and view.shards.placement.copies != history.sharding.copies
    return bool(has_changed or roles.having(Role.VOTING))


def shortfall(history: History, machines: Sequence[Machine]) -> str:
    """Why these machines are too few to hold all the pieces, or an empty string.

    A newcomer that is smaller than the members refuses by itself, and must not hold the job up.
    """
    start, view, sharding = history.start, history.view, history.sharding
    if not (history.footprint and start and view and sharding and machines):
        return ""
    memory = min(each.memory for each in {*machines} & {*view.machines} or machines)
    workers = sum(each.workers for each in machines)
    slots = slots_at(start.settings.slots, history.cursor) or workers
    crew = budgets.Crew(workers, len(machines), slots, start.balance)
    lack = budgets.shortfall(history.footprint, sharding.copies, crew, memory) if memory else ""
    return lack and f"the sharded state does not fit on {len(machines)}: a machine has {lack}"


def budget(history: History, view: View, step: int, slots: int) -> Budget | None:
    """The step's budget, if the ledger has the job's sizes. See `Pieces.budget`."""
    footprint, sharding = history.footprint, history.sharding
    if not (footprint and footprint.thawed and sharding and history.start):
        return None
    if view.shards is None and step < history.cursor:
        return None  # The agents have placed the pieces, and may have other `copies` now.
    stock = view.shards.stock if view.shards and step == view.start else ()
    layout = placement_of(view, sharding), stock, contributors(view, view.behind)
    return budgets.plan(sharding, footprint, *layout, slots, balance=history.start.balance)


def is_at_risk(history: History, view: View) -> bool:
    """Whether this view has just left pieces with one holder, which only a checkpoint can back."""
    if view.shards is None or view.shards.placement.copies == 1 or len(history.recent_views) < 2:
        return False
    return len(view.shards.placement.seats) == 1 < len(possible_holders(history.recent_views[-2]))


def weakest_copies(history: History, heartbeats: Iterable[Heartbeat]) -> int | None:
    """How many of these machines have the piece that fewest have. None before there are pieces.

    Machines report a commit one after another, so a holder's older report counts too.
    """
    view, sharding = history.view, history.sharding
    if view is None or sharding is None:
        return None
    heard = [each for each in heartbeats if each.pieces]
    step, members = max((each.step for each in heard), default=0), set(view.machines)
    copies = Counter(
        piece
        for each in heard
        if each.step == step or (each.machine in members and each.view == view.number)
        for piece in each.pieces
    )
    least = min(copies[piece] for piece in range(len(sharding.lengths)))
    return min(least, sharding.copies)


def _seats(history: History, view: View, heard: Mapping[int, Heartbeat]) -> dict[int, Machine]:
    """With `balance` nobody is to wait for a machine that enters, so it owns nothing at first."""
    assert history.sharding is not None and history.start is not None
    seats = possible_holders(view)
    trusted = {agent for agent, each in heard.items() if each.holds == view.start} - {*view.needy}
    settled = {place: each for place, each in seats.items() if each.id in trusted}
    is_entry = history.start.balance and view.source is StateSource.LIVE and not view.ahead
    is_entry &= len(settled) >= history.sharding.copies
    return settled if is_entry and not shortfall(history, [*settled.values()]) else seats


def _stock(step: int, heartbeats: Mapping[int, Heartbeat]) -> dict[Machine, set[int]]:
    return {each.machine: set(each.pieces) for each in heartbeats.values() if each.step == step}
