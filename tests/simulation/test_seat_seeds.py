"""Seeds and stories find nothing wrong with replacing coordinators, and find each planted bug."""

from collections import Counter

import pytest

from samestep.protocol.consensus import PeerStatus

from .planted import plant
from .runner import run_seed
from .seats import SEAT_BUGS, Pool
from .world import Violation, World, require

MUST_HAPPEN = {
    *("replaced", "leader replaced", "seat regained", "sets passed over"),
    *("disk rollback", "outage", "pause", "partition"),
}


@pytest.mark.slow
@pytest.mark.parametrize("first", [0, 50])
def test_no_entry_is_lost_while_seats_change_hands(first):
    seeds = range(first, first + 50)
    events = sum((run_seed("seats", seed) for seed in seeds), Counter())
    assert events.keys() >= MUST_HAPPEN
    assert events["change begun"] > events["replaced"] + events["leader replaced"]


def changing(is_lost):
    """The leader begins to give a follower's seat away. It also returns the follower that stays."""
    world = World(0)
    pool = Pool(world, 3)
    pool.zeal = 0
    pool.start()
    world.run(0.5)
    (leader,) = pool.leaders()
    stays, leaves = (x for x in pool.sets[0].addresses if x != leader.address)

    def send(sender, recipient, message):
        if not is_lost(world.processes[sender].among, recipient == stays, message):
            World.send(world, sender, recipient, message)

    world.send = send
    assert leader.node.replace(leaves, "c3") == ""
    world.run(2)
    assert len(pool.sets) == 2
    return world, pool, world.processes[stays]


def mends(world, pool):
    del world.send
    goal = len(pool.reported) + 5
    seated = [world.processes[each] for each in pool.sets[-1].addresses]
    require(world.run(5, lambda: all(each.count > goal for each in seated)), "no progress")


def the_leader_is_cut_off_as_the_change_comes_into_force():
    world, pool, stays = changing(lambda among, _is_to_stayer, _message: among == 1)
    reasons = [each.node.waiting_for or "" for each in pool.running() if not each.among]
    assert not stays.among and any("cannot end without" in each for each in reasons)
    mends(world, pool)


def one_that_stays_hears_all_but_the_news():
    world, pool, stays = changing(
        lambda among, is_to_stayer, message: (
            among == 1 and is_to_stayer and isinstance(message, PeerStatus)
        )
    )
    assert not stays.among
    mends(world, pool)


STORIES = {
    "a new leader drops a change": the_leader_is_cut_off_as_the_change_comes_into_force,
    "another set is heard": one_that_stays_hears_all_but_the_news,
}


@pytest.mark.parametrize("name", STORIES)
def test_a_story_of_seats_ends_well_but_for_its_planted_bug(name):
    STORIES[name]()
    with plant(*SEAT_BUGS[name]), pytest.raises(Violation):
        STORIES[name]()


def test_a_spare_gets_no_seat_until_it_hears_the_leader():
    world = World(0)
    pool = Pool(world, 3)
    pool.zeal = 0
    world.send = lambda sender, to, message: to == "c3" or World.send(world, sender, to, message)
    pool.start()
    world.run(0.5)
    (leader,) = pool.leaders()
    leaves = next(x for x in pool.sets[0].addresses if x != leader.address)
    assert "c3" in leader.node.replace(leaves, "c3")
    del world.send
    world.run(0.5)
    assert leader.node.replace(leaves, "c3") == ""
