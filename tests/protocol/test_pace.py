"""The leader's choice of counts and of swaps, against machines whose speeds are known."""

import numpy as np
import pytest

from samestep.core.entries import Machine, StateSource, View
from samestep.protocol.leader.pace import Pace


def play(slowness, *, workers, slots, balance, cores=None, noise=0.0, steps=120, seed=0):
    """Returns the pace afterwards, and each step's time. A slot usually takes a second."""
    machines = tuple(Machine(at, f"m{at}", workers, f"home{at}") for at in range(len(slowness)))
    pace, draw, took = Pace(), np.random.default_rng(seed), []
    pace.enter_view(View(1, machines, 0, StateSource.FRESH, None, (), (), (), "", 0.0))
    for _ in range(steps):
        counts = np.array(pace.counts or [slots // len(machines)] * len(machines))
        rounds = np.ceil(counts / (cores or workers))
        busy = rounds * slowness * draw.lognormal(0, noise, len(machines))
        took.append(busy.max() + 0.1)
        pace.learn(dict(enumerate(busy)), took[-1], 0.1, sum(took), slots=slots, balance=balance)
    return pace, took


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("slots", [512, 4096])
def test_balance_costs_nothing_on_noisy_machines(slots, seed):
    slowness = np.random.default_rng(seed).lognormal(0, 0.12, 64)
    job = {"workers": 8, "slots": slots, "noise": 0.12, "seed": seed}
    balanced, fixed = (sum(play(slowness, balance=on, **job)[1]) for on in (True, False))
    assert balanced <= 1.01 * fixed


@pytest.mark.parametrize("seed", range(10))
def test_a_steadily_slow_machine_gives_slots_away_despite_noise(seed):
    job = {"workers": 2, "slots": 256, "noise": 0.05, "seed": seed}
    _, took = play([1] * 7 + [4], balance=True, **job)
    evenly_s = 256 / 2 / 7.25
    assert np.median(took[20:]) < 1.25 * evenly_s


@pytest.mark.parametrize("seed", range(10))
def test_only_a_machine_that_holds_the_job_up_is_swapped(seed):
    job = {"workers": 8, "slots": 512, "balance": False, "noise": 0.05, "seed": seed}
    pace, _ = play([1] * 63 + [2], **job)
    assert [machine.id for machine in pace.to_swap(np.inf)] == [63]


def test_a_slow_machine_stays_if_the_steps_would_end_as_late_without_it():
    machines = tuple(Machine(at, f"m{at}", 1, f"home{at}") for at in range(8))
    pace = Pace()
    pace.enter_view(View(1, machines, 0, StateSource.FRESH, None, (), (), (), "", 0.0))
    for step in range(40):
        busy = dict.fromkeys(range(7), 1.0) | {7: 1.5, step % 7: 1.6}
        pace.learn(busy, 1.7, 0.1, 1.7 * step, slots=8, balance=False)
    assert list(pace.slow) == [7]
    assert not pace.to_swap(np.inf)


def test_with_one_slot_for_each_worker_a_very_slow_machine_still_gives_some_away():
    job = {"workers": 8, "slots": 64, "balance": True}
    _, took = play([1] * 7 + [4], cores=4, **job)
    assert took[-1] < 0.6 * took[0]
    _, took = play([1] * 7 + [4], cores=8, **job)  # Nothing can gain here, so few trials follow.
    assert np.mean(took) <= 1.01 * took[0]


@pytest.mark.parametrize(("well_steps", "swaps"), [(0, 2), (30, 5)])
def test_a_place_is_left_alone_only_while_its_new_machines_stay_slow(well_steps, swaps):
    machines = tuple(Machine(at, f"m{at}", 1, f"home{at}") for at in range(3))
    pace, made = Pace(), 0
    pace.enter_view(View(1, machines, 0, StateSource.FRESH, None, (), (), (), "", 0.0))
    for _ in range(5):
        for slowness in [1.0] * well_steps + [4.0] * 30:
            pace.learn({0: 1.0, 1: 1.0, 2: slowness}, slowness, 0.1, 0.0, slots=3, balance=False)
        if leaving := pace.to_swap(np.inf):
            pace.swapped(leaving)
            made += 1
    assert made == swaps
