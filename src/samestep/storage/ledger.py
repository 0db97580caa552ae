"""A coordinator's ledger on disk: one SQLite database, in a folder that it holds locked.

`write` returns only after a full sync. Every row has a checksum. A database whose bytes can be read
and fail a check is kept aside and treated as empty, which the consensus rules survive. One that
cannot be read is left as it is.
"""

import logging
import os
import shutil
import sqlite3
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import cast

import msgspec
from xxhash import xxh3_64_intdigest

from samestep.core.errors import DataError, UsageError, trying_to
from samestep.core.seats import Holding, Seats
from samestep.protocol.consensus import Block, Outline, Position, Write
from samestep.protocol.consensus.lineage import digests_of, diverged, most_advanced
from samestep.protocol.consensus.messages import NO_LISTS, Ending, Lists
from samestep.storage.last_commit import LastCommit
from samestep.system.atomic import replacing, sync_name
from samestep.system.disks import is_on_own_disk
from samestep.system.lock import lock_folder
from samestep.system.trusted_files import open_no_link, refuse_links

logger = logging.getLogger(__name__)

# No checksum covers this number. So each format's has an odd count of one bits, and a flipped bit
# never turns one into another.
FORMAT_VERSION = 1
DATABASE = "ledger.sqlite"
_COPY_TRIES = 20
_VALUES_PER_INSERT = 4 * 128  # SQLite before 3.32 allows 999.

# `openings` is apart from `head` because it grows with every election and seldom changes.
_SCHEMA = f"""
    BEGIN;
    CREATE TABLE head (value BLOB, checksum INTEGER);
    CREATE TABLE openings (value BLOB);
    CREATE TABLE entries (
        term INTEGER, number INTEGER, payload BLOB, checksum INTEGER, PRIMARY KEY (term, number)
    ) WITHOUT ROWID;
    INSERT INTO head VALUES (NULL, NULL);
    INSERT INTO openings VALUES (x'90');
    PRAGMA user_version = {FORMAT_VERSION};
"""
_DAMAGE = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR
_OPENINGS = msgspec.msgpack.Decoder(tuple[tuple[int, int], ...])
_SEATS = msgspec.msgpack.Decoder(tuple[Seats | None, Seats | None])  # In force, and proposed.


class CorruptLedger(DataError):
    """A ledger seems to fail its checks. Only `_verdict` can tell that it really does."""


class _Head(msgspec.Struct, array_like=True):
    database_id: bytes
    coordinators: int
    promised: int
    length: int
    openings_checksum: int
    seats_checksum: int = 0  # The table `seats` is made when a change is first proposed.
    lists: Lists = NO_LISTS


_Found = tuple[_Head, Outline, Seats | None]


def _checksum(value: bytes, term: int = 0, index: int = 0) -> int:
    return xxh3_64_intdigest(value, (term << 40) + index) >> 1  # SQLite's integers are signed.


