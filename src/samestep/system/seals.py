"""Seals show that a checkpoint's carried data came from one of this user's own jobs.

The key is made from the secret that the user has given, or else lies in their home. It is never in
a job's folder. The home also keeps each key that was made from a secret, so the secret may change.
See journal/trusting-a-folder.md.
"""

import hmac
import os
import secrets
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from hashlib import sha256
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import TypeVar

from samestep.system import given_key

TRUST_VARIABLE = "SAMESTEP_TRUST"
_NAME_BYTES, _KEY_BYTES = 8, 32
BLANK = bytes(_NAME_BYTES + 32)  # A seal is its key's name, and an HMAC.
_OWN = "own"  # The name of the key for jobs with no secret of the user's.
_PATIENCE_S = 10.0  # With a home that hangs.
_Found = TypeVar("_Found")


def home_folder() -> Path:
    """Raises `RuntimeError` if the user has no home."""
    given = Path(os.environ.get("XDG_STATE_HOME", ""))
    return (given if given.is_absolute() else Path.home() / ".local/state") / "samestep"


def trust() -> None:
    """The user has given `--trust`. That holds for the processes that this one starts too."""
    os.environ[TRUST_VARIABLE] = "1"


def has_trust() -> bool:
    return os.environ.get(TRUST_VARIABLE) == "1"


def hand_down(secret: bytes | None) -> None:
    """Gives a key to the processes that this one starts, unless it has been given one itself."""
    if given_key.VARIABLE in os.environ:
        return
    made = hmac.digest(secret, b"seals", "sha256") if secret else key()
    os.environ[given_key.VARIABLE] = made.hex()
    if secret:
        _key_in_home(lambda: _keep(_name(made).hex(), made), patience_s=1)


@cache
def key() -> bytes:
    new = secrets.token_bytes(_KEY_BYTES)  # With no home to keep it, it serves for one run.
    return given_key.take() or _key_in_home(lambda: _keep(_OWN, new)) or new


def sealed(data: bytes) -> bytes:
    """`data` ends in `BLANK`, which the seal replaces."""
    assert data.endswith(BLANK)
    content = memoryview(data)[: -len(BLANK)]
    return b"".join([content, _seal(key(), content)])


def is_trusted(data: bytes) -> bool:
    """Whether it ends in a seal of this user's, or they have given `--trust`."""
    content, seal = memoryview(data)[: -len(BLANK)], data[-len(BLANK) :]

    def fits(candidate: bytes | None) -> bool:
        return candidate is not None and hmac.compare_digest(seal, _seal(candidate, content))

    return (
        has_trust()
        or fits(key())
        or fits(_key_in_home(lambda: _read(seal[:_NAME_BYTES].hex())))
        or fits(_key_in_home(lambda: _read(_OWN)))
    )


def _seal(with_key: bytes, content: memoryview) -> bytes:
    return _name(with_key) + hmac.digest(with_key, sha256(content).digest(), "sha256")


def _name(of_key: bytes) -> bytes:
    return sha256(of_key).digest()[:_NAME_BYTES]


def _read(name: str) -> bytes:
    return (home_folder() / "keys" / name).read_bytes()


def _keep(name: str, new: bytes) -> bytes:
    """Returns the key of that name, which is `new` unless another process came first."""
    if not (path := home_folder() / "keys" / name).exists():
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
        with NamedTemporaryFile(buffering=0, dir=path.parent) as draft, suppress(FileExistsError):
            draft.write(new)
            os.fsync(draft)
            os.link(draft.name, path)
    return _read(name)


def _key_in_home(get: Callable[[], bytes], patience_s: float = _PATIENCE_S) -> bytes | None:
    """None if the home gives no whole key in time."""
    found = in_home(get, patience_s)
    return found if found and len(found) == _KEY_BYTES else None


def in_home(get: Callable[[], _Found], patience_s: float = _PATIENCE_S) -> _Found | None:
    """None if the home fails or hangs."""
    found: list[_Found] = []

    def work() -> None:
        with suppress(OSError, RuntimeError):
            found.append(get())

    (thread := threading.Thread(target=work, daemon=True)).start()
    thread.join(patience_s)
    return next(iter(found), None)
