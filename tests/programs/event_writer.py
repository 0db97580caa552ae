"""A writer in the style of TensorBoard's, whose thread drains a queue into a file."""

import json
import queue
import threading
from pathlib import Path

import numpy as np
import trial

import samestep


class SummaryWriter(threading.Thread):
    def __init__(self, folder):
        super().__init__(daemon=True)
        folder.mkdir(parents=True, exist_ok=True)
        self.events, self.path, self.written = queue.Queue(), folder / "events.jsonl", 0
        self.start()

    def run(self):
        with self.path.open("a") as file:
            for event in iter(self.events.get, None):
                self.written += file.write(json.dumps(event) + "\n")

    def add_scalar(self, tag, value, step):
        self.events.put([tag, float(value), step])

    def close(self):
        self.events.put(None)
        self.join()


state = {"w": np.zeros(8)}
with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    writer = SummaryWriter(Path("runs", "first")) if job.rank == 0 else None
    for step, total in job.map_reduce(lambda part: trial.squares(state["w"], part)):
        trial.maybe_die(step)
        state["w"] -= 0.003 * total["grad"]
        if writer:
            writer.add_scalar("loss", total["loss"], step.number)
    if writer:
        writer.close()
trial.report(job, state["w"])
