"""No process polls through a step of ordinary length, or on a core that another wants."""

from types import SimpleNamespace

import pytest

from samestep.system import polling

TURN_S = 0.0001


class Core:
    """A clock, a scheduler and an event loop."""

    def __init__(self):
        self.now, self.switches, self.wanted, self.due = 100.0, 0, False, []
        self.call_soon = self.due.append

    def offer(self):
        self.switches += self.wanted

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
    monkeypatch.setattr(polling, "os", SimpleNamespace(sched_yield=core.offer))
    monkeypatch.setattr(polling, "getrusage", lambda _: SimpleNamespace(ru_nivcsw=core.switches))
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


def test_a_wanted_core_is_left_alone_and_tried_again_later(core):
    core.wanted = True
    assert steps(core, 0.001, 100) == 0
    assert core.switches <= 5
    core.wanted = False
    assert steps(core, 0.001, 100) > 0.07


def test_a_thread_that_only_passes_by_costs_little_polling(core):
    awake_s = 0.0
    for _ in range(10):
        core.wanted = True
        awake_s += steps(core, 0.001, 1)
        core.wanted = False
        awake_s += steps(core, 0.001, 9)
    assert awake_s > 0.08
