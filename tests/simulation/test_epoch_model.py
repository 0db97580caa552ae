"""The rules of seats and epochs hold in every state of a small model, and each is needed there."""

from types import SimpleNamespace

import pytest

from samestep.core.seats import Seats
from samestep.protocol.consensus.heritage import shortfall
from samestep.protocol.consensus.messages import Heritage, Position

from .epoch_model import Rules, search
from .world import Violation


class NoEpochs(Rules):
    def new_set(self, places, heard):
        return Seats.of(map(str, places))

    def may_start(self, host, seats):
        return True


class NoHeritage(Rules):
    def have_heritage(self, hosts):
        return True


class VotesInAnySet(Rules):
    def votes(self, host, place, seats):
        return bool(host.guard)


def test_two_terms_on_five_hosts_lose_no_commit():
    assert search(Rules(), 5, 2) > 100


@pytest.mark.slow
def test_three_terms_on_four_hosts_lose_no_commit():
    assert search(Rules(), 4, 3) > 10_000


@pytest.mark.slow
@pytest.mark.parametrize("weakened", [NoEpochs, NoHeritage, VotesInAnySet])
def test_a_weakened_rule_loses_one(weakened):
    with pytest.raises(Violation, match="a commit is lost"):
        search(weakened(), 4, 3)


@pytest.mark.parametrize(("promised", "is_refused"), [(1, False), (2, True)])
def test_a_ledger_that_lagged_in_a_later_list_is_no_fellow_of_the_earlier(promised, is_refused):
    def status(name, position, promised, mark):
        found = Heritage(mark, (), False)
        return SimpleNamespace(sender=name, position=position, promised=promised, heritage=found)

    old = status("b", Position(1, 9), 1, "a,b,c"), status("c", Position(1, 9), promised, "a,c,d")
    assert bool(shortfall([status("a", Position(0, 0), 0, ""), *old])) == is_refused


@pytest.mark.slow
@pytest.mark.xfail(raises=Violation, reason="earlier-list-drops-commits")
def test_one_emptied_disk_loses_no_commit_while_another_ledger_lags():
    search(Rules(), 4, 3, needs_fellows=1)
