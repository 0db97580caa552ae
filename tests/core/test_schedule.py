"""Routes under any teams: they fit together, share the load, and spare a link between teams."""

import random
from collections import Counter

import pytest

from samestep.core.entries import Machine, Sharding, StateSource, View
from samestep.core.reduce import tree
from samestep.core.reduce.schedule import Router
from samestep.core.reduce.spec import Spec
from samestep.core.reduce.teams import Routing, Schedule, form
from samestep.core.shards.placement import holders, place
from samestep.core.shards.specs import Specs
from samestep.protocol.layout import MachineLayout
from samestep.protocol.leader.steps.routing import candidates
from samestep.protocol.member.plans import Plans

MIB = 1 << 20


def all_routes(schedule, zones, *, size=16 * MIB, shares=b"", workers=None, salt=5):
    workers = workers or [8] * len(zones)
    spans = [tree.joined([(sum(workers[:n]), sum(workers[: n + 1]))]) for n in range(len(zones))]
    team = form(schedule, tuple(zones))
    routers = (Router(team, spans, sum(workers), me) for me in range(len(zones)))
    return [router.routes(range(size // 4), 4, salt, shares) for router in routers]


def traffic(routes):
    """The vectors that each machine sends to each other one."""
    sent, whole = Counter(), routes[0][-1].stop
    for me, own in enumerate(routes):
        for route in own:
            if route.parent is not None:
                part = (route.stop - route.start) / whole
                sent[me, route.parent] += part * len(route.subtrees)
                sent[route.parent, me] += part
    return sent


def crossings(sent, cut):
    one_way = sum(part for (a, b), part in sent.items() if a < cut <= b)
    return max(one_way, sum(part for (a, b), part in sent.items() if b < cut <= a))


def loads(sent, machines):
    return [sum(part for (a, _), part in sent.items() if a == me) for me in range(machines)]


@pytest.mark.parametrize("seed", range(40))
def test_each_chunk_follows_one_tree_that_holds_every_leaf_once(seed):
    choose = random.Random(seed)
    count = choose.randint(1, 24)
    workers = [choose.randint(0, 5) for _ in range(count - 1)] + [1]
    size = choose.choice([0, 4, 4000, 300_004, 3 * MIB + 4])
    routes = all_routes(
        Schedule(choose.choice([1, 2, 4, 8, 32]), choose.random() < 0.5, choose.random() < 0.7),
        choose.choices("aab"[: choose.randint(1, 3)], k=count),
        size=size,
        shares=bytes(choose.randint(4, 128) for _ in range(count)) * choose.randint(0, 1),
        workers=workers,
        salt=choose.getrandbits(64),
    )
    assert [0, *(route.stop for route in routes[0])] == [*(r.start for r in routes[0]), size // 4]
    for chunk in zip(*routes, strict=True):
        assert len({(route.start, route.stop) for route in chunk}) == 1
        (owner,) = (me for me, route in enumerate(chunk) if route.parent is None)
        assert chunk[owner].subtrees == ((0, sum(workers)),)
        reached = [owner]
        for me in reached:
            route = chunk[me]
            reached += route.children
            assert all(chunk[child].parent == me for child in route.children)
            held = {child: chunk[child].subtrees for child in route.children}
            assert dict(route.sources) == {child: each for child, each in held.items() if each}
            assert tree.size(route.subtrees) == workers[me] + sum(map(tree.size, held.values()))
        assert sorted(reached) == list(range(count))


@pytest.mark.parametrize("team", [4, 8, 16])
@pytest.mark.parametrize("in_pairs", [True, False])
def test_a_machine_sends_two_vectors_at_most_whatever_the_teams(team, in_pairs):
    for count in 16, 23:
        sent = traffic(all_routes(Schedule(team, in_pairs), [""] * count))
        assert max(loads(sent, count)) < (2.25 if count == 23 else 1.9)


@pytest.mark.parametrize("team", [8, 32, 64])
@pytest.mark.parametrize("size", [8 * MIB, 32 * MIB])
def test_a_small_share_spares_a_machine_under_any_teams_and_in_buckets(team, size):
    shares = bytes(4 if me == 9 else 64 for me in range(64))
    load = loads(traffic(all_routes(Schedule(team), [""] * 64, size=size, shares=shares)), 64)
    assert load[9] < 1.15
    assert max(load) < 2.25


def test_the_safe_schedule_crosses_no_link_often():
    sent = traffic(all_routes(candidates.safe(64), [""] * 64))
    assert crossings(sent, 32) == pytest.approx(1)
    assert max(crossings(sent, cut) for cut in range(1, 64)) < 7
    assert crossings(traffic(all_routes(Schedule(64), [""] * 64)), 32) == pytest.approx(32)


def test_named_zones_add_up_first_whatever_their_sizes():
    sent = traffic(all_routes(Schedule(32), "a" * 12 + "b" * 20))
    assert crossings(sent, 12) < 1.6  # Each zone's leaves make up two subtrees.


def test_teams_are_described_for_the_status():
    assert str(form(Schedule(8), ("",) * 5)) == "one team of 5"
    assert str(form(Schedule(8), tuple("aaabb"))) == "2 teams of 2 to 3"
    assert str(form(Schedule(8), ("",) * 32)) == "4 teams of 8, nested"


@pytest.mark.parametrize(("count", "large"), [(512, False), (10_000, True)])
def test_a_sum_whose_payload_may_outgrow_a_frame_runs_on_the_data_threads(count, large):
    machines = tuple(Machine(n, f"host:{n}", 3, "", "ab"[n % 2]) for n in range(count))
    view = View(1, machines, 0, StateSource.FRESH, None, (), (), (), "", 0)
    spec = Spec("", "key", "sum", "bfloat16", (65_000,), False, (), 0, 3 * count)
    assert Plans(MachineLayout(view, 0, 3 * count)).plan(spec).large == large


@pytest.mark.parametrize("zones", ["a", "ab", "aaaabbbb", "abcabcabcabca", "a" * 19 + "b" * 13])
@pytest.mark.parametrize("size", [20_001, 800_001])
def test_a_difference_enters_each_zone_and_machine_once(zones, size):
    machines = tuple(Machine(at, "", 1, "", zone=zone) for at, zone in enumerate(zones))
    view = View(1, machines, 0, StateSource.FRESH, None, (), (), (), "", 0)
    lengths = (1 << 21,) * 5
    placement = place(dict(enumerate(machines)), 2, lengths)
    specs = Specs(Sharding(1, lengths, bytes(len(lengths)), 2))
    for piece, (owner, *_) in enumerate(holders(placement)):
        received, entered = Counter(), Counter()
        for me, machine in enumerate(machines):
            plans = Plans(MachineLayout(view, me, len(zones)), lambda: placement)
            plans.follow(Routing(candidates.safe(len(zones))))
            plan = plans.plan(specs.difference(piece, size))
            for route in plan.routes:
                assert bool(route.subtrees) == (route.parent is None) == (me == owner)
                if machine.zone == zones[owner] and me != owner:  # No slow relay holds it up.
                    assert (route.parent, route.children) == (owner, ())
                for child in (plan.machines[at] for at in route.children):
                    received[child.id] += route.stop - route.start
                    entered[child.zone] += (route.stop - route.start) * (child.zone != machine.zone)
        assert received == {at: size for at in range(len(zones)) if at != owner}
        assert +entered == dict.fromkeys(set(zones) - {zones[owner]}, size)
