"""The search against model networks, where a step takes as long as its busiest link or machine."""

import random
from collections import Counter
from statistics import mean

import pytest

from samestep.core.reduce.teams import Schedule
from samestep.protocol.leader.steps.routing import candidates
from samestep.protocol.leader.steps.routing.search import Search, Times

ZONES = ("",) * 64
DIRECT, HALVES = Schedule(64), Schedule(32)


def network(crossing_s=0.0, *, rack=32):
    """Racks with one link each. As measured, narrow teams are slower where no link binds."""

    def crossings(schedule):
        width = schedule.team if schedule.in_pairs or schedule.team > rack else 64
        groups = max(width // rack, 1)
        inside = rack if schedule.team > rack else max(rack // schedule.team, 1)
        return max(2 * inside * (1 - 1 / groups), 1)

    def seconds(best, trial):
        mix = {best: 1.0}
        if trial:
            mix = {best: 1 - 1 / trial.parts, trial.schedule: 1 / trial.parts}
        flat = sum(part * 0.5 * (64 / each.team) ** 0.25 for each, part in mix.items())
        return max(flat, crossing_s * sum(part * crossings(each) for each, part in mix.items()))

    return seconds


def started(zones=ZONES, remembered=None):
    search = Search()
    search.enter_view(zones, remembered, same_machines=False)
    return search


def run(search, seconds, steps, *, noise=0.0, compute_s=0.0, seed=0):
    times, draw = [], random.Random(seed)
    for _ in range(steps):
        wait_s = seconds(search.best, search.trial) * draw.lognormvariate(0, noise)
        times.append(wait_s + compute_s * draw.uniform(0.5, 1.5))
        search.learn(Times(times[-1], wait_s))
    return times


def test_a_flat_network_gets_the_direct_exchange_at_once():
    search = started()
    assert search.best == candidates.safe(64)
    assert run(search, network(), 11)[-1] == 0.5
    assert mean(run(search, network(), 3000)) < 1.01 * 0.5
    assert search.best == DIRECT


@pytest.mark.parametrize("crossing_s", [0.1, 0.54, 20.0])
@pytest.mark.parametrize("rack", [16, 32])
def test_a_narrow_link_gets_teams_that_spare_it_and_no_trial_is_ruinous(crossing_s, rack):
    search, seconds = started(), network(crossing_s, rack=rack)
    fastest = min(seconds(Schedule(team), None) for team in (4, 8, 16, 32, 64))
    times = run(search, seconds, 3000)
    assert seconds(search.best, None) == fastest
    assert max(times) < 5 * times[0]
    assert mean(times) < 1.03 * fastest


@pytest.mark.parametrize("compute_s", [0.0, 3.0])
def test_noise_seldom_misleads_it(compute_s):
    found = Counter()
    for seed in range(30):
        search = started()
        run(search, network(), 400, noise=0.1, compute_s=compute_s, seed=seed)
        found[search.best] += 1
    assert found[DIRECT] >= 27
    assert found.keys() <= {DIRECT, HALVES}


def test_it_looks_again_when_a_link_narrows_and_when_it_widens():
    search = started()
    run(search, network(), 1000)
    assert run(search, network(1.0), 4)[-1] == 1.0
    run(search, network(1.0), 300)
    run(search, network(), 600)
    assert search.best == DIRECT


def test_a_job_that_hardly_waits_makes_no_trial():
    search = started()
    for _ in range(500):
        search.learn(Times(10.0, 0.1))
        assert search.trial is None


def test_a_fault_or_a_new_leader_loses_nothing():
    search, seconds = started(), network(0.1)
    run(search, seconds, 1000)
    assert search.best == HALVES
    search.enter_view(ZONES, None, same_machines=False)
    for each in search, started(remembered=HALVES):
        assert set(run(each, seconds, 20)) == {seconds(HALVES, None)}


def test_a_rival_during_whose_trials_views_keep_ending_is_given_up():
    search, tried = started(), []
    for _ in range(3):
        while search.trial is None:
            search.learn(Times(1.0, 1.0))
        tried.append(search.trial.schedule)
        search.enter_view(ZONES, None, same_machines=True)
    assert tried == [HALVES, HALVES, DIRECT]


def test_a_job_that_grows_keeps_to_narrow_teams_until_it_has_probed():
    search = started(("",) * 8)
    run(search, network(), 100)
    search.enter_view(ZONES, None, same_machines=False)
    assert max(run(search, network(1.0), 50)) < 5


def test_a_new_machine_behind_a_narrow_link_is_noticed():
    search = started()
    run(search, network(), 1000)
    search.enter_view((*ZONES[1:], "far"), None, same_machines=False)
    assert run(search, network(1.0), 14)[-1] == 1.0


def test_a_small_job_that_mostly_computes_goes_direct_within_a_few_steps():
    search = started(("",) * 10)
    run(
        search,
        lambda best, trial: 0.3 - (trial.schedule if trial else best).team / 200,
        7,
        compute_s=1,
    )
    assert search.best == Schedule(16)


@pytest.mark.parametrize("real", [True, False])
def test_a_border_that_is_suspected_is_tried_at_once_and_kept_only_if_it_helps(real):
    search, flat = started(), network()

    def seconds(best, trial):
        parted = (trial.schedule if trial and trial.parts == 1 else best).borders == (21,)
        return flat(best, trial) * (1 if parted == real else 2)

    run(search, seconds, 100)
    search.borders = (21,)
    run(search, seconds, 25)
    assert search.best.borders == ((21,) if real else ())
    assert started(remembered=search.best).borders == search.best.borders


def test_a_border_between_the_best_teams_needs_no_trial():
    search, seconds = started(), network(0.5)
    run(search, seconds, 1000)
    search.borders = (32,)
    search.learn(Times(0.6, 0.6))
    assert (search.best, search.trial) == (Schedule(32, borders=(32,)), None)
