"""Which machines the leader chooses for the next view."""

import pytest

from samestep.core.entries import Machine, Policy, Settings, Start
from samestep.core.messages.agents import Heartbeat, Process
from samestep.protocol.leader.membership.roster import Roster

START = Start(Settings("corpus", 1, ((0, 8),), None, 1, False), 9, "", (), "", {})
A, B = Machine(1, "a:1", 2, "a"), Machine(2, "b:1", 2, "b")
SMALL, EQUAL = Machine(3, "c:1", 1, "c"), Machine(4, "d:1", 2, "d")
SMALLER_B = Machine(5, "b:2", 1, "b")
WAITS = "1 more of 2 machines, with --workers 2 so that no bit changes"


def hear(roster, *machines, now=20.0):
    """By then a machine that was never heard is lost."""
    for machine in machines:
        start = START if machine in (A, B) else None
        number = roster.heartbeats[machine.id].number + 1 if machine.id in roster.heartbeats else 1
        roster.hear(Heartbeat(machine, roster.policy, number, (1, 1), 1, start=start), now)
    roster.expire(now)


@pytest.mark.parametrize(
    ("spares", "chosen"),
    [
        ([SMALL, EQUAL], (A, EQUAL)),
        ([SMALLER_B, EQUAL], (A, EQUAL)),
        ([SMALL], WAITS),
        ([SMALLER_B], WAITS),
    ],
)
def test_a_lost_machines_place_goes_only_to_one_of_its_size(spares, chosen):
    roster = Roster(0.0, Policy(2))
    hear(roster, *spares, A)
    assert roster.choose_machines((A, B), 2, resize=False) == chosen


@pytest.mark.parametrize("leave", ["slots", "min_machines"])
def test_a_job_that_allows_another_size_still_prefers_the_same(leave):
    roster = Roster(0.0, Policy(2, min_machines=1 if leave == "min_machines" else None))
    roster.fixed_slots = leave == "slots"
    hear(roster, SMALL, A)
    assert roster.choose_machines((A, B), 2, resize=False) == (A, SMALL)
    hear(roster, EQUAL)
    assert roster.choose_machines((A, B), 2, resize=False) == (A, EQUAL)


def test_bad_links_cost_the_last_holder_of_the_state_its_place_only_after_a_time_out():
    roster, spare = Roster(0.0, Policy(2)), Machine(6, "e:1", 2, "e")

    def fail(now):
        for machine, peers in (A, (B.id, spare.id)), (B, ()), (spare, ()):
            news = {"holds": 7 if machine is A else None, "unreachable": peers}
            roster.hear(Heartbeat(machine, roster.policy, now, (1, 1), 1, **news), now)
        roster.expire(now)
        roster.count_bad_links()
        return roster.choose_machines((A, B), 2, resize=False)

    assert [A in fail(now) for now in (20, 21, 22, 29, 31)] == [True] * 4 + [False]


def test_a_spare_that_the_last_leader_found_slow_is_the_last_to_be_used():
    roster, later = Roster(0.0, Policy(2)), Machine(6, "e:1", 2, "e")
    roster.note_slow([EQUAL.id])
    hear(roster, EQUAL, later, A)
    assert roster.choose_machines((A, B), 2, resize=False) == (A, later)


def test_when_every_member_is_lost_only_a_later_agent_may_resume_at_another_size():
    roster = Roster(0.0, Policy(1))
    roster.last_machines = (B,)
    hear(roster, SMALL, B)
    hear(roster, SMALL, now=40.0)
    assert "with --workers 2" in roster.choose_machines((B,), 1, resize=False)
    hear(roster, SMALLER_B, now=40.0)
    assert roster.choose_machines((B,), 1, resize=False) == (SMALLER_B,)


