"""A pool's log has one short line for each machine that goes."""

from msgspec.structs import replace

from samestep.core.entries import Halt, Machine, Policy, StateSource, View
from samestep.core.errors import Exit
from samestep.protocol.history import History
from samestep.protocol.leader.notices import Notices

MACHINES = tuple(Machine(n, f"10.0.0.{n}:7000", 1, f"host{n}:/job") for n in range(1, 43))


def view(count, *, pool=True, **facts):
    first = View(1, MACHINES[:count], 9, StateSource.LIVE, None, (), (), (), "a long story", 0.0)
    return replace(first, policy=Policy(42, pool=pool), **facts)


def told(*entries):
    notices = Notices(History())
    return [line for entry in entries for line in notices.about(entry)]


def test_forty_departures_take_a_line_each_and_a_lost_pass_is_explained_once():
    lost = (view(count, cut_short=(count,)) for count in range(21, 1, -1))
    lines = told(view(42), view(22, planned=True), *lost)
    for machine in MACHINES[2:]:
        how = "has left" if machine.id > 22 else "is gone"
        assert sum(line.startswith(f"{machine.address} {how}.") for line in lines) == 1
    assert sum("may not have finished the loop's pass for step 8" in x for x in lines) == 20
    assert (len(lines), sum(len(line) > 80 for line in lines)) == (60, 1)


def test_the_machines_of_an_earlier_run_or_of_another_kind_of_job_get_none():
    assert told(view(42), Halt(Exit.STOPPED, "", (), 0.0), view(2)) == []
    assert told(view(42, pool=False), view(2, pool=False)) == []
