"""What the state's checks cost for a GPT-2 of transformers with AdamW, in CPU time."""

import gc
import statistics
import sys
import time

import numpy as np
import torch
from transformers import GPT2Config, GPT2LMHeadModel

from samestep.worker.state import State
from samestep.worker.state_guard import Guard

if "--frozen" in sys.argv:  # As in a worker, whose opening imports are loaded before it forks.
    gc.freeze()


def report(label, function):
    times = []
    for _ in range(7):
        began = time.thread_time()
        function()
        times.append(time.thread_time() - began)
    print(f"{label}: {1000 * statistics.median(times):.1f} ms")


torch.set_num_threads(1)
model = GPT2LMHeadModel(GPT2Config(n_embd=96, vocab_size=8000))
optimizer = torch.optim.AdamW(model.parameters())
tokens = torch.arange(8)[None]
model(tokens, labels=tokens).loss.backward()
optimizer.step()
state = State({"model": model, "optimizer": optimizer})
state.begin_loop()
print(f"{len(gc.get_objects()):,} objects, {len(list(model.modules()))} modules")
report("the guard", Guard(state.values).check)
report("the whole check", state.check)
report("the end of a pass", state.end_pass)
report("a snapshot", lambda: state.snapshot(lambda nbytes: np.empty(nbytes, np.uint8)))
