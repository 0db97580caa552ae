"""States whose snapshots, as version 0.2.0 wrote them, lie beside this file.

Run under that version, it writes them again.
"""

from pathlib import Path

import numpy as np

FOLDER = Path(__file__).parent


def arrays():
    w = np.zeros(3)
    values = {"w": w, "momentum": np.zeros(3), "log": [], "best": float("inf")}

    def update():
        values["momentum"] = values["momentum"] / 2 + 1
        w[:] += values["momentum"]
        values["log"].append(values["best"])
        values["best"] = float(w[0])

    return values, update


def model(tied=False):
    import torch

    net = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Linear(2, 2)).eval()
    if tied:
        net[1].weight = net[0].weight
    for parameter in net.parameters():
        torch.nn.init.ones_(parameter)
    optimizer = torch.optim.SGD(net.parameters(), lr=0.25, momentum=0.5)

    def update():
        for parameter in net.parameters():
            parameter.grad = torch.ones_like(parameter)
        optimizer.step()

    # An optimizer's groups have other keys in each version of torch.
    return {"model": net, "momenta": Momenta(optimizer)}, update


class Momenta:
    def __init__(self, optimizer):
        self.optimizer = optimizer

    def state_dict(self):
        return self.optimizer.state_dict()["state"]

    def load_state_dict(self, saved):
        self.optimizer.load_state_dict(self.optimizer.state_dict() | {"state": saved})


STATES = {"arrays": arrays, "model": model, "tied": lambda: model(tied=True)}

if __name__ == "__main__":
    from samestep.worker.state import State  # Where version 0.2.0 has it.

    for name, make in STATES.items():
        values, update = make()
        state = State(values)
        for step in (1, 2):
            update()
            saved = state.snapshot(lambda nbytes: np.empty(nbytes, np.uint8))
            saved.tofile(FOLDER / f"{name}-{step}.safetensors")
