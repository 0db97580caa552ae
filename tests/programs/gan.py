"""A generator and a critic with spectral normalization, whose optimizers take turns."""

import torch
import trial
from torch import nn

import samestep

torch.manual_seed(0)
generator = nn.Sequential(
    nn.Linear(4, 16, bias=False), nn.BatchNorm1d(16), nn.ReLU(), nn.Linear(16, 8)
)
critic = nn.Sequential(
    nn.utils.spectral_norm(nn.Linear(8, 16)), nn.Tanh(), nn.Linear(16, 1, bias=False)
)
both = nn.ModuleDict({"generator": generator, "critic": critic})
optimizers = [torch.optim.Adam(net.parameters(), 0.002, (0.5, 0.99)) for net in (critic, generator)]
state = {"both": both, "optimizers": optimizers, "turn": 0}
fixed_noise = torch.randn(4, 4)


def loss(part):
    real, _ = trial.batch(part)
    fake = generator(torch.randn(len(real), 4))
    if state["turn"]:
        return -critic(fake).mean()
    mixed = torch.lerp(real, fake.detach(), torch.rand(len(real), 1)).requires_grad_()
    (slope,) = torch.autograd.grad(critic(mixed).sum(), mixed, create_graph=True)
    return (
        critic(fake.detach()).mean() - critic(real).mean() + (slope.norm(dim=1) - 1).pow(2).mean()
    )


with samestep.join(trial.DATA, state=state, **trial.JOB) as job:
    for step, _ in samestep.torch.backward(job, both, loss):
        trial.maybe_die(step)
        optimizers[state["turn"]].step()
        state["turn"] = int(step.number % 3 == 1)
        critic.requires_grad_(not state["turn"])
        if job.rank == 0 and step.number % 5 == 0:
            generator.eval()
            torch.save(generator(fixed_noise), f"samples-{step.number}.pt")
            generator.train()
trial.report(job, both)