@pytest.mark.parametrize("halted", [False, True])
@pytest.mark.parametrize(
    ("agents", "job", "wanted", "sizes"),
    [
        ([("a", 2), ("spare", 1)], 7, 2, None),
        ([("a", 2), ("spare", 1), ("z", 2)], 7, 2, [2, 2]),
        ([("spare", 1), ("other spare", 1)], 7, 2, None),
        ([("x", 2), ("y", 1)], 0, 2, None),
        ([("a", 2), ("b", 1)], 7, 2, [2, 1]),
        ([("a", 1), ("spare", 1)], 7, 2, [1, 1]),
        ([("x", 1), ("y", 1)], 0, 2, [1, 1]),
        ([("moved a", 1), ("moved b", 1)], 7, 2, [1, 1]),
        ([("spare", 1)], 7, 1, [1]),
        ([("bare x", 1), ("bare y", 1)], 0, 2, None),
        ([("first x", 1), ("first y", 1)], 0, 2, None),
    ],
)
def test_a_resume_keeps_the_size_unless_its_options_differ(halted, agents, job, wanted, sizes):
    roster = Roster(0.0, Policy(wanted))
    roster.last_machines = A, B
    for number, (home, workers) in enumerate(agents, 10):
        machine = Machine(number, home, workers, home)
        crew = 0 if "bare" in home else len(agents) + ("first" in home)
        folder = {"job": job, "was_spare": "spare" in home, "process": Process(crew=crew)}
        roster.hear(Heartbeat(machine, roster.policy, 1, (0, 0), 0, **folder), 20.0)
    roster.expire(25.0)
    chosen = roster.choose_machines(() if halted else (A, B), wanted, resize=False)
    if sizes is None:
        assert "with --workers 2 so that no bit changes" in chosen
    else:
        assert [machine.workers for machine in chosen] == sizes


def test_a_machine_that_was_slow_is_used_again_but_last():
    roster, fresh = Roster(0.0, Policy(2)), Machine(6, "z:1", 2, "z")
    hear(roster, A, B, SMALL, EQUAL)
    assert roster.replace_slow([B], (A, B)) == [B]
    assert roster.choose_machines((A, B), 2, resize=False) == (A, EQUAL)
    assert roster.replace_slow([A], (A, EQUAL)) == [A]
    assert roster.choose_machines((A, EQUAL), 2, resize=False) == (B, EQUAL)
    hear(roster, fresh)
    assert roster.choose_machines((A, EQUAL), 2, resize=False) == (fresh, EQUAL)


def test_a_machine_that_was_only_busy_gets_twice_as_long_until_a_step_passes():
    roster = Roster(0.0, Policy(2))

    def silence_s(since):
        """Hears both machines, and returns how long B may then be silent."""
        hear(roster, A, B, now=since)
        now = since
        while not roster.lost(B):
            now = roster.next_expiry
            hear(roster, A, now=now + 1e-9)
        return round(now - since)

    assert [silence_s(since) for since in (100, 200, 300)] == [10, 20, 40]
    hear(roster, A, B, now=400)
    roster.step_passed([A, B], replay=False)
    assert silence_s(400) == 10


def test_a_resume_keeps_its_options_though_it_was_seated_beside_members_that_had_just_died():
    recorded, asked = Policy(machines=5), Policy(machines=1)
    for enlisted, expected in (False, asked), (True, recorded):
        roster = Roster(0.0)
        me = Machine(1, "a:1", 1, "a")
        roster.hear(Heartbeat(me, asked, 1, (0, 0), 4, enlisted=enlisted), 0.0)
        roster.choose_policy(recorded, members=range(1, 6))
        assert roster.policy == expected


def test_machines_that_are_long_gone_are_not_remembered():
    roster, sizes = Roster(0.0, Policy(2, 1, pool=True)), []
    for number in range(1, 400):
        now, machine = 60.0 * number, Machine(number, f"m{number}:1", 1, f"m{number}")
        roster.expect(number, now)
        roster.expect(-number, now)  # It is never heard.
        hear(roster, machine, now=now)
        roster.note_slow([number])
        sizes.append(sum(len(x) for x in vars(roster).values() if isinstance(x, dict | set)))
        roster.step_passed([machine], replay=False)
    assert len(roster.known) <= 12 and sizes[-1] == sizes[50]
    assert roster.lost(Machine(1, "m1:1", 1, "m1"))


@pytest.mark.parametrize("least", [2, 50])
def test_a_pool_that_has_its_least_begins_though_machines_keep_coming(least):
    roster, machines = Roster(0.0, Policy(100, min_machines=least, pool=True)), []
    for second in range(1, 100):
        machines.append(Machine(100 + second, f"m{second}:1", 2, f"m{second}"))
        hear(roster, *machines, now=second)
        if not isinstance(roster.choose_machines((), 100, resize=False), str):
            break
    assert second == least + 32
