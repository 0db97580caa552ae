"""The ledger's database and the rollback guard, without a cluster."""

import fcntl
import shutil
import sqlite3
from contextlib import closing
from random import Random

import pytest
from replicas import free_addresses
from xxhash import xxh3_128_digest

from samestep.core.errors import DataError, UsageError
from samestep.core.seats import Seats
from samestep.protocol.consensus import Block, Outline, Position, Write
from samestep.storage.ledger import DATABASE, Ledger, most_advanced_log, read_log
from samestep.storage.rollback_guard import RollbackGuard, note_path, remove_note

PAYLOADS = [b"entry %d" % number for number in range(300)]


def opened(folder):
    return closing(Ledger(folder, coordinators=3))


def fill(folder, term=1, payloads=PAYLOADS):
    with opened(folder) as ledger:
        outline = Outline(((term, 0),), len(payloads))
        ledger.write([Write(term, outline, True, Block(term, 0, payloads))])
    return folder


def execute(folder, statement):
    with closing(sqlite3.connect(folder / DATABASE, isolation_level=None)) as database:
        return database.execute(statement).fetchall()


def test_a_copy_counts_only_once_it_is_adopted(tmp_path):
    fill(tmp_path, 1, [b"a", b"stale", b"stale"])
    with opened(tmp_path) as ledger:
        ledger.write([Write(3, ledger.outline, True, Block(2, 1, [b"b"]))])
        before = read_log(tmp_path)
        ledger.write([Write(3, Outline(((1, 0), (2, 1), (3, 2)), 2), True)])
        assert (before.position, list(before.payloads)) == ((1, 3), [b"a", b"stale", b"stale"])
    after = read_log(tmp_path)
    assert (after.position, list(after.payloads)) == ((3, 2), [b"a", b"b"])
    assert execute(tmp_path, "SELECT count(*) FROM entries") == [(2,)]


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE entries SET payload = x'00' WHERE number = 5",
        "UPDATE entries SET payload = 7 WHERE number = 5",
        "DELETE FROM entries WHERE number = 299",
        "UPDATE head SET checksum = 1",
        "UPDATE openings SET value = x'90'",
        "DELETE FROM head",
        "DROP TABLE entries",
    ],
)
def test_a_corrupt_ledger_is_kept_aside_and_counts_as_empty(tmp_path, statement, caplog):
    execute(fill(tmp_path), statement)
    damaged = (tmp_path / DATABASE).read_bytes()
    with opened(tmp_path) as ledger:
        assert (ledger.promised, ledger.outline) == (0, Outline())
    (aside,) = tmp_path.glob("corrupt-*")
    assert (aside / DATABASE).read_bytes() == damaged
    assert str(aside) in caplog.text


def test_no_flipped_bit_or_cut_changes_an_entry(tmp_path):
    sound, random = (fill(tmp_path / "sound") / DATABASE).read_bytes(), Random(1)
    lengths = set()
    for trial in range(150):
        content = bytearray(sound)
        if trial % 10:
            content[random.randrange(100, len(content))] ^= 1 << random.randrange(8)
        else:
            del content[random.randrange(len(content)) :]
        folder = tmp_path / str(trial)
        folder.mkdir()
        (folder / DATABASE).write_bytes(content)
        with opened(folder):
            found = list(read_log(folder).payloads)
        assert found in (PAYLOADS, [])
        lengths.add(len(found))
    assert len(lengths) == 2


def test_a_later_format_is_refused_and_left_alone(tmp_path):
    execute(fill(tmp_path), "PRAGMA user_version = 2")
    for attempt in opened, read_log:
        with pytest.raises(DataError, match="has format 2"):
            attempt(tmp_path)
    assert not list(tmp_path.glob("corrupt-*"))


def test_the_most_advanced_log_is_the_sound_one_with_the_highest_term(tmp_path):
    long, late, corrupt = (
        fill(tmp_path / "long", 1),
        fill(tmp_path / "late?#%", 2, PAYLOADS[:-1]),
        fill(tmp_path / "corrupt", 3),
    )
    execute(corrupt, "DELETE FROM entries WHERE number = 9")
    best = most_advanced_log([long, tmp_path / "absent", corrupt, late])
    assert (best.folder, list(best.payloads)) == (late, PAYLOADS[:-1])
    with pytest.raises(DataError, match="entry 9"):
        most_advanced_log([corrupt, tmp_path / "absent"])


def test_the_terms_of_other_coordinators_decide_nothing(tmp_path):
    old, moved = fill(tmp_path / "old", 7, PAYLOADS[:50]), fill(tmp_path / "moved", 1)
    assert most_advanced_log([old, moved]).folder == moved
    stray = fill(tmp_path / "stray", 9, [*PAYLOADS[:-2], b"never committed"])
    assert most_advanced_log([stray, moved]).folder == moved
    diverged = fill(tmp_path / "diverged", 1, [*PAYLOADS[:50], b"another", b"step"])
    with pytest.raises(UsageError, match="have diverged"):
        most_advanced_log([old, moved, diverged])


@pytest.fixture
def addresses():
    addresses = free_addresses(3)
    yield addresses
    for address in addresses:
        remove_note(address)


def vouches(address, folder, name="id", promised=5, position=(4, 10), company="abc"):
    """Starts with this disk, and leaves a note if it is the default one."""
    database_id = xxh3_128_digest(f"{name}{folder}".encode())
    with closing(
        RollbackGuard(
            address,
            Seats.of([address, *company]),
            folder,
            database_id,
            promised,
            Position(*position),
        )
    ) as guard:
        if (name, promised, position, company) == ("id", 5, (4, 10), "abc"):
            guard.write(promised, Position(*position))
        return guard.vouches


@pytest.mark.parametrize(
    ("disk", "trusted"),
    [
        ({}, True),
        ({"promised": 6, "position": (6, 3)}, True),
        ({"name": "other"}, False),
        ({"company": "aef"}, False),
        ({"promised": 4}, False),
        ({"position": (4, 9)}, False),
        ({"position": (3, 99)}, False),
    ],
)
def test_the_guard_vouches_only_for_a_disk_that_is_not_behind_it(
    tmp_path, addresses, disk, trusted
):
    assert not vouches(addresses[0], tmp_path)
    assert vouches(addresses[0], tmp_path, **disk) == trusted
    assert vouches(addresses[0], tmp_path) == trusted  # One mismatch deletes it.


def test_a_folder_that_has_served_another_address_loses_its_old_note(tmp_path, addresses):
    vouches(addresses[0], tmp_path)
    vouches(addresses[1], tmp_path)
    assert not vouches(addresses[0], tmp_path)


def test_it_loses_it_though_another_coordinator_sweeps_meanwhile(tmp_path, addresses, monkeypatch):
    old, new, others = addresses
    vouches(old, tmp_path)
    note, flock, moved = note_path(old), fcntl.flock, []

    def move_once():
        if not moved:
            moved.append(True)
            vouches(new, tmp_path)

    def lock_and_stall(file, how):
        flock(file, how)
        if getattr(file, "name", None) == str(note):
            move_once()

    monkeypatch.setattr(fcntl, "flock", lock_and_stall)
    vouches(others, tmp_path.parent)
    move_once()
    assert not vouches(old, tmp_path)


def test_notes_of_deleted_folders_are_swept(tmp_path, addresses):
    gone = tmp_path / "gone"
    gone.mkdir()
    vouches(addresses[0], gone)
    vouches(addresses[1], tmp_path)
    assert note_path(addresses[0]).exists()
    shutil.rmtree(gone)
    vouches(addresses[1], tmp_path)
    assert not note_path(addresses[0]).exists()
