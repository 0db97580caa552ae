"""What a pool's machine makes of the sets in its shared folder, with no process started."""

from itertools import count

import msgspec
import pytest

from samestep.core import entries
from samestep.core.errors import DataError, Exit, UsageError
from samestep.core.seats import Seats
from samestep.launcher import set_watch
from samestep.launcher.pool_home import PoolHome
from samestep.storage import pool_sets
from samestep.storage.archive import Archive
from samestep.storage.claims import FolderClaim, create_new
from samestep.storage.ledger import DATABASE, Ledger


def sign(number):
    return pool_sets.Sign(number, f"name{number}", Seats.of(["a:1"]), 1)


def test_each_set_that_is_cut_short_gives_the_next_twice_the_time(tmp_path, monkeypatch):
    monkeypatch.setattr(set_watch.time, "monotonic", count().__next__)
    watch, waits = set_watch.Watch(tmp_path, timeout_s=4), []
    for number in range(1, 5):
        create_new(Archive(tmp_path).mark(number, "claimed"), b"name")
        if number == 4:
            create_new(Archive(tmp_path).mark(number, "formed"), b"")
        watch.look()
        waits.append(next(at for at in count() if watch.look() or watch.is_vacant))
    assert waits == [12, 24, 48, 12]


def test_a_set_that_neither_answers_nor_shows_itself_gets_one_time_out(tmp_path, monkeypatch):
    monkeypatch.setattr(set_watch.time, "monotonic", count().__next__)
    assert pool_sets.form(tmp_path, sign(1))
    watch = set_watch.Watch(tmp_path, timeout_s=4)
    for _ in range(20):
        pool_sets.show(tmp_path, sign(1))
        watch.look(is_stranded=True)
        assert not watch.is_vacant
    assert next(at for at in count() if watch.look(is_stranded=True) or watch.is_vacant) == 4


def test_a_set_that_formed_beneath_the_mount_point_is_not_taken_for_the_pools(tmp_path):
    assert pool_sets.form(tmp_path, sign(1))
    pool_sets.show(tmp_path, pool_sets.Sign(1, "another", Seats.of(["b:1"]), 1))
    assert pool_sets.latest(tmp_path).sign == sign(1)


def test_a_machine_that_had_no_seat_waits_for_the_mount_too(tmp_path):
    home, shared = PoolHome(tmp_path), tmp_path / "shared"
    home.enter(shared, sign(1))
    FolderClaim(tmp_path / "agent-0").make(7)
    with pytest.raises(DataError, match="Mount it"):
        home.require_own_folder(shared)
    assert pool_sets.form(shared, sign(1))
    home.require_own_folder(shared)


def test_a_machine_keeps_only_the_ledgers_of_the_set_before(tmp_path):
    home, folder = PoolHome(tmp_path), tmp_path / "coordinator-0"
    for number in range(1, 5):
        home.enter(tmp_path / "shared", sign(number))
        Ledger(folder, coordinators=1).close()
    assert len(list(folder.rglob(DATABASE))) == 2


def test_a_resume_that_a_machine_has_acted_on_is_not_taken_back(tmp_path):
    halt = entries.Halt(Exit.STOPPED, "stopped", (), 0.0)
    Archive(tmp_path).create([entries.encode(halt)])
    pool_sets.ask_to_resume(tmp_path, halt)
    assert pool_sets.form(tmp_path, sign(1))
    with pytest.raises(UsageError, match="has begun its next run"):
        pool_sets.take_back_resume(tmp_path)
    assert pool_sets.last_halt(tmp_path) == (halt, True)


def test_a_short_set_gives_way_only_to_stranded_machines_that_could_train(tmp_path, monkeypatch):
    monkeypatch.setattr(set_watch.time, "monotonic", count().__next__)
    short = msgspec.structs.replace(sign(1), is_short=True)
    assert pool_sets.form(tmp_path, short)
    first, second, dead, third = (set_watch.Watch(tmp_path, 4, least=3) for _ in range(4))

    def gives_way(*watches):
        for _ in range(30):
            for watch in watches:
                pool_sets.show(tmp_path, short)
                watch.look(is_stranded=True)
        return any(watch.is_vacant for watch in watches)

    assert not gives_way(first, dead)
    assert not gives_way(first, second)
    assert gives_way(first, second, third)
    first.look()  # As it does once it has ended its part in the set.
    assert first.is_vacant
    first.look(is_led=True)
    assert len(pool_sets.stranded(tmp_path)) == 3
    assert pool_sets.form(tmp_path, sign(2))
    assert not pool_sets.stranded(tmp_path)
