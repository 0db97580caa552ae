"""What one check of the guard and one look for carried data cost: `python outside_costs.py`."""

import importlib
import time

import numpy as np

from samestep.state.state import State


def least_ms(call):
    times = []
    for _ in range(5):
        began = time.thread_time()
        call()
        times.append(time.thread_time() - began)
    return f"{min(times) * 1000:8.2f} ms"


def measure(title, values):
    state = State(values)
    state.begin_loop()
    print(f"{title:32} the check {least_ms(state.check)}", end="")
    try:
        carried = importlib.import_module("samestep.state.outside.carried").Carried(values)
        print(f"   a look {least_ms(lambda: carried.look(surely=True))}")
    except ImportError:  # The release has none.
        print()


def main():
    measure("one array", {"w": np.zeros(8)})
    transformers = importlib.import_module("transformers")
    model = transformers.GPT2LMHeadModel(transformers.GPT2Config(n_embd=48))
    optimizer = importlib.import_module("torch").optim.AdamW(model.parameters())
    model(model.dummy_inputs["input_ids"]).logits.sum().backward()
    optimizer.step()
    measure("GPT-2, 164 modules", {"model": model, "optimizer": optimizer})
    records = [{"tokens": [index] * 8} for index in range(2_000_000)]
    measure(f"and {len(records):,} records", {"model": model, "optimizer": optimizer})


main()