class Ledger:
    """One thread may `write` while another calls `read`."""

    outline: Outline
    seats: Seats | None  # None unless they have changed.
    settled: Sequence[int]  # The `settled_digests` of the log that it was opened with.
    _head: _Head
    _writer: sqlite3.Connection
    _reader: sqlite3.Connection

    def __init__(self, folder: Path, *, coordinators: int) -> None:
        self._path = folder / DATABASE
        self._lock = lock_folder(
            folder, f"{folder} is in use by another coordinator; give each one a folder of its own"
        )
        try:
            _part_from_copies(self._path)
            try:
                self._open(coordinators)
            except DataError as error:
                if not isinstance(verdict := _verdict(self._path, error), CorruptLedger):
                    raise verdict from None
                aside = _set_aside(folder, "corrupt-")
                logger.error("%s; it is kept in %s. Starting empty", verdict, aside)
                self._open(coordinators)
        except BaseException:
            os.close(self._lock)
            raise

    @property
    def database_id(self) -> bytes:
        return self._head.database_id

    @property
    def promised(self) -> int:
        return self._head.promised

    @property
    def lists(self) -> Lists:
        return self._head.lists

    @property
    def holding(self) -> Holding:
        return Holding(self.seats, max(self.outline.length - 1, 0))

    def write(self, writes: Sequence[Write]) -> None:
        """Apply the writes in one synced transaction. If that fails, it may be tried again."""
        outline, checksum = self.outline, self._head.openings_checksum
        with _explained(self._path), self._writer as database:
            database.execute("BEGIN")
            for write in writes:
                if write.block:
                    self._insert(write.block)
                if write.outline.term != outline.term:
                    checksum = self._adopt(outline, write.outline)
                outline = write.outline
            seats, seats_checksum = writes[-1].seats, self._head.seats_checksum
            if (seats, outline.proposal) != (self.seats, self.outline.proposal):
                seats_checksum = self._write_seats(seats, outline.proposal)
            head = msgspec.structs.replace(
                self._head,
                seats_checksum=seats_checksum,
                promised=writes[-1].promised,
                lists=writes[-1].lists,
                length=outline.length,
                openings_checksum=checksum,
            )
            _write_head(database, head)
            database.execute("COMMIT")  # Left to `with`, it would be compiled afresh each time.
        self._head, self.outline, self.seats = head, outline, seats

    def read(self, term: int, start: int, stop: int) -> Iterator[bytes]:
        return _read(self._reader, self._path, term, start, stop)

    def close(self) -> None:
        self._reader.close()
        self._writer.close()
        # SQLite deletes its write-ahead log, and lays whichever one it finds over the database. So
        # if this folder is copied over an earlier copy, an empty log must replace the one there.
        with suppress(OSError):
            Path(f"{self._path}-wal").touch(0o644)
        os.close(self._lock)

    def _open(self, coordinators: int) -> None:
        with _unlockable_by_readers(self._path), _explained(self._path):
            database = sqlite3.connect(self._path, isolation_level=None, check_same_thread=False)
            try:
                self._head, self.outline, self.seats = self._check(database, coordinators)
            except BaseException:
                database.close()
                raise
            self._writer = database
            self._reader = sqlite3.connect(self._path, isolation_level=None)

    def _check(self, database: sqlite3.Connection, coordinators: int) -> _Found:
        database.execute("PRAGMA page_size = 1024")  # A commit's two pages then fit one disk block.
        database.execute("PRAGMA journal_mode = WAL")
        database.execute("PRAGMA synchronous = FULL")
        # A sync costs half as much once the write-ahead log has stopped growing.
        database.execute("PRAGMA wal_autocheckpoint = 512")
        found = _read_head(database, self._path)
        if found is None:
            found = _Head(os.urandom(16), coordinators, 0, 0, _checksum(b"\x90")), Outline(), None
            database.executescript(_SCHEMA)
            _write_head(database, found[0])
            database.execute("COMMIT")
        head, outline, _ = found
        if head.coordinators != coordinators:
            raise UsageError(
                f"{self._path} belongs to a job with {head.coordinators} coordinators, not "
                f"{coordinators}; a majority of another number might lack a commit, so resume "
                f"with {head.coordinators}"
            )
        self.settled = _examine(database, self._path, outline)
        # What a killed process wrote may be readable and yet not synced.
        _, logged, moved = database.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchone()
        if moved < logged:  # A reader is in the way.
            with trying_to(f"sync {self._path}"), open(f"{self._path}-wal", "rb") as log:
                os.fsync(log)
        sync_name(self._path)
        return found

    def _insert(self, block: Block) -> None:
        values: list[int | bytes] = []
        for index, payload in enumerate(block.payloads, block.start):
            values += block.term, index, payload, _checksum(payload, block.term, index)
        # Many rows at once, since `executemany` would queue for the interpreter's lock on each.
        for at in range(0, len(values), _VALUES_PER_INSERT):
            some = values[at : at + _VALUES_PER_INSERT]
            rows = ",".join(["(?,?,?,?)"] * (len(some) // 4))
            self._writer.execute(f"INSERT OR REPLACE INTO entries VALUES {rows}", some)

    def _write_seats(self, seats: Seats | None, proposal: Seats | None) -> int:
        value = msgspec.msgpack.encode((seats, proposal))
        self._writer.execute("CREATE TABLE IF NOT EXISTS seats (value BLOB)")
        self._writer.execute("REPLACE INTO seats (rowid, value) VALUES (1, ?)", (value,))
        return _checksum(value) | 1

    def _adopt(self, old: Outline, new: Outline) -> int:
        """Record new openings, and delete the rows that they leave out of the log."""
        spans = set(pairwise(((0, 0), *new.openings))) - set(pairwise(((0, 0), *old.openings)))
        self._writer.executemany(
            "DELETE FROM entries WHERE (term, number) >= (?, ?) AND term < ?",
            [(term, stop, next_term) for (term, _), (next_term, stop) in spans],
        )
        value = msgspec.msgpack.encode(new.openings)
        self._writer.execute("UPDATE openings SET value = ?", (value,))
        return _checksum(value)


def _part_from_copies(path: Path) -> None:
    """SQLite writes in place, which would also change a copy that was made with hard links."""
    log, index = Path(f"{path}-wal"), Path(f"{path}-shm")
    refuse_links(path, log, index)
    with trying_to(f"part {path} from its hard links"):
        for each in (x for x in (index, log, path) if x.exists() and x.stat().st_nlink > 1):
            if each == index:
                each.unlink()
            else:
                with replacing(each) as draft:
                    shutil.copy(each, draft)


@contextmanager
def _unlockable_by_readers(path: Path) -> Iterator[None]:
    """Open the database within this, so that no user who may only read it can hold up a write.

    SQLite needs the database to itself only to make it. After that it locks the `-shm` file.
    """
    log, index = Path(f"{path}-wal"), Path(f"{path}-shm")
    refuse_links(path, log, index)
    with trying_to(f"write to {path.parent}"):
        usual_mode = None
        if not path.exists():
            log.touch(0o644)
            usual_mode = log.stat().st_mode
            path.touch(0o600)
        with suppress(FileNotFoundError):
            if index.stat().st_mode & 0o077:
                index.unlink()
        if not index.exists():
            with open(index, "ab", opener=partial(open_no_link, mode=0o600)) as file:
                file.write(b"\0")  # SQLite would give an empty file the database's mode.
    yield
    if usual_mode is not None:
        with suppress(OSError):  # Some file systems have no modes.
            path.chmod(usual_mode)
            log.chmod(usual_mode)


def retire(folder: Path, prefix: str = "outdated-") -> Path:
    """Moves a ledger aside, and returns where to. Raises `UsageError` if it is in use."""
    lock = lock_folder(folder, f"{folder} is in use")
    try:
        with trying_to(f"write to {folder}"):
            return _set_aside(folder, prefix)
    finally:
        os.close(lock)


def _set_aside(folder: Path, prefix: str) -> Path:
    aside = Path(tempfile.mkdtemp(prefix=prefix, dir=folder))
    # The database goes first: SQLite discards a log that it finds beside an empty one.
    for path in sorted(folder.glob(f"{DATABASE}*")):
        path.rename(aside / path.name)
    return aside


@dataclass(frozen=True)
class StoredLog:
    """A folder's log as it was when read. Its last entries may not be on a majority of disks."""

    folder: Path
    position: Position
    payloads: Iterator[bytes]
    database_id: bytes = b""
    seats: Seats | None = None
    lists: Lists = NO_LISTS

    @property
    def holding(self) -> Holding:
        return Holding(self.seats, max(self.position.length - 1, 0))


def read_log(folder: Path) -> StoredLog:
    """Read without changing the ledger, even while its coordinator runs. A missing one is empty."""
    path = folder / DATABASE

    def snapshot() -> Iterator[_Found | bytes | None]:
        try:
            with _explained(path), _for_reading(path) as database:
                found = _read_head(database, path)
                yield found
                yield from _read_all(database, path, found[1] if found else Outline())
        except CorruptLedger as error:
            raise _verdict(path, error) from None

    items = snapshot()
    if not path.exists() or (first := next(items)) is None:
        return StoredLog(folder, Position(0, 0), iter(()))
    head, outline, seats = cast(_Found, first)
    payloads = cast(Iterator[bytes], items)
    return StoredLog(folder, outline.position, payloads, head.database_id, seats, head.lists)


def most_advanced_log(folders: Iterable[Path], *, spare: int = 0) -> StoredLog:
    """The log that an election among these folders would adopt. Corrupt ones count as empty.

    Raises `UsageError` if they would hold no election, since they are of different histories. One
    that cannot be read is passed over only if `spare` folders at most are damaged.
    """
    logs, errors = [], []
    for folder in folders:
        try:
            log = read_log(folder)
            logs.append((log, digests_of(log.payloads)))
        except DataError as error:
            errors.append(error)
    if len(errors) > spare and (unread := [x for x in errors if not isinstance(x, CorruptLedger)]):
        raise unread[0]
    # To answer that nothing was ever committed would hide the damage.
    if errors and not any(log.position.term for log, _ in logs):
        raise errors[0]
    if not logs:
        raise DataError("there is no coordinator's folder to read")
    longest, digests = max(logs, key=lambda each: len(each[1]))
    endings = []
    for log, own in logs:
        settled = max(log.position.length - 1, 0)
        if own[settled] != digests[settled]:
            raise UsageError(diverged(log.folder, longest.folder))
        endings.append((log.position, Ending(settled, own[settled], own[-1])))
    best, _ = logs[most_advanced(endings)]
    for skipped in errors:
        logger.warning("%s; reading %s instead", skipped, best.folder)
    return read_log(best.folder)


@contextmanager
def _for_reading(path: Path) -> Iterator[sqlite3.Connection]:
    """Opens a snapshot of the database, and neither makes nor changes a file beside it.

    A reader that does not see the writer's locks would rebuild the log's index under it. Where
    SQLite cannot use that index, as in another user's folder or another host's, it reads a copy.
    """
    with ExitStack() as stack:
        logged = 0
        with trying_to(f"read {path}"), suppress(FileNotFoundError):
            logged = os.stat(f"{path}-wal").st_size
        if logged and not is_on_own_disk(path.parent):
            yield stack.enter_context(_copy_of(path))
            return
        mode = "mode=ro&readonly_shm=1" if logged else "immutable=1"
        database = sqlite3.connect(f"{path.resolve().as_uri()}?{mode}", uri=True)
        stack.callback(database.close)
        try:
            database.execute("BEGIN")
            database.execute("PRAGMA user_version")
        except sqlite3.OperationalError:
            database = stack.enter_context(_copy_of(path))
        yield database


@contextmanager
def _copy_of(path: Path) -> Iterator[sqlite3.Connection]:
    with ExitStack() as stack:
        try:
            scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="samestep-")))
            if not any(_copy_whole(path, scratch / "copy") for _ in range(_COPY_TRIES)):
                raise DataError(
                    f"{path} changes too fast to be copied. Read it as its owner, on its host"
                )
        except OSError as error:
            raise DataError(
                f"cannot copy {path} to check it: {error.strerror}. It is left as it is. If this "
                f"lasts and the other coordinators' ledgers are sound, move {path.parent} away"
            ) from error
        yield stack.enter_context(closing(sqlite3.connect(scratch / "copy", isolation_level=None)))


