"""A follower may owe passes, whatever it has told the leader."""

import pytest

from samestep.core.entries import Machine, Policy, Settings, Start, StateSource, View
from samestep.core.messages.agents import Activity, Heartbeat, Trust
from samestep.protocol.history import History
from samestep.protocol.leader.membership.cover import Cover
from samestep.protocol.leader.membership.roster import Roster

START = Start(Settings("corpus", 1, ((0, 8),), 4, 1, False), 9, "", (), "", {}, balance=True)
OLD, NEW = Machine(1, "a:1", 1, "a"), Machine(2, "b:1", 1, "b")


def hear(roster, machine, trust, view=2, **news):
    number = roster.heartbeats[machine.id].number + 1 if machine.id in roster.heartbeats else 1
    roster.hear(Heartbeat(machine, roster.policy, number, (1, 1), view, trust=(trust,), **news), 0)


def in_second_view(behind):
    history, roster = History(), Roster(0.0, Policy(2))
    history.start, history.cursor = START, 3
    hear(roster, OLD, Trust.TRUSTED)
    cover = Cover(history, roster)
    view = View(2, (OLD, NEW), 3, StateSource.LIVE, None, (), (), (), "", 0.0, behind=behind)
    cover.enter_view(view, needs_all=False)
    return cover, history, roster


@pytest.mark.parametrize(
    ("news", "age_s"),
    [
        pytest.param({}, 0, id="it is starting"),
        pytest.param({"view": 1}, 0, id="it said so in another view"),
        pytest.param({}, 4, id="it said so long ago"),
        pytest.param({"activity": Activity(joining=True)}, 0, id="it is about to get one"),
    ],
)
def test_a_follower_that_reported_no_state(news, age_s):
    cover, _, roster = in_second_view(behind=(NEW.id,))
    hear(roster, NEW, Trust.NO_STATE, **news)
    roster.expire(age_s)
    assert cover.following == (NEW.id,) and NEW.id in roster.heartbeats
    assert cover.owes_passes


def test_a_follower_that_has_voted_owes_passes_whatever_its_last_heartbeat_said():
    cover, history, roster = in_second_view(behind=())
    hear(roster, NEW, Trust.NO_STATE)
    history.cursor = 4
    cover.plan_step(4, 100, needs_all=False, recall=False)
    cover.next_step(4)
    assert cover.following == (NEW.id,)
    assert cover.owes_passes
