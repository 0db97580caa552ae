"""Whom the leader leaves out of a view for bad links, and for how long."""

from itertools import combinations
from random import Random

import pytest

from samestep.core.entries import Machine, Policy
from samestep.core.messages.agents import Heartbeat
from samestep.protocol.leader.membership.roster import Roster

TIMEOUT_S = 10


class Story:
    """Machines go by their ids. The first `members` of them hold the state."""

    def __init__(self, members, agents, least=None):
        self.all = [Machine(id_, f"m{id_}:1", 1, f"m{id_}") for id_ in range(agents)]
        self.members, self.now = tuple(self.all[:members]), 20
        self.keeper = None  # If set, no worker holds the state, and this one has a checkpoint.
        self.roster = Roster(0.0, Policy(members, least, machine_timeout_s=TIMEOUT_S))

    def hear(self, links=(), after_s=1):
        self.now += after_s
        for each in self.all:
            news = {
                "unreachable": tuple(b for a, b in links if a == each.id),
                "holds": 7 if each in self.members and self.keeper is None else None,
                "files": ((4, 44),) if each.id == self.keeper else (),
            }
            beat = Heartbeat(each, self.roster.policy, self.now, (1, 1), 1, **news)
            self.roster.hear(beat, self.now)
        self.roster.expire(self.now)

    def fail(self, *links):
        self.hear(links, after_s=TIMEOUT_S)
        self.roster.count_bad_links()
        wanted = self.roster.policy.machines
        self.members = self.roster.choose_machines(self.members, wanted, resize=False)
        return {each.id for each in self.members}

    def settle(self, bad, most):
        """Each attempt finds only one of its bad links."""
        ids = {each.id for each in self.members}
        for _ in range(most):
            if not (inside := [link for link in bad if ids.issuperset(link)]):
                return ids
            ids = self.fail(inside[0])
        pytest.fail(f"{ids} still has a bad link")

    def grows_after(self, timeouts, *, replay=False):
        self.hear(after_s=timeouts * TIMEOUT_S)
        self.roster.step_passed(self.members, replay=replay)
        return self.roster.should_resize(self.members, self.roster.policy.machines)


def test_one_failure_costs_no_machine_its_place_and_a_second_does():
    story = Story(2, 3)
    assert story.fail((0, 1)) == {0, 1}
    story.roster.step_passed(story.members, replay=False)
    assert [story.fail((0, 1)) for _ in range(2)] == [{0, 1}, {0, 2}]


@pytest.mark.parametrize("seed", range(60))
def test_the_largest_set_of_machines_that_reach_each_other_is_found(seed):
    random = Random(seed)
    agents, density = random.randint(3, 9), random.random()
    bad = [link for link in combinations(range(agents), 2) if random.random() < density]
    random.shuffle(bad)
    largest = max(
        size
        for size in range(1, agents + 1)
        for ids in combinations(range(agents), size)
        if not {*bad} & {*combinations(ids, 2)}
    )
    assert len(Story(largest, agents).settle(bad, len(bad) + 2)) == largest


def test_links_that_have_healed_are_tried_again_when_no_view_can_avoid_them():
    story = Story(2, 3)
    for link in (0, 1), (0, 1), (0, 2), (1, 2):
        story.fail(link)
    assert story.settle([(0, 1), (1, 2)], 3) == {0, 2}


def test_a_link_is_forgotten_when_a_step_has_passed_with_both_its_ends():
    story = Story(2, 3)
    assert story.settle([(0, 1)], 3) == {0, 2}
    story.grows_after(0.1)
    del story.all[2]
    story.hear(after_s=TIMEOUT_S)
    assert story.fail() == {0, 1}
    story.grows_after(0.1)
    story.all.append(Machine(3, "m3:1", 1, "m3"))
    assert story.fail() == {0, 1}


@pytest.mark.parametrize("keeper", [0, 1])
def test_the_end_of_a_bad_link_that_has_the_checkpoint_stays(keeper):
    story = Story(2, 3)
    story.keeper = keeper
    assert story.settle([(0, 1)], 3) == {keeper, 2}


def test_a_large_job_keeps_the_larger_side_of_a_partition():
    story = Story(64, 64, least=2)
    links = [(a, b) for a in range(24) for b in range(24, 64)]
    story.fail(*links)
    assert story.fail(*links) == set(range(24, 64))


def test_machines_stay_out_for_thirty_time_outs_and_longer_each_time_that_only_a_replay_passed():
    story = Story(3, 3, least=2)
    for kept, replay in (30, False), (30, True), (60, True), (120, False), (30, False):
        story.members = tuple(story.all)
        assert len(story.settle([(1, 2)], 3)) == 2
        assert not story.grows_after(0.1, replay=True)
        assert not story.grows_after(kept - 1, replay=replay)
        assert story.grows_after(2, replay=replay)


def test_a_slow_machine_is_not_swapped_for_one_that_cannot_reach_the_others():
    story = Story(2, 3)
    assert story.settle([(0, 1)], 3) == {0, 2}
    assert not story.roster.replace_slow(story.members[1:], story.members)
