"""The bad hour is the design's, its costs are counted rightly, and samestep gets through it."""

import sys
import time
from collections import Counter
from itertools import pairwise

import psutil
import pytest
from churn import command_line, measure
from churn_costs import costs
from churn_machine import Hour, Machine
from churn_schedule import AWAY_S, Change, Schedule, generate


@pytest.mark.parametrize("most", [4, 8, 32])
@pytest.mark.parametrize("seed", range(10))
def test_a_schedule_is_a_bad_hour(seed, most):
    hour = generate(seed, most)
    kinds = Counter(each.kind for each in hour.changes)
    assert kinds.total() == 25 and {kinds[x] for x in ("burst", "half", "all", "return")} == {1}
    sizes = [hour.size(at_s) for at_s in range(0, 3600, 2)]
    assert sum(sizes) / len(sizes) == pytest.approx(most * 25 / 32, rel=0.025)
    assert min(sizes) == 0 and max(sizes) <= most and sizes[-1] >= hour.least
    burst = next(each for each in hour.changes if each.kind == "burst")
    assert (len(burst.machines), burst.notice_s) == (round(6 * most / 32), 0)
    for stays in map(hour.stays, range(most)):
        assert all(a.gone_s + AWAY_S <= b.comes_s for a, b in pairwise(stays))
    faster = generate(seed, most, clock=4)
    assert [4 * each.at_s for each in faster.changes] == [each.at_s for each in hour.changes]
    assert hour == generate(seed, most) != generate(seed + 1, most)


def test_a_machine_gets_its_notice_and_comes_back_with_an_empty_disk(tmp_path):
    changes = Change(0.1, "leave", (0,), 0.1), Change(0.3, "join", (0,))
    hour, folder, started, told = Hour(), tmp_path / "disk", [], []

    def start():
        folder.mkdir()
        started.append(psutil.Popen([sys.executable, "-c", "import signal; signal.pause()"]))
        hour.start = min(hour.start, time.time())
        if len(started) == 2:
            hour.over.set()
        return started[-1]

    machine = Machine(0, folder, start, lambda process, *_: told.append(process))
    machine.play(Schedule(0, 1, 1, 1000, 1, (0,), changes), hour)
    assert told == started[:1] and [each.returncode for each in started] == [-9, -9]


def test_gaps_retries_and_replays_go_to_their_changes(tmp_path):
    changes = Change(1.5, "leave", (2,)), Change(4.5, "all", (0, 1)), Change(7.5, "return", (0, 1))
    (tmp_path / "steps").write_text("0 101\n1 104\n0 109\n2 112\n")
    slots = (0, 100), (1, 101.1), (1, 103), (2, 104.1), (0, 108), (1, 109.1), (2, 111)
    (tmp_path / "slots").write_text("".join(f"{step} 0 {at}\n" for step, at in slots))
    schedule = Schedule(0, 2, 3, 1, 13, (0, 1, 2), changes)
    found = costs(schedule, tmp_path, 100, 1, lambda machines: 4 / machines)
    assert [(x.gap, x.retried, x.replayed) for x in found] == [(1.5, 1, 0), (2.5, 1, 2), (0, 0, 0)]


@pytest.mark.slow
def test_a_bad_hour_ends_in_a_fixed_pools_bits_with_nobody_stepping_in(tmp_path):
    pytest.importorskip("torch")
    given = command_line().parse_args(["--seeds=1", "--machines=4", "--clock=40", "--timeout=3"])
    outcome = measure("sharded", 1, given, tmp_path)
    assert outcome.digests[0] == outcome.digests[1] and outcome.exits == 0
