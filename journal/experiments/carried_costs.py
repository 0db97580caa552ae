"""What the census and one save of carried data cost: `python carried_costs.py`."""

import time

import torch
import transformers

from samestep.state.outside.after_join import AfterJoin
from samestep.state.outside.carried import Carried


def measure(title, values, change=bool):
    for _ in range(3):
        began = time.thread_time()
        joined = AfterJoin(values)
        at_join = time.thread_time()
        carried = Carried(values, joined=joined)
        at_loop = time.thread_time()
        change()
        changed = time.thread_time()
        size = len(carried.save())
        spans = at_join - began, at_loop - at_join, time.thread_time() - changed
        print(title, "join, loop, save:", *(f"{x * 1000:.0f}" for x in spans), f"ms, {size} bytes")


def main():
    model = transformers.GPT2LMHeadModel(transformers.GPT2Config(n_embd=48))
    optimizer = torch.optim.AdamW(model.parameters())
    model(model.dummy_inputs["input_ids"]).logits.sum().backward()
    optimizer.step()
    values, losses = {"model": model, "optimizer": optimizer}, []
    measure("GPT-2", values)
    measure("and losses", values, lambda: losses.__init__([time.time()] * 120_000))
    losses.clear()
    records = [{"tokens": [index] * 8} for index in range(500_000)]
    measure(f"and {len(records):,} records", values)


main()
