"""No order of launches loses a commit, and launchers that forget their set are caught at it."""

from collections import Counter

import pytest
from msgspec.structs import replace

from samestep.core.messages.status import CoordinatorStatus, Presence
from samestep.core.seats import Holding, Seats
from samestep.protocol.choice_of_seats import Outset
from samestep.protocol.consensus import heritage
from samestep.protocol.consensus.heritage import Service
from samestep.protocol.consensus.lineage import Lineage
from samestep.protocol.succession import host_in

from .launches import Job, Launcher, simulate
from .runner import run_seed
from .world import Violation, World, require


@pytest.mark.slow
def test_a_job_has_one_history_wherever_it_is_launched():
    events = sum((run_seed("launches", seed) for seed in range(20)), Counter())
    assert events.keys() >= {"seat moved", "resumed", "refused", "disk rollback"}
    assert "no sign is left" not in events


@pytest.mark.slow
def test_no_commit_is_lost_with_a_host_that_dies_in_an_election(monkeypatch):
    events = sum((run_seed("elections", seed) for seed in range(20)), Counter())
    assert events.keys() >= {"went on without a host", "refused", "disk emptied"}
    monkeypatch.setattr(Service, "later_lists", lambda *_: set())
    with pytest.raises(Violation, match="learned another entry"):
        for seed in range(24, 400):
            run_seed("elections", seed)


@pytest.mark.parametrize("seed", [37, 105])
def test_a_host_makes_no_majority_once_its_double_has_served(seed, monkeypatch):
    assert run_seed("doubles", seed)["host swapped"]
    monkeypatch.setattr(heritage, "_is_displaced", lambda *_: False)
    with pytest.raises(Violation, match="learned another entry"):
        run_seed("doubles", seed)


@pytest.mark.parametrize("seed", [79, 110])
def test_a_list_resumes_though_its_ledgers_once_promised_in_another(seed):
    assert run_seed("elections", seed)["lead"]


class Heedless(Launcher):
    HEEDS_SIGNS = False


@pytest.mark.parametrize("seed", [324, 1523])
def test_a_launch_is_refused_if_a_later_host_knows_of_more(seed):
    with pytest.raises(Violation, match="learned another entry"):
        simulate(World(seed), Heedless)
    assert "no sign is left" not in run_seed("launches", seed)


def a_disk_is_put_back_beside_a_dropped_ledger(launcher):
    job = Job(World(0), launcher=launcher)
    for hosts in "abc", "abd":
        job.machines["b"].back_up()
        job.launch(hosts, hosts)
        assert job.goes_on()
        job.kill()
    job.machines["b"].put_back(job.machines["b"].backups[-1])
    for hosts in "ebc", "bce", "abd":
        job.launch(hosts, hosts)
        assert bool(job.goes_on()) == (hosts == "abd")
        job.kill()


def test_a_launch_is_refused_if_a_machines_memory_knows_of_more():
    a_disk_is_put_back_beside_a_dropped_ledger(Launcher)
    with pytest.raises(Violation, match="learned another entry"):
        a_disk_is_put_back_beside_a_dropped_ledger(Heedless)


@pytest.mark.parametrize("seed", [1093, 1453])
def test_three_empty_hosts_alone_begin_a_new_job(seed):
    assert "no sign is left" in run_seed("launches", seed)


def test_an_old_ledger_that_has_left_the_last_set_does_not_take_the_others_along():
    listed = Seats.of(["a:0", "b:1", "c:2"])
    last = listed.replacing("a:0", "d:0", line=1, length=5)

    def choice(settled):
        word = Presence(
            0, CoordinatorStatus("a:0"), listed.after(last), holding=Holding(last, settled)
        )
        return Outset(listed, "abcd", [Holding(last, 50)]).choose([word])

    assert (choice(20), choice(50)) == (last, listed.after(last))


class Forgetful(Launcher):
    """It goes by its note, begins anew at set 0, and believes any set with a higher number."""

    def first_choice(self):
        machine = self.machine
        machine.note = vars(machine).pop("believed", machine.note)
        if machine.note and set(map(host_in, machine.note.addresses)) <= set(self.outset.hosts):
            return machine.note
        outline = replace(machine.head.outline, proposal=None)
        machine.note, machine.head = None, replace(machine.head, seats=None, outline=outline)
        return self.outset.listed

    def _enter(self, seats):
        self.has_met_leader, had = True, self.has_met_leader  # So its coordinator runs on.
        super()._enter(seats)
        self.has_met_leader = had

    def search(self, words):
        heeded = (x.seats for x in words if x.leads or not self.has_met_leader)
        if later := next((each for each in heeded if each.succeeds(self.seats)), None):
            self.machine.believed = later  # It notes that at once, for its next launch.
        return later or self.seats


def a_host_that_had_a_seat_sits_one_start_out(launcher, seed):
    job = Job(World(seed), "abcd", launcher)
    job.launch("abcd", "abcd")
    assert job.goes_on() and job.move("c:2", "d")
    job.kill()
    job.launch("abc", "abc")
    assert job.goes_on()
    job.kill()
    job.launch("bd", "abcd")
    job.world.run(5)
    job.launch("ac", "abcd")
    job.world.run(5)
    job.kill("b")
    job.world.run(2)
    job.launch("b", "abcd")
    require(job.goes_on(), "no progress")


def test_a_host_that_sat_a_start_out_revives_no_set(monkeypatch):
    for seed in range(5):
        a_host_that_had_a_seat_sits_one_start_out(Launcher, seed)
    monkeypatch.setattr(Lineage, "most_settled", lambda *_: 0)  # Rule 13 would hide their fault.
    with pytest.raises(Violation, match="learned another entry"):
        for seed in range(5):
            a_host_that_had_a_seat_sits_one_start_out(Forgetful, seed)


class Adopting(Launcher):
    def _enter(self, seats):
        super()._enter(seats)
        node = self.coordinator and self.coordinator.node
        if self.machine.name == "a" and node and node.heritage:
            node.heritage = replace(node.heritage, suffices=True)


@pytest.mark.parametrize("has_moved", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_voters_that_sat_a_start_out_do_not_outvote_the_ledger_that_went_on(has_moved, seed):
    job = Job(World(seed), "abcdef", Adopting)
    job.launch("abcd", "abcd")
    assert job.goes_on() and (not has_moved or job.move("c:2", "d"))
    job.kill()
    job.launch("aef", "aef")
    assert job.goes_on()
    job.kill()
    job.launch("a", "abcd")
    job.world.run(1)
    job.launch("bcd", "abcd")
    assert job.goes_on()