def _copy_whole(path: Path, copy: Path) -> bool:
    """False if the write-ahead log began anew meanwhile, so that the two copies may not fit."""

    def log_header() -> bytes:
        with suppress(FileNotFoundError), open(f"{path}-wal", "rb") as log:
            return log.read(32)
        return b""

    before = log_header()
    shutil.copyfile(path, copy)
    Path(f"{copy}-wal").unlink(missing_ok=True)
    with suppress(FileNotFoundError):
        shutil.copyfile(f"{path}-wal", f"{copy}-wal")
    return log_header() == before


def _verdict(path: Path, error: DataError) -> DataError:
    """What to make of an error: a `CorruptLedger` only if a copy of the database fails too.

    SQLite reports a failed read as corruption. Copying the files either shows that failure for what
    it is, or gives their true bytes.
    """
    if not path.exists():
        return error
    with _copy_of(path) as database:
        try:
            # The copy may be written to, unless a damaged header forbids it.
            with _explained(path, sqlite3.SQLITE_READONLY):
                if found := _read_head(database, path):
                    _examine(database, path, found[1])
        except CorruptLedger as damage:
            return damage
    return _unusable(path, "a read failed") if isinstance(error, CorruptLedger) else error


def _examine(database: sqlite3.Connection, path: Path, outline: Outline) -> Sequence[int]:
    """Checks the structure, every entry, and that it takes writes. Returns what is settled."""
    if (result := database.execute("PRAGMA quick_check(1)").fetchone()[0]) != "ok":
        raise CorruptLedger(f"{path} is corrupt ({result})")
    database.execute("UPDATE head SET value = value WHERE 0")
    return LastCommit(path.parent).settled(_read_all(database, path, outline))


