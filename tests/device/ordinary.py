"""ordinary.py DEVICE NAME: trains one of `pytorch/ordinary_programs.py` on a device.

A worker is killed on the way, and every rank checks its weights against those of bare PyTorch.
"""

import torch

import os  # isort: skip
import runpy
import signal
import sys
from functools import partial
from pathlib import Path

from stand_in import place_for

import samestep
import samestep.torch

DEVICE, NAME = sys.argv[1:]
PLACE = place_for(DEVICE)
known = runpy.run_path(str(Path(__file__).parents[1] / "pytorch" / "ordinary_programs.py"))
for data in known["X"], known["Y"]:
    data.data = data.to(PLACE)
torch.set_default_device(PLACE)

program, alone = known["made"](NAME), known["made"](NAME)
for each in program, alone:
    if "scaler" in each.state:
        each.state["scaler"] = torch.amp.GradScaler(PLACE, 2.0**12, growth_interval=2)
known["train_alone"](alone)
join = partial(samestep.join, known["MANIFEST"], steps=known["STEPS"], **known["SETTINGS"])
with join(state=program.state) as job:
    steps = samestep.torch.backward(job, program.model, lambda x: program.loss(x.ids.tolist()))
    for step, _ in steps:
        program.update(step.number)
        if (step.number, job.rank) == (3, 1) and not os.path.exists("killed"):
            Path("killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
torch.testing.assert_close(list(program.tensors()), list(alone.tensors()))
print("the weights are right")
