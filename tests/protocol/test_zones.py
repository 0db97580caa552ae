"""Slots that move, machines that follow and zones that nobody named: the link is still spared."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from samestep.core.entries import Machine, Policy, StateSource, View
from samestep.core.messages.agents import Action, Directive, Heartbeat, ResultList
from samestep.core.reduce import tree
from samestep.core.reduce.spec import Spec
from samestep.core.reduce.teams import Learned, Routing, Schedule, form
from samestep.protocol import borders
from samestep.protocol.layout import MachineLayout
from samestep.protocol.leader.steps.pace.counts import Forecast
from samestep.protocol.leader.steps.routing.choice import RoutingChoice
from samestep.protocol.member.plans import Plans
from samestep.protocol.shared_slots import next_waves, shared_slots
from samestep.protocol.tally import Tally
from tests.core.test_schedule import crossings, loads, traffic


def view_of(zones, workers=8):
    machines = tuple(Machine(at, "", workers, str(at), zone) for at, zone in enumerate(zones))
    return View(1, machines, 0, StateSource.LIVE, None, (), (), (), "", 0)


def sent(view, routing, slots, counts=(), following=(), **dealt):
    spec, routes = Spec("", "grad", "sum", "float32", (1 << 21,), False, (), 0, slots), []
    for place in range(len(view.machines)):
        if place not in following:
            layout = MachineLayout(view, place, slots, counts, following, routing.schedule, **dealt)
            plans = Plans(layout)
            plans.follow(routing)
            routes.append(plans.plan(spec).routes)
    return traffic(routes)


@pytest.mark.parametrize("seed", range(60))
def test_every_slot_has_one_machine_which_keeps_it_while_others_follow(seed):
    draw = random.Random(seed)
    size = draw.randint(1, 40)
    zones = draw.choices(["", "a", "b"][: draw.randint(1, 3)], k=size)
    machines = view_of(zones).machines
    counts = [draw.randint(0, 20) for _ in range(size - 1)] + [1]
    schedule = Schedule(4, by_zone=draw.random() < 0.8, borders=(draw.randrange(size),))
    following, slots = draw.sample(range(size), draw.randrange(size)), sum(counts)
    usual, covered = (shared_slots(slots, machines, counts, x, schedule) for x in ((), following))
    for table in usual, covered:
        assert sum(map(tree.size, table)) == slots
        assert tree.joined(span for spans in table for span in spans) == ((0, slots),)
    stay = [spans for place, spans in enumerate(usual) if place not in following]
    for before, after in zip(stay, covered, strict=True):
        assert not np.setdiff1d(
            *([x for span in each for x in range(*span)] for each in (before, after))
        ).size
    everyone = form(schedule, tuple(zones))
    for team in everyone, *everyone.parts, *everyone.smallest():
        held = tree.cover_all((span for place in team.members for span in usual[place]), slots)
        assert tree.size(held) == sum(counts[place] for place in team.members)
        assert len(held) <= tree.size(held).bit_count()


@pytest.mark.parametrize("zones", [[""] * 32, "a" * 16 + "b" * 16], ids=["unnamed", "named"])
@pytest.mark.parametrize("following", [(), (3,), (15,), (16,), (30,), (2, 21)])
def test_the_vector_crosses_once_though_slots_move_and_machines_follow(zones, following):
    counts = (*[9, 9, 9, 5, *[8] * 12], *[8] * 13, 10, 10, 4)
    table = sent(view_of(zones), Routing(Schedule(16)), 256, counts, following)
    assert crossings(table, 16 - sum(each < 16 for each in following)) == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize(("machines", "following"), [(63, ()), (64, (5,))])
def test_a_machine_with_a_further_subtree_adds_up_less(machines, following):
    table = sent(view_of([""] * machines), Routing(), 512, (), following)
    assert max(loads(table, 63)) < 2.5


@pytest.mark.parametrize(("machines", "following"), [(63, ()), (64, (5,))])
def test_slots_in_lots_add_little_to_any_link(machines, following):
    table = sent(view_of([""] * machines), Routing(), 512, (), following, grain=4)
    assert max(loads(table, 63)) < 2.2


def test_slots_in_lots_keep_waves_from_piling_up():
    view, following = view_of([""] * 60, workers=4), (3, 20, 41, 42, 57)
    waves = tuple((each,) for each in following[2:])
    single, lots = (
        loads(sent(view, Routing(Schedule(8)), 1024, (), following, waves=waves, grain=x), 55)
        for x in (1, 4)
    )
    assert max(lots) < 0.7 * max(single)


@pytest.mark.parametrize("grain", [1, 2, 8])
@pytest.mark.parametrize("seed", range(40))
def test_a_wave_takes_no_slot_from_a_machine_that_stays(seed, grain):
    draw = random.Random(seed)
    size = draw.randint(2, 40)
    machines = view_of(draw.choices(["", "a", "b"][: draw.randint(1, 3)], k=size)).machines
    counts = [draw.randint(0, 20) for _ in range(size - 1)] + [1]
    order, last, held = draw.sample(range(size), size), Directive(1, 1, 1, 1, Action.RUN), {}
    for gone in sorted(draw.choices(range(size), k=6)):
        following = tuple(order[:gone])
        waves = next_waves(last, following) if held else ()
        last = replace(last, following=following, waves=waves)
        given = () if grain == 2 else counts
        table = shared_slots(
            sum(counts), machines, given, following, Schedule(4), waves=waves, grain=grain
        )
        assert sum(map(tree.size, table)) == sum(counts)
        assert tree.joined(span for spans in table for span in spans) == ((0, sum(counts)),)
        for place, spans in zip(sorted(order[gone:]), table, strict=True):
            assert not tree.without(held.get(place, ()), spans)
            held[place] = spans


def test_no_machine_takes_a_second_slot_while_another_has_taken_none():
    machines, following = view_of([""] * 48, workers=1).machines, (7, 6, 5, 30, 31)
    waves = [(each,) for each in following[1:]]
    table = shared_slots(384, machines, (), following, Schedule(32), b"", waves)
    assert sorted(map(tree.size, table))[-1] == 9


def test_a_zone_covers_for_its_own_until_that_would_overload_it():
    machines = view_of([""] * 8, workers=1).machines

    def counts(*following):
        table = shared_slots(96, machines, (), following, Schedule(4, borders=(4,)))
        return [tree.size(spans) for spans in table]

    assert counts(5) == [12] * 4 + [16] * 3
    assert counts(5, 6) == [16] * 6


def test_a_machine_keeps_its_small_share_while_another_follows():
    routing = Routing(Schedule(16), bytes(4 if place == 9 else 64 for place in range(16)))
    load = loads(sent(view_of([""] * 16, workers=1), routing, 16, following=(2,)), 15)
    assert load[8] < 1.2 < sorted(load)[1]


def test_slots_cross_between_sides_only_if_that_pays():
    machines, sides = view_of([""] * 16, workers=1).machines, [range(8), range(8, 16)]
    round_s = np.array([1.0] * 8 + [1.0] * 5 + [3.0] * 3)
    cheap, dear = (
        Forecast(machines, round_s, send_s, 0.01, sides).best_counts(128) for send_s in (0.01, 3.0)
    )
    assert cheap[:8].sum() > 64 == dear[:8].sum()
    assert dear[-1] < 8


def delays(sizes, far_s, draw, team=64, slow=()):
    """Each machine hears from its team, and from one machine of each team that it nests with."""
    zone = [number for number, size in enumerate(sizes) for _ in range(size)]
    view, rows = view_of([""] * len(zone)), []
    for me in range(len(zone)):
        peers = [x for x in range(len(zone)) if 0 < me ^ x < team or (me ^ x).bit_count() == 1]
        found = {
            peer: (0.004 * (10 if {me, peer} & {*slow} else 1) + far_s * (zone[me] != zone[peer]))
            * draw.lognormvariate(0, 0.5)
            for peer in peers
        }
        rows.append(borders.coded(found, view))
    return rows


@pytest.mark.parametrize("team", [8, 64])
@pytest.mark.parametrize("sizes", [(24, 40), (21, 21, 21), (6, 10), (32, 32), (5, 300, 30)])
def test_borders_are_found_wherever_they_are(sizes, team):
    rows = delays(sizes, 0.05, random.Random(0), team)
    assert borders.find(rows) == tuple(np.cumsum(sizes)[:-1])


@pytest.mark.parametrize("seed", range(20))
def test_noise_and_slow_machines_make_no_border(seed):
    assert borders.find(delays([64], 0, random.Random(seed), slow=(0, 17, 63))) == ()


def test_machines_that_have_told_nothing_make_no_border():
    assert borders.find([b""] * 8) == ()
    rows = delays((8, 8), 0.05, random.Random(0))
    assert borders.find([b"", *rows[1:]]) == (8,)


@pytest.mark.parametrize("lost", [(3,), (20,), (15, 16), (0, 31)])
def test_a_job_that_shrinks_and_grows_again_keeps_its_border_and_crosses_it_once(lost):
    whole = view_of([""] * 32)
    smaller = replace(whole, machines=tuple(x for x in whole.machines if x.id not in lost))
    learned = Learned(Schedule(16, borders=(16,)), 0)
    heard = {x.id: Heartbeat(x, Policy(32), 1, (0, 0), 1, learned=learned) for x in whole.machines}
    choice = RoutingChoice(heard)
    for view in whole, smaller, whole:
        choice.enter_view(view)
        border = sum(machine.id < 16 for machine in view.machines)
        assert choice.routing.schedule.borders == (border,)
        assert crossings(sent(view, choice.routing, 256), border) == pytest.approx(1, abs=0.1)


def test_only_a_machine_that_is_new_to_the_job_has_the_rivals_tried_again():
    choice, view, tally = RoutingChoice({}), view_of([""] * 8), Tally(1, 0)
    tally.add_list(ResultList(1, 0, 0, (), 8 << 20, 8 << 20))

    def tries(machines, steps=100):
        choice.enter_view(replace(view, machines=machines))
        trials = []
        for _ in range(steps):
            choice.learn(tally, 1.0)
            trials.append(choice.routing.trial)
        return any(trials)

    *others, last = view.machines
    assert tries(view.machines, 150)
    assert not tries(tuple(others))
    assert not tries((*others, replace(last, id=99)))
    assert tries((*others, replace(last, id=98, home="elsewhere")))
