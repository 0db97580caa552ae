"""The rules of seats and epochs hold in every state of a small model, and each is needed there."""

from types import SimpleNamespace

import pytest

from samestep.core.seats import Seats
from samestep.protocol.consensus.heritage import shortfall
from samestep.protocol.consensus.messages import NO_LISTS, Heritage, Position

from .epoch_model import Rules, search
from .world import Violation


class NoEpochs(Rules):
    def new_set(self, places, heard):
        return Seats.of(map(str, places))

    def may_start(self, host, seats):
        return True


class NoHeritage(Rules):
    def have_heritage(self, hosts, seats):
        return True


class VotesInAnySet(Rules):
    def votes(self, host, place, seats):
        return bool(host.guard)


class NoMarks(Rules):
    """Every launcher dies before it has met the leader, and its coordinator does not."""

    def mark_after(self, host, seats):
        return host.mark


class Upgraded(NoMarks):
    """The job begins with ledgers of a release that stored no lists."""

    def first_lists(self, seats, term):
        return NO_LISTS


class NoListWithAPromise(Rules):
    def lists_after(self, host, seats, term, ids, *, stores):
        return super().lists_after(host, seats, term, ids, stores=True) if stores else host.lists


class NoIds(Rules):
    def lists_after(self, host, seats, term, ids, *, stores):
        return super().lists_after(host, seats, term, {}, stores=stores)


class ComparedWithNoIds(Rules):
    def have_heritage(self, hosts, seats):
        def without_ids(host):
            return host._replace(lists=tuple(each._replace(sightings=()) for each in host.lists))

        verdict = super().have_heritage(hosts, seats)
        bare = {at: without_ids(each) for at, each in hosts.items()}
        assert verdict == super().have_heritage(bare, seats), hosts
        return verdict


class NoLists(Upgraded):
    def lists_after(self, host, seats, term, ids, *, stores):
        return NO_LISTS


def test_two_terms_on_five_hosts_lose_no_commit():
    assert search(Rules(), 5, 2) > 100


@pytest.mark.slow
@pytest.mark.parametrize("rules", [ComparedWithNoIds, NoMarks, Upgraded])
def test_three_terms_on_four_hosts_lose_no_commit(rules):
    assert search(rules(), 4, 3) > 10_000


@pytest.mark.parametrize("rules", [Rules, Upgraded])
def test_hosts_that_share_addresses_lose_no_commit(rules):
    assert search(rules(), 3, 3, swaps=3) > 1000


def test_they_lose_one_if_no_ballot_names_its_ledgers():
    with pytest.raises(Violation, match="a commit is lost"):
        search(NoIds(), 3, 3, swaps=3)


def test_ids_refuse_no_launch_after_an_emptied_disk():
    assert search(ComparedWithNoIds(), 3, 3) > 100


@pytest.mark.slow
@pytest.mark.parametrize(
    "weakened", [NoEpochs, NoHeritage, VotesInAnySet, NoListWithAPromise, NoLists]
)
def test_a_weakened_rule_loses_one(weakened):
    with pytest.raises(Violation, match="a commit is lost"):
        search(weakened(), 4, 3)


@pytest.mark.parametrize(("promised", "is_refused"), [(1, False), (2, True)])
def test_a_ledger_that_lagged_in_a_later_list_is_no_fellow_of_the_earlier(promised, is_refused):
    def status(name, position, promised, mark):
        found = Heritage(mark, (), False)
        facts = {"promised": promised, "lists": NO_LISTS, "seats": Seats.of("abc"), "ledger_id": 0}
        return SimpleNamespace(sender=name, position=position, heritage=found, **facts)

    old = status("b", Position(1, 9), 1, "a,b,c"), status("c", Position(1, 9), promised, "a,c,d")
    assert bool(shortfall([status("a", Position(0, 0), 0, ""), *old])) == is_refused
