"""A shared checkpoint folder serves one set of coordinators at a time.

This keeps a second start from taking up the history of a job that is still running, and so becoming
that job too. Where there are file locks, the coordinators hold one. Elsewhere, as in an object
store, the leader keeps rewriting a lease, and a newcomer watches whether it changes. No clocks are
compared. Should both fail, the two histories diverge, and the run that finds that out halts.

Hosts in another network may have the same names. So the holder also names its last run's token,
which only its own ledgers have, and rewrites the lock's file as it would a lease. It signs its
coordinators with the job's secret, so that commands may call them: see `holders`.
"""

import errno
import fcntl
import hmac
import os
import secrets
import struct
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from math import inf
from pathlib import Path

from samestep.core.errors import DataError, UsageError, trying_to
from samestep.storage.archive import Archive
from samestep.storage.checkpoints import FOLDER, Checkpoints
from samestep.storage.claims import FolderClaim, create_new, require_exclusive_writes
from samestep.storage.run_files import RunFiles
from samestep.system.anchors import making
from samestep.system.atomic import write_durably
from samestep.system.paths import Location
from samestep.system.trusted_files import keep_readers_out, open_no_link, require_own

RENEW_S = 2.0
_LEASE_S = 5 * RENEW_S  # A lease that stays unchanged for so long is a dead job's.
_PATIENCE_S = 3.0  # A killed job takes a moment to release its lock.
_LOCK, _LEASE = "samestep.lock", "samestep.lease"
_OF_A_POOL = b" of a pool"  # It ends the name of a pool's own coordinators, which may be evicted.
_FLOCK = struct.Struct("hhqqi0q")  # The kernel's `struct flock`.
_ENOTSUPP = 524  # The kernel's own, which some parallel file systems let through.
_NO_LOCKS = errno.ENOSYS, errno.ENOLCK, errno.ENOTSUP, errno.EINVAL, _ENOTSUPP
_DEAD_FILE = errno.ESTALE, errno.EIO, errno.ENOTCONN, errno.ESHUTDOWN, errno.EBADF


def require_own_shared(folder: Location | None) -> None:
    """Whoever owns a part of it can replace the history and the checkpoints."""
    if isinstance(folder, Path):
        parts = Archive(folder).path, folder / FOLDER, FolderClaim(folder).path
        own = (folder, folder / _LOCK, folder / _LEASE, *(Path(str(part)) for part in parts))
        require_own(*own, option="--checkpoint-dir")


def tenants(folder: Location) -> list[str]:
    """The coordinators that hold the folder, if any. A lease may be that of a job that was killed.

    No coordinator may call this, since closing the file would release its own lock.
    """
    return [] if (name := _holder(folder)) is None else _spelled(name).split(",")


def is_in_use(folder: Location) -> bool:
    """Whether live coordinators hold it. A lease is watched for two renewals. See `tenants`."""
    lease, give_up = Tenancy(folder, ())._lease, time.monotonic() + 2 * RENEW_S
    with trying_to(f"read {folder}"):
        if (seen := lease()) is None:
            return bool(tenants(folder))
        while (now := lease()) == seen and time.monotonic() < give_up:
            time.sleep(RENEW_S / 8)
    return now not in (None, seen)


def signed_tenants(folder: Location, secret: bytes) -> list[str]:
    """The `tenants`, if a holder of this secret has named them."""
    name, _, _, signature, *_ = *(_hold(folder) or b"").split(b"\n"), b"", b"", b""
    is_signed = hmac.compare_digest(signature, _signature(name, secret))
    return _spelled(name).split(",") if is_signed else []


def _signature(name: bytes, secret: bytes) -> bytes:
    return hmac.digest(secret, b"tenants " + name, "sha256").hex().encode() if secret else b""


def _holder(folder: Location) -> bytes | None:
    return None if (hold := _hold(folder)) is None else hold.partition(b"\n")[0]


def _hold(folder: Location) -> bytes | None:
    with trying_to(f"read {folder}"), suppress(FileNotFoundError):
        return (folder / _LEASE).read_bytes()
    if isinstance(folder, Path):
        with suppress(OSError), (folder / _LOCK).open("rb") as lock:
            asked = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
            if _FLOCK.unpack(fcntl.fcntl(lock, fcntl.F_GETLK, asked))[0] != fcntl.F_UNLCK:
                return lock.read()
    return None


def require_no_other_job(folder: Location) -> None:
    """Raises `UsageError` if a live job holds it whose coordinators are not a pool's own."""
    if (name := _holder(folder)) and not name.endswith(_OF_A_POOL):
        Tenancy(folder, ()).require_lapse(name)


def evict(folder: Location) -> None:
    """Ends the hold of coordinators that can no longer add to the history, even if they live."""
    for name in _LOCK, _LEASE:
        (folder / name).unlink(missing_ok=True)


