"""No process polls through a step of ordinary length, or on a crowded machine."""

from types import SimpleNamespace

import pytest

from samestep.system import polling

TURN_S = 0.0001
ROOM = 4  # Threads, on twice as many cores.


class Core:
    """A clock, a scheduler and an event loop."""

    def __init__(self):
        self.now, self.runnable, self.due = 100.0, 1, []
        self.call_soon = self.due.append

    def awake_s(self, seconds):
        """Lets time pass, and says for how much of it the loop polled."""
        turns = 0
        for _ in range(round(seconds / TURN_S)):
            if self.due:
                self.due.pop()()
            assert len(self.due) <= 1
            turns += len(self.due)
            self.now += TURN_S
        return turns * TURN_S


@pytest.fixture
def core(monkeypatch):
    core = Core()
    monkeypatch.setattr(polling, "time", SimpleNamespace(monotonic=lambda: core.now))
    system = SimpleNamespace(sched_getaffinity=lambda _: range(2 * ROOM))
    monkeypatch.setattr(polling, "os", system)
    monkeypatch.setattr(polling, "_runnable_threads", lambda: core.runnable)
    core.busy_poll = polling.BusyPoll(core)
    return core


def steps(core, seconds, count):
    awake_s = 0.0
    for _ in range(count):
        core.busy_poll.step_passed()
        awake_s += core.awake_s(seconds)
    return awake_s


def test_ordinary_steps_are_slept_through(core):
    assert steps(core, 0.0125, 20) == 0


def test_polling_ends_soon_after_the_short_steps_do(core):
    assert steps(core, 0.001, 11) == pytest.approx(0.01)
    assert core.awake_s(1) <= polling.SHORT_STEP_S


def test_polling_ends_when_a_thread_has_work(core):
    steps(core, 0.001, 5)
    core.busy_poll.rest()
    assert core.awake_s(0.001) == 0


def test_a_crowded_machine_is_left_alone_until_it_has_room(core):
    core.runnable = ROOM + 1
    assert steps(core, 0.001, 100) == 0
    core.runnable = ROOM
    assert steps(core, 0.001, 100) > 0.099


def test_polling_ends_at_once_when_the_machine_gets_crowded(core):
    steps(core, 0.001, 5)
    core.runnable = ROOM + 1
    assert core.awake_s(0.005) <= 2 * TURN_S


def test_no_part_of_a_step_is_polled_through_if_threads_queue_in_another(core):
    awake_s = 0.0
    for _ in range(20):
        core.runnable = 2 * ROOM + 1
        awake_s += steps(core, 0.001, 2)
        core.runnable = 1
        awake_s += steps(core, 0.001, 3)
    assert awake_s < 0.03


def test_a_thread_that_only_passes_by_costs_little_polling(core):
    awake_s = 0.0
    for _ in range(10):
        core.runnable = ROOM + 1
        awake_s += steps(core, 0.001, 1)
        core.runnable = ROOM
        awake_s += steps(core, 0.001, 9)
    assert awake_s > 0.08


def test_the_load_counts_the_thread_that_asks():
    assert polling._runnable_threads() >= 1
