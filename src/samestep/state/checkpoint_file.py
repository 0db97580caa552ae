"""A checkpoint's file: a snapshot, followed by the bytes that the ranks carry outside the state.

Each distinct blob is one more U8 tensor. The metadata's key `CARRIED` names each rank's tensor, or
has null for a rank that gave none. The layers' modes are those of the highest rank, whichever made
the snapshot, so all writers have the same bytes. Most often the file is the snapshot itself.
"""

import json
from collections.abc import Sequence
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np

from samestep.core import listing
from samestep.core.blocks import block_of, cuts
from samestep.core.entries import digest_of
from samestep.core.reduce.arithmetic import checksum
from samestep.core.reduce.combine import Bytes
from samestep.protocol.ports import Gathered, SaveOrder
from samestep.state.safetensors_file import (
    CARRIED,
    LINKS,
    METADATA,
    MODES,
    carried_prefix,
    head_of,
    sizes_in,
    split,
    take_carried,
)


class Cut(NamedTuple):
    """What one machine writes of a checkpoint."""

    whole: list[Bytes]  # A small checkpoint's file, in parts. Then the rest does not matter.
    head: list[list[Bytes]]  # Blocks, each in parts.
    tensors: list[Bytes]  # The share's blocks. The last fields are as in `Share`.
    carried: list[list[Bytes]]
    layout: int
    first: int
    total: int


def cut(order: SaveOrder) -> Cut:
    parts = parts_of(order.state, order.gathered or Gathered())
    (entries, rest), data = split(parts[0]), split(order.state)[1]
    head = parts[0][: len(parts[0]) - len(rest)]
    blobs = sorted({tuple(each["data_offsets"]) for each in take_carried(entries) if each})
    del entries[METADATA]
    spans, own = listing.share_of(sizes := sizes_in(entries), order.share)
    is_small = sum(sizes) <= listing.WHOLE_BYTES
    own = own[:0] if order.tensors or (is_small and order.gathered is None) else own
    low = spans[own[0]].start if own and len(data) < sum(sizes) else 0
    tensors = [data[spans[n].start - low : spans[n].stop - low] for n in own]
    assert [len(each) for each in tensors] == [len(spans[n]) for n in own]
    size, blob_sizes = sum(map(len, parts)), [end - start for start, end in blobs]
    is_writer = order.gathered is not None
    return Cut(
        parts if is_writer and is_small and size - len(head) <= listing.WHOLE_BYTES else [],
        [[head[each.start : each.stop]] for each in cuts(len(head), ())],
        tensors,
        _regrouped(parts, size - sum(blob_sizes), cuts(0, blob_sizes)) if is_writer else [],
        digest_of(entries),
        own.start,
        len(spans),
    )


def is_saved_as(state: Bytes, digest: int) -> bool:
    """Whether the digest is that of the state's own file, or of the listing of its blocks."""
    if checksum(state) == digest:
        return True
    entries, data = split(state)
    spans = cuts(len(state) - len(data), sizes_in(entries))
    return listing.Listing(tuple(block_of(state[x.start : x.stop]) for x in spans)).digest == digest


def _regrouped(parts: Sequence[Bytes], start: int, spans: Sequence[range]) -> list[list[Bytes]]:
    """For each span of the parts' bytes from `start` on, views of them."""
    placed = list(zip(parts, accumulate(map(len, parts), initial=-start), strict=False))
    return [
        [
            part[max(span.start - at, 0) : span.stop - at]
            for part, at in placed
            if at < span.stop and span.start < at + len(part)
        ]
        for span in spans
    ]


def parts_of(state: Bytes, gathered: Gathered) -> list[Bytes]:
    """The file's bytes in order, with no copy of the arrays or the blobs.

    `state` may be an earlier checkpoint's file, whose blobs these then replace, or a share.
    """
    sizes = [sum(map(len, pieces)) for pieces in gathered.blobs]
    if not any(sizes) and gathered.modes is None:
        return [state]
    entries, data = split(state)
    has_links = entries[METADATA].pop(LINKS, "")  # The blobs have each rank's own.
    if not (any(sizes) or has_links) and entries[METADATA].get(MODES, "") == gathered.modes:
        return [state]
    take_carried(entries)
    end = sum(sizes_in(entries))
    parts, prefix = [data[:end]], carried_prefix(entries)
    if gathered.modes is not None:
        entries[METADATA].pop(MODES, None)
        entries[METADATA] |= {MODES: gathered.modes} if gathered.modes else {}
    if not any(sizes):
        return [np.frombuffer(head_of(entries), np.uint8), *parts]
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
