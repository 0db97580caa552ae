"""A checkpoint's file: a snapshot, followed by the bytes that the ranks carry outside the state.

Each distinct blob is one more U8 tensor. The metadata's key `CARRIED` names each rank's tensor, or
has null for a rank that gave none. The layers' modes are those of the highest rank, whichever made
the snapshot, so all writers have the same bytes. Most often the file is the snapshot itself.
"""

import json
from typing import Any

import numpy as np

from samestep.core.reduce.combine import Bytes
from samestep.protocol.ports import Gathered
from samestep.state.safetensors_file import (
    CARRIED,
    LINKS,
    METADATA,
    MODES,
    head_of,
    split,
    take_carried,
)


def parts_of(state: Bytes, gathered: Gathered) -> list[Bytes]:
    """The file's bytes in order, with no copy of the arrays or the blobs.

    `state` may be an earlier checkpoint's file, whose blobs these then replace.
    """
    sizes = [sum(map(len, pieces)) for pieces in gathered.blobs]
    if not any(sizes) and gathered.modes is None:
        return [state]
    entries, data = split(state)
    has_links = entries[METADATA].pop(LINKS, "")  # The blobs have each rank's own.
    if not (any(sizes) or has_links) and entries[METADATA].get(MODES, "") == gathered.modes:
        return [state]
    end = min((x["data_offsets"][0] for x in take_carried(entries) if x), default=len(data))
    parts, prefix = [data[:end]], f"{CARRIED}."
    if gathered.modes is not None:
        entries[METADATA].pop(MODES, None)
        entries[METADATA] |= {MODES: gathered.modes} if gathered.modes else {}
    if not any(sizes):
        return [np.frombuffer(head_of(entries), np.uint8), *parts]
    while any(name.startswith(prefix) for name in entries):  # A state's keys may be any text.
        prefix += "_"
    for number, (size, pieces) in enumerate(zip(sizes, gathered.blobs, strict=True)):
        offsets, end = (end, end + size), end + size
        entries[f"{prefix}{number}"] = {"dtype": "U8", "shape": [size], "data_offsets": offsets}
        parts += pieces
    names = [None if number is None else f"{prefix}{number}" for number in gathered.by_rank]
    entries[METADATA][CARRIED] = json.dumps(names, separators=(",", ":"))
    return [np.frombuffer(head_of(entries), np.uint8), *parts]


def carried_in(file: Any) -> list[bytes | None]:
    """What each rank of the job that wrote the file gave. Equal blobs are one object."""
    entries, data = split(file)
    spans = [each and tuple(each["data_offsets"]) for each in take_carried(entries)]
    blobs = {span: data[slice(*span)].tobytes() for span in set(spans) if span}
    return [blobs.get(span) for span in spans]
