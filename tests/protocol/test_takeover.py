"""When a follower takes the lead for an agent that keeps calling it."""

import pytest

from samestep.core.entries import Machine, Policy, StateSource, View
from samestep.core.messages.agents import Heartbeat
from samestep.protocol.consensus import Lead
from samestep.protocol.history import History
from samestep.protocol.leader.membership.takeover import Takeover

MEMBER, SPARE = Machine(1, "a:1", 1, "a"), Machine(2, "b:1", 1, "b")
NEVER = 99


@pytest.mark.parametrize(
    ("me", "leader", "caller", "is_heard", "lacks_from", "timeouts"),
    [
        ("y", "x", MEMBER, True, NEVER, 2),
        ("z", "x", MEMBER, True, NEVER, 2.5),
        ("z", "y", MEMBER, True, NEVER, 2),
        ("x", "y", MEMBER, True, NEVER, 2.5),
        ("y", "x", MEMBER, False, NEVER, None),
        ("y", "x", MEMBER, False, 1, 2),
        ("y", "x", SPARE, True, NEVER, None),
        ("y", "x", SPARE, True, 10, 10),
        ("z", "x", SPARE, True, 10, 10.5),
    ],
)
def test_the_next_after_the_leader_goes_first(me, leader, caller, is_heard, lacks_from, timeouts):
    history, policy = History(), Policy(1, machine_timeout_s=1)
    history.apply(0, View(1, (MEMBER,), 0, StateSource.FRESH, None, (), (), (), "", 0))
    takeover, call = Takeover(history, me, "zyx"), Heartbeat(caller, policy, 1, (1, 1), 1)
    times = (tenths / 10 for tenths in range(200))
    due = (x for x in times if takeover.hear(call, Lead(leader, is_heard, x >= lacks_from), x))
    assert next(due, None) == (timeouts and pytest.approx(timeouts, abs=0.11))