def free_if_unused(folder: Location) -> None:
    """Removes the claim of a job that ended before it stored anything to continue from."""
    with suppress(DataError):
        if Archive(folder).segments():
            return
        if not any(step for step, _ in Checkpoints([folder]).paths()):
            FolderClaim(folder).path.unlink(missing_ok=True)


def _read(lock: int) -> bytes:
    """Under a shared lock, the taking of which also makes a file server's client look again."""
    # Unlike `flock`, `lockf` turns an exclusive lock into a shared one without letting go.
    fcntl.lockf(lock, fcntl.LOCK_SH)
    return os.pread(lock, 4096, 0)


def _spelled(name: bytes) -> str:
    return name.removesuffix(_OF_A_POOL).decode(errors="replace")


class Tenancy:
    """Any thread may call its methods."""

    def __init__(
        self,
        folder: Location,
        coordinators: Iterable[str],
        own: Path = Path(),
        *,
        of_a_pool: bool = False,
        tokens: Sequence[int] = (),
        secret: bytes = b"",
    ) -> None:
        """`own` is the folder of this coordinator's ledger. `tokens` grows by those of its runs."""
        self._tokens, self._secret, self._signed_at = tokens, secret, -inf
        self._own, self._kind = own, _OF_A_POOL * of_a_pool
        self._folder, self._ours = folder, self._name(coordinators)
        self._names = {self._ours}  # Also those of the job's earlier sets of coordinators.
        self._signed = self._ours
        self._lock_file: int | None = None
        self._turn = threading.Lock()
        self._was_free = False
        self._renewed_at: float | None = None
        self._tenure = 0, -inf  # Its number, and the time before which nobody can take the lease.

    def tenure(self) -> int:
        """The same number for as long as no other can have had the lease, and otherwise 0."""
        number, safe_until = self._tenure
        return number if time.monotonic() < safe_until else 0

    def hold(self) -> None:
        """Takes the folder, or renews the hold. Call it before each write. It may block.

        Raises `UsageError` if the folder is in use, and `DataError` if it cannot be written to.
        """
        with self._turn, trying_to(f"write to {self._folder}"), self._through_new_mounts():
            if not self._lock(_PATIENCE_S):
                self._renew()
            elif self._lock_file is not None and time.monotonic() > self._signed_at + RENEW_S / 2:
                self._renew_lock(self._lock_file)

    def rename(self, before: Sequence[str], now: Sequence[str]) -> None:
        """A seat has changed hands. It does not block, and the folder is told by the next hold."""
        self._names |= {self._name(before), self._name(now)}
        self._ours = self._name(now)

    def require_lapse(self, holder: bytes) -> None:
        """Raises `UsageError` unless all that they have left is a lease that nobody renews."""
        with trying_to(f"read {self._folder}"):
            if lease := self._lease():
                self._has_lapsed(lease, self._lease)
            elif tenants(self._folder):
                raise self._in_use(holder)

    def lock_soon(self) -> None:
        """Shares the leader's lock, if that can be had, so that a change of leader keeps it."""

        def lock() -> None:
            with self._turn, suppress(OSError, DataError, UsageError):
                self._lock(0.0)

        threading.Thread(target=lock, daemon=True).start()

    def release(self) -> None:
        """Spares the next start the wait for a lease. A lock goes with the process."""

        def remove() -> None:
            self._turn.acquire()  # For good, so that nothing renews it.
            with suppress(OSError):
                if self._is_ours(self._lease(), any_set=False):
                    if self._was_free:
                        free_if_unused(self._folder)
                    (self._folder / _LEASE).unlink()

        if self._renewed_at is not None:
            thread = threading.Thread(target=remove, daemon=True)
            thread.start()
            thread.join(_PATIENCE_S)

    @contextmanager
    def _through_new_mounts(self) -> Iterator[None]:
        """A file that was open when its mount was lost stays dead, so the next hold locks anew."""
        try:
            yield
        except OSError as error:
            if error.errno in _DEAD_FILE and (lock := self._lock_file) is not None:
                self._lock_file = None
                with suppress(OSError):
                    os.close(lock)
            raise

    def _name(self, coordinators: Iterable[str]) -> bytes:
        return ",".join(sorted(coordinators)).encode() + self._kind

    def _lock(self, patience_s: float) -> bool:
        """Returns False if there are no locks."""
        if self._lock_file is not None:
            self._sign(self._lock_file)
            return True
        if not isinstance(self._folder, Path):
            return False
        if self._renewed_at is None:
            require_own_shared(self._folder)
        self._refuse_other_run(self._folder)
        with making(self._folder / _LOCK):
            lock = open_no_link(self._folder / _LOCK, os.O_RDWR | os.O_CREAT, 0o622)
        keep_readers_out(lock)
        give_up = time.monotonic() + patience_s
        try:
            while not self._is_our_name(theirs := self._enter(lock)):
                fcntl.lockf(lock, fcntl.LOCK_UN)
                if time.monotonic() > give_up:
                    advice = f". If those machines are gone, delete {_LOCK} there"
                    raise self._in_use(theirs, advice)
                time.sleep(0.05)
            self._lock_file = lock
        except OSError as error:
            if error.errno not in _NO_LOCKS:
                raise
        finally:
            if self._lock_file is None:
                os.close(lock)
        return self._lock_file is not None

    def _sign(self, lock: int) -> None:
        """Puts the present coordinators in the place of an earlier set of them."""
        if (ours := self._ours) != self._signed:
            if _read(lock).partition(b"\n")[0] in self._names - {ours}:
                self._write(lock)
            self._signed = ours

    def _renew_lock(self, lock: int) -> None:
        """A file server may keep a dead host's lock for a while, so a namesake is only watched."""
        read = partial(_read, lock)
        if not self._is_ours(seen := read()):
            self._has_lapsed(seen, read)
        self._write(lock)
        self._signed_at = time.monotonic()

    def _write(self, lock: int) -> None:
        os.pwrite(lock, content := self._new_lease(), 0)
        os.ftruncate(lock, len(content))
        os.fsync(lock)

    def _refuse_other_run(self, folder: Path) -> None:
        """A fork's folder is both a run's and a shared one, so a history shows that it may be."""
        files = RunFiles(folder)
        if files.ledgers() and not Archive(folder).segments():
            own = self._own.resolve()
            if folder.resolve() not in (own, own.parent):
                raise UsageError(
                    f"{folder} is the --dir of another run, and cannot be a --checkpoint-dir. To "
                    "begin a job from that one's checkpoints, fork it"
                )

    def _enter(self, lock: int) -> bytes:
        """Takes a shared lock, and returns the coordinators that are named in the lock's file.

        The first process to take the lock writes its own coordinators there.
        """
        try:
            fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            pass
        else:
            self._write(lock)
            free_if_unused(self._folder)
        return _read(lock).partition(b"\n")[0]

    def _renew(self) -> None:
        if self._renewed_at is not None and time.monotonic() < self._renewed_at + RENEW_S / 2:
            return
        if self._renewed_at is None:
            require_exclusive_writes(self._folder)
        path, is_new, has_lapsed = self._folder / _LEASE, False, False
        began_at = time.monotonic()
        while not self._is_ours(seen := self._lease()):
            is_new = True
            if seen is None:
                create_new(path, self._new_lease())
            elif has_lapsed := self._has_lapsed(seen, self._lease):
                began_at = time.monotonic()
                write_durably(path, self._new_lease())
                time.sleep(RENEW_S)  # Another newcomer may have written too. The last one wins.
        if has_lapsed:
            free_if_unused(self._folder)
        if is_new:
            self._was_free = not FolderClaim(self._folder).owner()
        else:
            write_durably(path, self._new_lease())
        self._renewed_at = time.monotonic()
        self._tenure = self._tenure[0] + (is_new or not self.tenure()), began_at + _LEASE_S

    def _has_lapsed(self, seen: bytes, read: Callable[[], bytes | None]) -> bool:
        """Watches another's lease. Returns False if it is given up meanwhile."""
        give_up = time.monotonic() + _LEASE_S
        while (now := read()) == seen:
            if time.monotonic() > give_up:
                return True
            time.sleep(RENEW_S / 8)
        if now is None or self._is_ours(now):
            return False
        raise self._in_use(now.partition(b"\n")[0])

    def _lease(self) -> bytes | None:
        try:
            return (self._folder / _LEASE).read_bytes()
        except FileNotFoundError:
            return None

    def _new_lease(self) -> bytes:
        token = b"%016x" % self._tokens[-1] if self._tokens else b""
        name, beat = self._ours, secrets.token_hex(8).encode()
        return b"%s\n%s\n%s\n%s\n" % (name, beat, token, _signature(name, self._secret))

    def _is_ours(self, lease: bytes | None, *, any_set: bool = True) -> bool:
        if lease is None:
            return False
        name, _, token, *_ = *lease.split(b"\n"), b"", b""
        if self._kind and any_set:
            return self._is_our_name(name)
        return name in self._names and token in (b"", *(b"%016x" % x for x in self._tokens))

    def _is_our_name(self, name: bytes) -> bool:
        """A pool's earlier set may write its name late. `pool_sets` keeps those apart."""
        return name in self._names or bool(self._kind and name.endswith(_OF_A_POOL))

    def _in_use(self, theirs: bytes, advice: str = "") -> UsageError:
        return UsageError(
            f"the shared folder {self._folder} is in use by a running job, whose coordinators are "
            f"{_spelled(theirs)}. Stop it, and end those coordinators if they are "
            f"left, or give this one a --checkpoint-dir of its own{advice}"
        )
