"""A link's rate, from the times at which its flows began and ended."""

import pytest

from samestep.protocol.member.link_meter import LEAST_BYTES, LinkMeter

SIZE = 10 << 20


def rate_of(ends, size=SIZE):
    """Each peer's two subtrees begin at 0, and the second ends at its time."""
    now = 0
    meter = LinkMeter(lambda: now)
    for peer in [*range(len(ends))] * 2:
        meter.begin(peer)
    events = [(end * part, peer) for peer, end in enumerate(ends) for part in (0.5, 1)]
    for now, peer in sorted(events):  # noqa: B007
        meter.end(peer, size // 2)
    return meter.rate


def test_a_full_link_has_the_rate_of_all_its_flows():
    assert rate_of([4] * 8) == pytest.approx(8 * SIZE / 4)


@pytest.mark.parametrize("slow", [1, 3])
def test_slow_peers_do_not_make_it_seem_slow(slow):
    assert rate_of([4] * (8 - slow) + [12] * slow) >= 0.75 * 8 * SIZE / 4


def test_one_peer_or_few_bytes_say_nothing():
    assert rate_of([4]) == rate_of([4] * 8, LEAST_BYTES // 2) == 0
