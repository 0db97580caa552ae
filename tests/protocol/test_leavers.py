"""`drain` takes no agent's absence from a status for its departure."""

import pytest

from samestep.coordinator.status import recorded
from samestep.core.errors import DataError, Unavailable
from samestep.core.messages.agents import Drain
from samestep.core.messages.status import AgentStatus
from samestep.protocol.history import History
from samestep.protocol.leavers import Leavers


def agent(id_="1", *, leaving=False):
    return AgentStatus(id_, 1, f"a:{id_}", "a:/job", 1, spare=False, leaving=leaving)


def status(*agents, state="running", last_copies=()):
    found = recorded(History())
    found.state, found.agents, found.last_copies = state, list(agents), dict(last_copies)
    return found


@pytest.fixture
def leavers():
    return Leavers(Drain("a:1", 30), status(agent()), 0, patience_s=10)


def test_an_agent_that_the_leader_saw_off_has_left_though_another_has_its_folder(leavers):
    assert leavers.review(status(agent()), 0) == [agent()]
    assert leavers.review(status(agent("2"), last_copies={"1": ()}), 1) is None


def test_an_agent_that_falls_silent_with_no_notice_has_not_left(leavers):
    assert leavers.review(status(), 9) == []
    with pytest.raises(Unavailable, match="a:1 fell silent"):
        leavers.review(status(), 10)


def test_a_successor_gets_the_notice_that_its_predecessor_missed(leavers):
    assert leavers.review(status(), 9) == []
    assert leavers.review(status(agent("2")), 20) == [agent("2")]
    assert leavers.review(status(), 21) == []
    with pytest.raises(DataError, match="keep the folder a:/job"):
        leavers.review(status(last_copies={"2": (4,)}), 22)


def test_a_new_leader_gets_time_to_hear_from_the_leaver(leavers):
    assert leavers.review(status(agent(leaving=True), last_copies={"1": (4,)}), 50) == []
    assert leavers.review(status(), 59) == []
    assert leavers.review(status(agent(leaving=True), last_copies={"1": ()}), 70) == []
    assert leavers.review(status(), 79) == []
    assert leavers.review(status(), 80) is None


def test_all_leave_at_the_end_of_the_job(leavers):
    assert leavers.review(status(state="finished"), 1) is None
