"""A step of very many keys is listed once, compared everywhere, and deposes no sound leader."""

import pytest

from samestep.core.entries import encode
from samestep.core.reduce.spec import Spec
from samestep.core.seats import Seats
from samestep.protocol.consensus.messages import PeerStatus
from samestep.protocol.consensus.peers import SILENCE_TICKS, Peers
from samestep.protocol.halt import MustHalt
from samestep.protocol.member.held_results import HeldResults, Outcome
from samestep.protocol.tally import Tally

SUMS = [Spec("", f"key {n}", "sum", "float32", (), False, (), 0, 4) for n in range(1000)]
FROM_SLOT_2 = [Spec("", key, "broadcast", "uint8", (3,), False, (), 2, 1) for key in "ab"]
OF_GROUP = Spec("g", "key", "sum", "float32", (), False, ((1, 2), (3, 4)), 0, 2)


def heard(tally, slot, specs, flipped=None):
    held, own = HeldResults(((slot, slot + 1),)), Tally(1, 0)
    for spec in specs:
        held.add([Outcome(spec, 7 + (spec == flipped), None)])
    own.batches = held.batches()
    tally.add(own.vote())
    if listed := held.listed(1, 0, slot):
        tally.add_list(listed)
    return own.vote()


def test_each_result_is_listed_once_though_a_receiver_may_vote_without_it():
    tally = Tally(1, 0)
    votes = [
        heard(tally, 0, [*SUMS, FROM_SLOT_2[0]]),
        heard(tally, 1, [*SUMS[::-1], OF_GROUP, FROM_SLOT_2[1]]),
        heard(tally, 2, [*SUMS, *FROM_SLOT_2]),
        heard(tally, 3, [*FROM_SLOT_2, OF_GROUP, *SUMS]),
    ]
    names = sorted(spec.name for spec in (*SUMS, *FROM_SLOT_2, OF_GROUP))
    assert [each.name for each in tally.results()] == names
    assert max(len(encode(vote)) for vote in votes) < 300


def test_one_result_that_differs_between_machines_halts_the_job():
    tally = Tally(1, 0)
    heard(tally, 0, SUMS)
    with pytest.raises(MustHalt, match="different results for 'key 0' or one of 999 other keys"):
        heard(tally, 3, SUMS, flipped=SUMS[500])


@pytest.mark.parametrize(("ours", "theirs", "more"), [(0, 0, 0), (0, 50, 50), (100 << 16, 0, 45)])
def test_a_peer_has_more_time_while_a_large_message_is_handled(ours, theirs, more):
    peers = Peers("a", Seats.of("abc"))
    peers.expect(ours)
    peers.hear(PeerStatus("b", peers.seats, 1, 1, True, (1, 1), "b", ("a",), None, slack=theirs))
    for _ in range(SILENCE_TICKS + more):
        peers.tick()
    assert peers.leader() == "b"
    peers.tick()
    assert peers.leader() is None
