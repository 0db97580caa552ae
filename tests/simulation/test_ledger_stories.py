"""Interleavings that are too narrow for random seeds, and what the ledger must not do."""

import pytest

from samestep.protocol.consensus.messages import Prepare

from .consensus import Scribe
from .ledger import Ledger
from .planted import LEDGER_BUGS, plant
from .world import Violation, World


def settled(size):
    world = World(0)
    ledger = Ledger(world, size, Scribe)
    ledger.start()
    world.run(0.5)
    (leader,) = ledger.leaders()
    return world, ledger, leader, [each for each in ledger.addresses if each != leader.address]


def both_ways(address, others):
    return [link for other in others for link in [(address, other), (other, address)]]


def a_promise_is_forgotten(*, keeps_id):
    """B promises A a high term, is wiped, and recovers under a lower one. Then C promises A.

    A backup from before its first write has the ledger's id, so that C sees no other ledger there.
    """
    world, ledger, a, (b, c, d, e) = settled(5)
    ledger_id = ledger.hosts[b].database_id
    prepares = []
    world.on_send = lambda _, __, message: isinstance(message, Prepare) and prepares.append(message)
    world.cut(both_ways(a.address, [c]), 2.019)
    world.cut(both_ways(a.address, [d, e]), 9)
    a.node.log.promise(50)  # As after some campaigns that reached nobody.
    a.node._campaign()
    world.run(0.02)
    a.pause(9)
    world.cut(both_ways(a.address, [b]), 9)
    ledger.crash(b, damage=True)
    if keeps_id:
        ledger.hosts[b].database_id = ledger_id
    ledger.start(b)
    world.run(2)
    assert ledger.hosts[b].head.voter and ledger.hosts[b].head.promised < 50
    world.cut(both_ways(c, [b, d, e]), 9)
    world.processes[c].receive(a.address, prepares[0])
    world.run(0.01)
    a.resume()
    world.run(0.3)


def test_a_forgotten_promise_wins_no_term():
    a_promise_is_forgotten(keeps_id=False)
    a_promise_is_forgotten(keeps_id=True)
    with plant(*LEDGER_BUGS["no confirm round"]), pytest.raises(Violation, match="51 was won"):
        a_promise_is_forgotten(keeps_id=True)


def test_a_slow_disk_causes_no_election():
    world, ledger, leader, _ = settled(3)
    ballot, before = leader.node.role.ballot, len(ledger.reported)
    for host in ledger.hosts.values():
        host.sync_s = 3
    world.run(60)
    assert leader.node.role.ballot == ballot
    assert len(ledger.reported) > before


def test_an_election_finishes_on_slow_disks():
    world, ledger, leader, _ = settled(3)
    for host in ledger.hosts.values():
        host.sync_s = 3
    ledger.crash(leader.address)
    assert world.run(20, lambda: world.events["lead"] == 2)
    assert max(host.head.promised for host in ledger.hosts.values()) == 2


def test_a_pause_of_the_whole_machine_causes_no_election():
    world, ledger, _, _ = settled(3)
    for each in ledger.running():
        each.pause(5)
    world.run(7)
    assert (world.events["lead"], world.events["follow"]) == (1, 0)


def test_a_follower_that_cannot_hear_the_leader_deposes_nobody():
    world, _, leader, (follower, _) = settled(3)
    world.cut(both_ways(leader.address, [follower]), 5)
    world.run(7)
    assert (world.events["lead"], world.events["follow"]) == (1, 0)


@pytest.mark.parametrize("direction", [slice(0, None, 2), slice(1, None, 2), slice(None)])
def test_a_leader_that_is_cut_off_either_way_is_replaced(direction):
    world, _, leader, others = settled(3)
    world.cut(both_ways(leader.address, others)[direction], 5)
    world.run(0.8)
    assert (world.events["lead"], world.events["follow"]) == (2, 1)


def test_a_leader_with_a_hung_disk_gives_way():
    world, ledger, leader, _ = settled(3)
    leader.host.sync_s = 1e6
    world.run(15)
    assert "synced nothing" in leader.node.waiting_for
    assert ledger.leaders() not in ([], [leader])
