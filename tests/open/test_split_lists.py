"""A host restarts while a dead one still has its seat. The simulator gives one verdict a seed."""

import pytest

from tests.open.expected import expect, open_bug
from tests.simulation.launches import Job
from tests.simulation.world import World


def commits_again(seed, hosts):
    """Host c of a,b,c dies, and d takes its place. Then a restarts with these `hosts`."""
    job = Job(World(seed), "abcd")
    job.launch("abc", "abc")
    assert job.goes_on()
    job.kill("ca")
    job.world.run(1)
    job.launch("a", hosts)
    job.launch("d", "abd")
    goal = len(job.reported) + 3
    return job.world.run(30, lambda: len(job.reported) >= goal)


@pytest.mark.parametrize("seed", range(3))
def test_two_ledgers_of_three_elect_with_their_old_list(seed):
    assert commits_again(seed, "abc")


@open_bug("new-list-splits-the-majority")
@pytest.mark.parametrize("seed", range(3))
def test_two_ledgers_of_three_elect_though_one_host_has_the_new_list(seed):
    expect(commits_again(seed, "abd"))
