"""Whether the snapshots of two ranks hold the same state, although their files may differ."""

import json
from typing import Any

import numpy as np
from xxhash import xxh3_64

from samestep.state import safetensors_file


def content_digest(snapshot: Any) -> int:
    """A digest of all but the note of which replaced arrays the program still refers to.

    A correct program may keep such a reference on one rank alone (see `left` in aliasing.py).
    """
    arrays, metadata = safetensors_file.read(snapshot)
    record = json.loads(metadata.get("samestep.record", "{}"))
    record.setdefault("memory", {}).pop("left", None)
    outline = [(name, array.dtype.name, array.shape) for name, array in arrays.items()]
    header = metadata["samestep.tree"], metadata["samestep.declared"], record, outline
    digest = xxh3_64(json.dumps(header, sort_keys=True).encode())
    for array in arrays.values():
        digest.update(array.reshape(-1).view(np.uint8).data)
    return digest.intdigest()
