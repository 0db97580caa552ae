"""Whoever takes a call gets a proof of the secret, so a stranger's `run.json` must get none made.

A launcher that notes addresses first leaves an empty file, whose name only a holder of the secret
can work out. That name would serve to try guesses too, so it lies in the lock's private folder.
"""

import hmac
from contextlib import suppress
from pathlib import Path

from samestep.core.errors import UsageError
from samestep.system import seals
from samestep.system.lock import is_locked, make_lock, private_folder


def vouch_for(folder: Path, addresses: list[str], secret: bytes) -> None:
    if not (mark := _mark(folder, addresses, secret)).exists():
        make_lock(folder)
        mark.touch(0o600)


def are_vouched_for(folder: Path, addresses: list[str], secret: bytes) -> bool:
    """Whether a launcher holds the folder, or one with this secret has noted these addresses."""
    if seals.has_trust() or is_locked(folder, shared=True):
        return True
    with suppress(OSError):
        try:
            return bool(_mark(folder, addresses, secret).stat())
        except PermissionError:  # What a user has unpacked is not root's.
            return private_folder(folder).lstat().st_uid == 0
    return False


def not_vouched_for(folder: Path, addresses: list[str]) -> UsageError:
    return UsageError(
        f"nothing shows that {folder} was launched with this secret, so it was not used on the "
        f"coordinators that the folder names, {','.join(addresses)!r}. If those are yours, give "
        f"the job's secret, or name them with --coordinators, or set {seals.TRUST_VARIABLE}=1"
    )


def _mark(folder: Path, addresses: list[str], secret: bytes) -> Path:
    name = hmac.digest(secret, f"addresses {addresses!a}".encode(), "sha256").hex()
    return private_folder(folder) / name
