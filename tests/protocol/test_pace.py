"""The leader's choice of counts and of swaps, against machines whose speeds are known."""

import numpy as np
import pytest
from msgspec.structs import replace

from samestep.core.entries import Machine, Pacing, StateSource, View
from samestep.protocol.leader.steps.pace import Pace

SEEDS = [0, 1, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 10))]


def view_of(count, workers=1, cores=0):
    ids = range(count)
    machines = tuple(Machine(at, f"m{at}", workers, f"home{at}", cores=cores) for at in ids)
    return View(1, machines, 0, StateSource.FRESH, None, (), (), (), "", 0.0)


def pace_of(view, known=None):
    pace = Pace(known or Pacing())
    pace.enter_view(view)
    return pace


class Fleet:
    """A slot usually takes a second. The workers may have `true_cores` to compute on."""

    def __init__(
        self, count, *, workers, slots, balance, cores=0, true_cores=0, noise=0, vector_s=0, seed=0
    ):
        self.view, self.slots, self.balance = view_of(count, workers, cores), slots, balance
        self.pace, self.now = pace_of(self.view), 0.0
        self._workers, self._cores = workers, true_cores or cores or workers
        self._vector_s = vector_s  # Each further one holds its sender up for so long.
        self._noise, self._draw = noise, np.random.default_rng(seed)

    def play(self, slowness, steps=120):
        """Returns each step's time."""
        took = []
        for _ in range(steps):
            counts = np.array(self.pace.counts or [self.slots // len(slowness)] * len(slowness))
            assert counts.sum() == self.slots
            rounds = np.maximum(np.ceil(counts / self._workers), counts / self._cores)
            busy = rounds * slowness * self._draw.lognormal(0, self._noise, len(slowness))
            further = np.bitwise_count(counts).clip(1) - 1
            took.append((busy + self._vector_s * further).max() + 0.1)
            self.now += took[-1]
            exchange_s = 0.1 + 2 * self._vector_s
            options = {"slots": self.slots, "balance": self.balance}
            self.pace.learn(dict(enumerate(busy)), took[-1], exchange_s, self.now, **options)
        return took


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("spread", [0, 0.12])
@pytest.mark.parametrize("slots", [512, 4096])
def test_balance_costs_nothing_on_noisy_machines(slots, spread, seed):
    slowness = np.random.default_rng(seed).lognormal(0, spread, 64)
    job = {"workers": 8, "slots": slots, "noise": 0.12, "seed": seed}
    balanced, fixed = (sum(Fleet(64, balance=on, **job).play(slowness)) for on in (True, False))
    assert balanced <= 1.01 * fixed


@pytest.mark.parametrize("seed", SEEDS)
def test_one_slot_for_each_worker_is_enough_where_workers_share_cores(seed):
    slowness = np.random.default_rng(seed).lognormal(0, 0.15, 64)
    job = {"workers": 8, "cores": 4, "slots": 512, "noise": 0.09, "seed": seed}
    balanced, fixed = (Fleet(64, balance=on, **job).play(slowness, 60) for on in (True, False))
    assert sum(balanced[10:]) < 0.95 * sum(fixed[10:])


@pytest.mark.parametrize("seed", range(10))
def test_a_steadily_slow_machine_gives_slots_away_despite_noise(seed):
    took = Fleet(8, workers=2, slots=256, balance=True, noise=0.05, seed=seed).play([1] * 7 + [4])
    evenly_s = 256 / 2 / 7.25
    assert np.median(took[5:]) < 1.25 * evenly_s


@pytest.mark.parametrize("machines", [2, 8, 200])
def test_a_machine_is_relieved_after_two_slow_steps_and_taken_back_as_soon(machines):
    fleet = Fleet(machines, workers=2, slots=32 * machines, balance=True, noise=0.02)
    well, slow = [1] * machines, [1] * (machines - 1) + [4]
    usual_s = np.median(fleet.play(well, 10))
    assert max(fleet.play(slow, 10)[2:]) < 1.25 * usual_s * machines / (machines - 0.75)
    assert max(fleet.play(well, 10)[2:]) < 1.15 * usual_s


def test_a_slow_machine_is_found_although_another_is_replaced_before_every_step():
    fleet, took = Fleet(8, workers=2, slots=256, balance=True, noise=0.02), []
    for number in range(10, 18):
        first, *others = fleet.view.machines
        machines, live = (replace(first, id=number), *others), StateSource.LIVE
        fleet.view = replace(fleet.view, machines=machines, source=live, planned=True)
        fleet.pace.enter_view(fleet.view)
        took += fleet.play([3] + [1] * 6 + [4], 1)  # A newcomer's first step is a cold one.
    assert took[0] > 60 and min(fleet.pace.counts) == fleet.pace.counts[7] < 12
    assert fleet.pace.counts[0] >= 32


def test_a_machine_that_turns_slow_does_not_wait_for_the_trial_of_others_counts():
    fleet = Fleet(32, workers=1, slots=288, balance=True, noise=0.01)
    fleet.play([1] * 32, 10)
    fleet.play([1] * 31 + [1.5], 2)
    place = fleet.pace.counts.index(9)
    fleet.play([2 if at == place else 1 for at in range(31)] + [1.5], 2)
    assert fleet.pace.counts[place] <= 6 and fleet.pace.counts[31] <= 7


def test_a_planned_view_that_made_no_step_leaves_nothing_for_a_smaller_one():
    pace = pace_of(view_of(2))
    pace.enter_view(replace(view_of(4), source=StateSource.LIVE, planned=True))
    pace.enter_view(view_of(2))
    pace.links.has_news = True
    pace.learn({0: 1.0, 1: 1.0}, 1.1, 0.1, 0, slots=4, balance=True)
    assert not pace.slow


def test_one_slow_step_moves_nothing():
    fleet = Fleet(8, workers=2, slots=256, balance=True)
    for _ in range(5):
        assert set(fleet.play([1] * 8, 6)) == {16.1}
        fleet.play([1] * 7 + [4], 1)


def test_a_new_leader_knows_the_slow_machine_and_the_counts():
    fleet, slowness = Fleet(8, workers=2, slots=256, balance=True, noise=0.02), [1] * 7 + [4]
    before_s = fleet.play(slowness, 10)[-1]
    fleet.pace = pace_of(fleet.view, fleet.pace.known)
    assert fleet.pace.was_slow() == [7]
    assert max(fleet.play(slowness, 10)) < 1.1 * before_s


def test_with_one_slot_for_each_worker_a_very_slow_machine_gives_all_away_until_it_is_well():
    fleet = Fleet(8, workers=8, slots=64, balance=True)
    assert np.mean(fleet.play([1] * 7 + [4], 300)) < 0.53 * 4.1
    assert fleet.play([1] * 8)[-1] == 1.1


def test_counts_that_make_the_steps_longer_are_dropped():
    """The workers wait for something else than their cores, so a ninth slot takes a whole round."""
    fleet = Fleet(8, workers=8, cores=4, true_cores=8, slots=64, balance=True)
    took = fleet.play([1] * 7 + [1.5], 500)
    assert max(took) > took[0] and np.mean(took) < 1.02 * took[0]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("balance", [False, True])
def test_only_a_machine_that_is_slow_is_swapped(balance, seed):
    fleet = Fleet(64, workers=8, slots=4096, balance=balance, noise=0.05, seed=seed)
    fleet.play([1] * 63 + [2], 30)
    assert [machine.id for machine in fleet.pace.to_swap(np.inf)] == [63]


def test_a_slow_machine_stays_if_the_steps_would_end_as_late_without_it():
    pace = pace_of(view_of(8))
    for step in range(40):
        busy = dict.fromkeys(range(7), 1.0) | {7: 1.5, step % 7: 1.6}
        pace.learn(busy, 1.7, 0.1, 1.7 * step, slots=8, balance=False)
    assert list(pace.slow) == [7]
    assert not pace.to_swap(np.inf)


@pytest.mark.parametrize(("well_steps", "swaps"), [(0, 2), (30, 5)])
def test_a_place_is_left_alone_only_while_its_new_machines_stay_slow(well_steps, swaps):
    fleet, made = Fleet(3, workers=1, slots=3, balance=False), 0
    for _ in range(5):
        fleet.play([1, 1, 1], well_steps)
        fleet.play([1, 1, 4], 30)
        if leaving := fleet.pace.to_swap(np.inf):
            fleet.pace.swapped(leaving)
            made += 1
    assert made == swaps


def test_after_a_resize_the_known_speeds_count_at_once():
    fleet = Fleet(8, workers=2, slots=256, balance=True, noise=0.02)
    fleet.play([4] + [1] * 7, 10)
    assert fleet.pace.loads[0] > 2 * max(fleet.pace.loads[1:])
    fleet.pace.enter_view(view_of(7, workers=2))
    fleet.pace.fit_counts(256, ())
    assert sum(fleet.pace.counts) == 256 and fleet.pace.counts[0] < 12


@pytest.mark.parametrize("seed", SEEDS)
def test_balance_costs_nothing_where_a_further_vector_takes_as_long_as_a_slot(seed):
    slowness = np.random.default_rng(seed).lognormal(0, 0.15, 32)
    job = {"workers": 8, "cores": 4, "slots": 256, "noise": 0.09, "vector_s": 0.8, "seed": seed}
    balanced, fixed = (Fleet(32, balance=on, **job).play(slowness) for on in (True, False))
    assert sum(balanced) < 1.01 * sum(fixed)


@pytest.mark.parametrize("is_slow", [False, True])
def test_a_machine_that_seems_slow_with_few_slots_is_tried_with_its_share_before_a_swap(is_slow):
    """Each step costs a worker three slots' time besides its slots. One machine stalls twice."""
    pace, swaps = pace_of(view_of(4)), 0
    for step in range(60):
        counts = np.array(pace.counts or [4] * 4)
        busy = (3 + counts) * [1, 1, 1, 2 if step in (5, 6) or is_slow else 1]
        pace.learn(dict(enumerate(busy)), busy.max(), 0, 10 * step, slots=16, balance=True)
        if (slow := pace.to_swap(np.inf)) and pace.are_proven_slow(slow):
            swaps += 1
    assert bool(swaps) == is_slow
    assert is_slow or not (pace.slow or pace.counts)
