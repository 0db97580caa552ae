"""Whether the snapshots of two ranks hold the same state, although their files may differ."""

import json
from typing import Any

import numpy as np
from xxhash import xxh3_64

from samestep.state import safetensors_file


def content_digest(snapshot: Any) -> int:
    """A digest of all but the record of where the arrays lie in memory.

    That depends on which arrays the program still refers to, which may differ between ranks.
    """
    arrays, metadata = safetensors_file.read(snapshot)
    record = json.loads(metadata.get("samestep.record", "{}"))
    record.pop("memory", None)
    outline = [(name, array.dtype.name, array.shape) for name, array in arrays.items()]
    header = metadata["samestep.tree"], metadata["samestep.declared"], record, outline
    digest = xxh3_64(json.dumps(header, sort_keys=True).encode())
    for array in arrays.values():
        digest.update(array.reshape(-1).view(np.uint8).data)
    return digest.intdigest()
