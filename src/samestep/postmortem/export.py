"""A checkpoint's arrays as a plain safetensors file."""

from pathlib import Path

import numpy as np

from samestep.core.errors import UsageError, trying_to
from samestep.postmortem.load import read_snapshot
from samestep.state.safetensors_file import entries_of, head_of
from samestep.state.state import arrays_under
from samestep.system.atomic import write_durably


def export_state(run: Path, step: int | str | None, key: str | None, output: Path) -> int:
    """With `key`, names are those inside it, as in its `state_dict()`. Returns their count."""
    keys = None if key is None else [key]
    found = arrays_under(read_snapshot(run, step, keys), keys)
    arrays = {name.removeprefix(f"{key}." if keys else ""): each for name, each in found.items()}
    if not arrays:
        raise UsageError("that holds no arrays. `samestep.load_state` gives plain values too")
    assert len(arrays) == len(found)
    entries = entries_of(arrays, {"format": "pt"})  # transformers refuses a file without this.
    parts = (arrays[name].reshape(-1).view(np.uint8).data for name in list(entries)[1:])
    with trying_to(f"write {output}"):
        write_durably(output.absolute(), head_of(entries), *parts)
    return len(arrays)
