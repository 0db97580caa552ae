"""A long wait for bytes that keep coming is nobody's fault."""

from samestep.core.entries import Machine, Policy
from samestep.core.messages.agents import Activity, Heartbeat, LoopProgress
from samestep.protocol.leader.steps.deadlines import Deadlines

POLICY = Policy(machines=2, deadline_s=60, machine_timeout_s=10)


def review(deadlines, *conditions):
    heartbeats = [
        Heartbeat(Machine(agent, "", 1, ""), POLICY, 1, (1, 1), 1, activity=Activity(**condition))
        for agent, condition in enumerate(conditions)
    ]
    missed = deadlines.review(heartbeats, POLICY, everyone=True, cold=False)
    return missed and missed.reason


def idle(waited_s):
    return {"idle": True, "waited_s": waited_s}


def test_a_job_is_stuck_only_if_no_machine_has_received_anything():
    assert not review(Deadlines(), idle(500), idle(19))
    assert review(Deadlines(), idle(500), idle(21)) == "nothing moved for 20 s"


def test_a_wait_on_a_machine_whose_workers_have_exited_is_given_up():
    """That machine reports no failed link, so the state that it owes may never come."""
    done = Heartbeat(Machine(0, "", 1, ""), POLICY, 1, (1, 1), 1, loop=LoopProgress(exited=True))
    for waited_s, reason in (19, None), (21, "nothing moved for 20 s"):
        activity = Activity(joining=True, **idle(waited_s))
        waiting = Heartbeat(Machine(1, "", 1, ""), POLICY, 1, (1, 1), 1, activity=activity)
        missed = Deadlines().review([done, waiting], POLICY, everyone=True, cold=False)
        assert (missed and missed.reason) == reason


def test_a_rank_gets_its_whole_deadline_after_a_long_transfer():
    deadlines = Deadlines()
    assert not review(deadlines, idle(500), {})
    assert not review(deadlines, idle(559), {"busy": (1,)})
    assert review(deadlines, idle(561), {"busy": (1,)}) == "ranks 1 missed the deadline of 60 s"


def test_a_wait_that_is_over_excuses_nothing_in_the_next():
    deadlines = Deadlines()
    assert not review(deadlines, idle(500), {})
    assert not review(deadlines, idle(0.5), {"busy": (1,)})
    assert review(deadlines, idle(61), {"busy": (1,)}) == "ranks 1 missed the deadline of 60 s"


def evaluating(quiet_s, **more):
    return {"evaluating": (0,), "unhurried": True, "quiet_s": quiet_s, **more}


def test_a_lone_evaluation_is_given_up_only_if_it_ends_no_part_for_30_deadlines():
    waiting = {**idle(9000), "quiet_s": 9000}
    assert not review(Deadlines(), evaluating(1799), waiting)
    assert review(Deadlines(), evaluating(1801), waiting) == "ranks 0 were silent for 1800 s"


def test_an_unhurried_rank_is_named_and_never_given_up():
    deadlines, unhurried = Deadlines(), {"exempt": (1,), "unhurried": True, "quiet_s": 9000}
    assert not review(deadlines, evaluating(9000), unhurried)
    assert deadlines.waiting_for.startswith("ranks 0-1, silent")


def test_ranks_that_keep_at_work_get_ten_times_as_long_since_they_may_spin():
    def at_work(quiet_s, worked_s):
        return review(Deadlines(), {"busy": (0,), "quiet_s": quiet_s, "worked_s": worked_s})

    assert not at_work(17_999, 17_999) and not at_work(5000, 3201)
    assert at_work(5000, 3199) == "ranks 0 were silent for 1800 s"
    assert at_work(18_001, 18_001) == "ranks 0 were silent for 18000 s"
