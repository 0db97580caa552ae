"""Writes a job's metrics as one run of TensorBoard, which has each step once."""

import io
from collections.abc import Mapping
from pathlib import Path

from samestep.core.errors import UsageError, trying_to
from samestep.protocol.metric_rows import Rows

_FILE = "events.out.tfevents.samestep"


def write_events(folder: Path, rows: Rows, dates: Mapping[int, float]) -> None:
    """A running TensorBoard sees only what is appended, so the bytes that are right are kept."""
    events = _encoded(rows, dates)
    with trying_to(f"write to {folder}"):
        folder.mkdir(parents=True, exist_ok=True)
        with (folder / _FILE).open("a+b") as file:
            file.seek(0)
            kept = len(old) if events.startswith(old := file.read()) else 0
            file.truncate(kept)
            file.write(events[kept:])


def _encoded(rows: Rows, dates: Mapping[int, float]) -> bytes:
    try:
        from tensorboard.compat.proto.event_pb2 import Event
        from tensorboard.summary.writer.record_writer import RecordWriter
    except ImportError:
        raise UsageError("--tensorboard needs that package: pip install tensorboard") from None
    writer = RecordWriter(stream := io.BytesIO())
    writer.write(Event(file_version="brain.Event:2").SerializeToString())
    for step, row in rows.items():
        for name, value in row.items():  # One event each, since the last row has yet to grow.
            summary = {"value": [{"tag": name, "simple_value": value}]}
            event = Event(step=step, wall_time=dates[step], summary=summary)
            writer.write(event.SerializeToString())
    return stream.getvalue()
