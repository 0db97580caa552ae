"""The record of a run: one append-only file of JSON lines for each process.

An event is one write(2), made before the act that it announces or after the answer that it
reports. So a kill can cost at most an unfinished last line, and never reorders events.
"""

import os
import socket
import time
import uuid
from pathlib import Path

import msgspec
import numpy as np
import xxhash

from .workload import Spec


class Event(msgspec.Struct, tag=True, kw_only=True, gc=False):
    time: float = msgspec.field(default_factory=time.time)


class Joining(Event):
    spec: Spec
    steps: int  # Where the job must end, by its limit or by `break`.


class Joined(Event):
    """The code between `join` and the loop saw this state."""

    state: str


class Carried(Event):
    """After this step's pass, the rank had this outside `state`."""

    step: int
    rank: int
    value: str


class Began(Event):
    """The body was called, as the worker's own rank or, to prove a restore, as another."""

    step: int
    epoch: int
    slots: int
    rank: int
    world_size: int
    held: list[int]
    replayed: bool
    state: str
    is_audit: bool = False


def is_audit(step):
    """A program is not told that, so this looks inside."""
    return type(step._run).__name__ == "Repeat"


class Entered(Event):
    """The body was called, and has yet to claim a part."""

    step: int
    replayed: bool


class Updated(Event):
    """A holder updated this stretch of a tensor. `before` and `after` cover weights and state."""

    step: int
    machine: str
    name: str
    start: int
    stop: int
    before: str
    sum: str
    after: str


class Normed(Event):
    step: int
    value: float


class Read(Event):
    step: int
    slot: int
    ids: list[int]
    records: list[int]
    seed: int


class Sent(Event):
    step: int
    name: str
    slot: int
    value: str


class Got(Event):
    """A result, as it arrived or as it looked after being kept for some steps."""

    step: int
    name: str
    value: str


class Returning(Event):
    """The body is about to return. Until then its step cannot commit."""

    step: int
    held: list[int]
    replayed: bool
    rank: int


class Yielded(Event):
    step: int
    slots: int
    replayed: bool
    state: str
    value: str
    draws: list[float]
    rank: int


class Passed(Event):
    """The loop's pass for this step has done all its work."""

    step: int


class Breaking(Event):
    """The worker is about to leave the loop by `break`."""

    step: int


class Evaluated(Event):
    step: int
    value: str


class Ended(Event):
    steps: int
    state: str


class Answered(Event):
    """`samestep status`, started at `asked`, printed this."""

    asked: float
    state: str
    committed_steps: int
    digest: str
    following: int = 0
    schedule: str = ""
    run: int = 1
    run_is_open: bool = True
    suspects: tuple[str, ...] = ()


class Listed(Event):
    """`samestep steps` gave this for a step's metric."""

    step: int
    value: float | None


class Twin(Event):
    """A run of the same job without faults ended with this."""

    committed_steps: int
    digest: str


class Loaded(Event):
    """`load_state` was asked for a checkpoint that must hold the state as of entering `step`."""

    label: str
    step: int
    state: str | None  # None if it could not be loaded.
    digests: tuple[int, ...] = ()  # Of every file of that step that the ledger has ever named.


class Held(Event):
    """These sound copies of checkpoints have come and gone. Each has its disk, step and digest."""

    came: list[tuple[str, int, int]]
    went: list[tuple[str, int, int]]
    by_fault: bool


class Fault(Event):
    kind: str
    detail: str


class Spell(Event):
    """From `began` until now, nothing happened to a pool but what `kind` says."""

    kind: str
    began: float
    machines: int  # At its end.


_InBody = Entered | Began | Read | Sent | Got | Normed | Returning | Updated
_InLoop = Yielded | Evaluated | Carried | Passed | Breaking
_FromOutside = Answered | Listed | Twin | Loaded | Held | Fault | Spell
_decoder = msgspec.json.Decoder(Joining | Joined | _InBody | _InLoop | Ended | _FromOutside)


class Recorder:
    def __init__(self, folder, role):
        Path(folder).mkdir(parents=True, exist_ok=True)
        name = f"{role}-{socket.gethostname()}-{os.getpid()}-{uuid.uuid4().hex[:6]}.jsonl"
        self._file = os.open(Path(folder, name), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def __call__(self, event):
        os.write(self._file, msgspec.json.encode(event) + b"\n")


def load(folder):
    """Each process's events, by file name, from anywhere under `folder`."""
    return {
        path.stem: _decoder.decode_lines(path.read_bytes().rpartition(b"\n")[0])
        for path in sorted(Path(folder).rglob("*.jsonl"))
    }


def fingerprint(value):
    """A digest of the dtype, shape and bits of an array, or of a dict of arrays."""
    if isinstance(value, dict):
        text = " ".join(f"{key}={fingerprint(value[key])}" for key in sorted(value))
        return xxhash.xxh3_64_hexdigest(text.encode())
    array = np.asarray(value)
    digest = xxhash.xxh3_64(f"{array.dtype.char}{array.shape}".replace("q", "l").encode())
    digest.update(np.ascontiguousarray(array).reshape(-1).view(np.uint8))
    return digest.hexdigest()
