"""What a disk, its rollback guard and the shared folder keep of a changed set of coordinators."""

import os
import shutil
import sqlite3
from contextlib import closing

import pytest

from samestep.core.errors import UsageError
from samestep.core.seats import Seats
from samestep.protocol.consensus import Outline, Position, Write
from samestep.storage import tenancy
from samestep.storage.ledger import DATABASE, CorruptLedger, Ledger, read_log
from samestep.storage.rollback_guard import RollbackGuard, remove_note
from samestep.storage.tenancy import Tenancy, tenants


def changed(seats, *moves):
    for old, new in moves:
        seats = seats.replacing(old, new, line=7, length=0)
    return seats


FIRST = Seats.of("abc")
SECOND, THIRD = changed(FIRST, "cd"), changed(FIRST, "cd", "be")


def written(folder):
    with closing(Ledger(folder, coordinators=3)) as ledger:
        ledger.write([Write(4, Outline(((4, 0),), 0, THIRD), True, seats=SECOND)])


def reopened(folder):
    with closing(Ledger(folder, coordinators=3)) as ledger:
        return ledger.promised, ledger.seats, ledger.outline.proposal


def test_a_set_and_a_proposal_outlive_a_restart(tmp_path):
    written(tmp_path)
    assert reopened(tmp_path) == (4, SECOND, THIRD)


def test_a_copy_that_was_made_with_hard_links_goes_its_own_way(tmp_path):
    written(original := tmp_path / "original")
    copy = shutil.copytree(original, tmp_path / "copy", copy_function=os.link)
    with closing(Ledger(original, coordinators=3)) as ledger:
        ledger.write([Write(9, ledger.outline, True, seats=SECOND)])
    assert (reopened(copy)[0], reopened(original)[0]) == (4, 9)


@pytest.mark.parametrize("harm", ["UPDATE seats SET value = x'92c0c0'", "DROP TABLE seats"])
def test_a_ledger_whose_set_is_damaged_is_corrupt(tmp_path, harm):
    written(tmp_path)
    with closing(sqlite3.connect(tmp_path / DATABASE, isolation_level=None)) as database:
        database.execute(harm)
    with pytest.raises(CorruptLedger):
        read_log(tmp_path)


@pytest.mark.parametrize(
    ("noted", "found", "vouches"),
    [
        ((), ["cd", "be"], True),
        (["cd"], (), False),  # The disk has forgotten the set in which it voted.
        ((), ["ad"], False),
        ((), ["ad", "da"], False),  # The same list, but another had the seat meanwhile.
    ],
)
def test_a_note_holds_only_while_the_seat_was_kept(tmp_path, noted, found, vouches):
    me = f"{tmp_path}:1"[-80:]
    database = os.urandom(16)  # A guard deletes all notes of its database, in other tests too.

    def guard(moves):
        named = [[me if each == "a" else each for each in move] for move in moves]
        seats = changed(Seats.of([me, "b", "c"]), *named)
        return closing(RollbackGuard(me, seats, tmp_path, database, 5, Position(4, 10)))

    with guard(noted) as first:
        first.write(5, Position(4, 10))
    with guard(found) as second:
        assert second.vouches == vouches
    remove_note(me)


def test_a_job_that_begins_anew_with_the_first_list_is_no_earlier_set():
    anew = FIRST.replacing("c", "d", line=8, length=0)
    assert THIRD.succeeds(SECOND) and THIRD.succeeds(Seats.of("abd"))
    assert not THIRD.succeeds(anew) and not THIRD.succeeds(Seats.of("abx"))


def test_a_lease_passes_to_the_next_set_and_shuts_the_first_out(tmp_path, monkeypatch):
    monkeypatch.setattr(Tenancy, "_lock", lambda *_: False)  # As in an object store.
    monkeypatch.setattr(tenancy, "RENEW_S", 0.0)
    Tenancy(tmp_path, "abc").hold()
    newcomer = Tenancy(tmp_path, "abd")
    newcomer.rename("abc", "abd")
    monkeypatch.setattr(tenancy.time, "sleep", lambda _: newcomer.hold())
    newcomer.hold()
    assert tenants(tmp_path) == ["a", "b", "d"]
    with pytest.raises(UsageError, match="whose coordinators are a,b,d"):
        Tenancy(tmp_path, "abc").hold()


@pytest.mark.parametrize(("line", "vouches"), [(7, True), (8, False)])
def test_a_note_of_the_last_release_counts_only_in_its_ledgers_own_line(tmp_path, line, vouches):
    address, database = f"upgraded-{os.getpid()}:1", os.urandom(16)

    def moved(line):
        return Seats.of(["a:1", "b:1", "c:1"]).replacing("c:1", address, line=line, length=3)

    def guard(line):
        return RollbackGuard(address, moved(line), tmp_path, database, 1, Position(1, 5), moved(7))

    with closing(guard(0)) as old:  # Its notes named no line.
        old.write(1, Position(1, 5))
    with closing(guard(line)) as new:
        remove_note(address)
        assert new.vouches == vouches