def _unusable(path: Path, cause: object) -> DataError:
    return DataError(
        f"cannot use {path}: {cause}; nothing is lost, so free some space or repair the disk"
    )


@contextmanager
def _explained(path: Path, *also_damage: int) -> Iterator[None]:
    """Turns SQLite's errors into `CorruptLedger` for a damaged database, and else `DataError`.

    A damaged database is given up, while a disk that is full or failing is tried again.
    """
    try:
        yield
    except sqlite3.ProgrammingError:
        raise
    except sqlite3.Error as error:
        # An error has no code if it is about a cell that has turned into undecodable text.
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT) & 0xFF
        if code in (*_DAMAGE, *also_damage):
            raise CorruptLedger(f"{path} is corrupt ({error})") from error
        raise _unusable(path, error) from error
    except (TypeError, UnicodeDecodeError) as error:  # A damaged cell has another type.
        raise CorruptLedger(f"{path} is corrupt ({error})") from error


def _write_head(database: sqlite3.Connection, head: _Head) -> None:
    value = msgspec.msgpack.encode(head)
    database.execute("UPDATE head SET value = ?, checksum = ?", (value, _checksum(value)))


def _read_head(database: sqlite3.Connection, path: Path) -> _Found | None:
    (version,) = database.execute("PRAGMA user_version").fetchone()
    if version == 0 and not database.execute("SELECT 1 FROM sqlite_master").fetchall():
        return None
    if version > FORMAT_VERSION and version.bit_count() % 2:
        raise DataError(
            f"{path} has format {version} and this samestep reads format {FORMAT_VERSION}; "
            "use the release that wrote it"
        )
    query = "SELECT head.value, head.checksum, openings.value FROM head, openings"
    value, checksum, openings = database.execute(query).fetchone()
    if _checksum(value) == checksum:
        head = msgspec.msgpack.decode(value, type=_Head)
        if _checksum(openings) == head.openings_checksum:
            seats, proposal = _read_seats(database, path, head)
            return head, Outline(_OPENINGS.decode(openings), head.length, proposal), seats
    raise CorruptLedger(f"{path} is corrupt (its head fails its checksum)")


def _read_seats(
    database: sqlite3.Connection, path: Path, head: _Head
) -> tuple[Seats | None, Seats | None]:
    if not head.seats_checksum:
        return None, None
    (value,) = database.execute("SELECT value FROM seats").fetchone()
    if _checksum(value) | 1 != head.seats_checksum:
        raise CorruptLedger(f"{path} is corrupt (its coordinators fail their checksum)")
    return _SEATS.decode(value)


def _read(
    database: sqlite3.Connection, path: Path, term: int, start: int, stop: int
) -> Iterator[bytes]:
    query = "SELECT payload, checksum FROM entries WHERE term = ? AND number >= ? AND number < ?"
    index = start
    with _explained(path):
        for payload, checksum in database.execute(f"{query} ORDER BY number", (term, start, stop)):
            if _checksum(payload, term, index) != checksum:
                break
            yield payload
            index += 1
    if index != stop:
        raise CorruptLedger(f"{path} is corrupt (entry {index} is missing or fails its checksum)")


def _read_all(database: sqlite3.Connection, path: Path, outline: Outline) -> Iterator[bytes]:
    for (term, start), (_, stop) in pairwise((*outline.openings, (0, outline.length))):
        yield from _read(database, path, term, start, stop)
