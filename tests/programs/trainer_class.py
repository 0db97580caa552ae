"""A trainer class with options, a configuration file, a log file and no `with`."""

import argparse
import json
import logging
import os
import time
from pathlib import Path

import torch
import trial

import samestep


class Trainer:
    def __init__(self, config):
        self.model = trial.mlp(config["width"])
        self.optimizer = torch.optim.AdamW(self.model.parameters(), config["lr"])
        self.scheduler = torch.optim.lr_scheduler.OneCycleLR(self.optimizer, 0.05, total_steps=20)
        self.seen = 0

    def state_dict(self):
        parts = {
            name: getattr(self, name).state_dict() for name in ("model", "optimizer", "scheduler")
        }
        return parts | {"seen": self.seen}

    def load_state_dict(self, saved):
        for name in ("model", "optimizer", "scheduler"):
            getattr(self, name).load_state_dict(saved[name])
        self.seen = saved["seen"]

    def loss(self, part):
        x, y = trial.batch(part)
        return torch.nn.functional.cross_entropy(self.model(x), y)

    def fit(self):
        job = samestep.join(trial.DATA, state={"trainer": self}, **trial.JOB)
        self.model.train()
        began = time.time()
        for index, (step, loss) in enumerate(samestep.torch.backward(job, self.model, self.loss)):
            trial.maybe_die(step)
            torch.nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
            self.optimizer.step()
            self.optimizer.zero_grad()
            self.scheduler.step()
            self.seen += 1
            logging.info("loss %.3f, %.3f s a step", loss, (time.time() - began) / (index + 1))
        trial.report(job, self.model, self.seen)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--lr", type=float, default=0.01)
    config = {"width": 16, "started": time.time()} | vars(parser.parse_args())
    rank = os.environ["RANK"]
    Path(f"config-{rank}.json").write_text(json.dumps(config))
    logging.basicConfig(filename=f"train-{rank}.log", level=logging.INFO)
    torch.manual_seed(0)
    Trainer(config).fit()


if __name__ == "__main__":
    main()
