"""Returns from inside the loop once the loss stops falling, then loads the best weights."""

import copy

import torch
import trial

import samestep


def train(job, model, optimizer, state):
    def loss(part):
        x, y = trial.batch(part)
        return torch.nn.functional.cross_entropy(model(x), y)

    def measure(part):
        with torch.no_grad():
            return {"loss": loss(part)}

    for step, _ in samestep.torch.backward(job, model, loss):
        trial.maybe_die(step)
        optimizer.step()
        if step.number % 3 == 2:
            model.eval()
            held_out = float(job.evaluate(trial.DATA, measure)["loss"])
            state["plateau"].step(held_out)
            if held_out < state["best"] - 0.4:
                state.update(best=held_out, misses=0, weights=copy.deepcopy(model.state_dict()))
            else:
                state["misses"] += 1
            if state["misses"] == 4:
                return step.number
            model.train()
    return -1


torch.manual_seed(0)
model = trial.mlp()
optimizer = torch.optim.Adam(model.parameters(), 0.03)
plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, patience=1, threshold=0.1)
state = {"model": model, "optimizer": optimizer, "plateau": plateau}
state |= {"best": float("inf"), "misses": 0, "weights": None}
with samestep.join(trial.DATA, state=state, **trial.JOB | {"steps": 200}) as job:
    print("stopped at", train(job, model, optimizer, state))
    model.load_state_dict(state["weights"])
    trial.report(job, model)
