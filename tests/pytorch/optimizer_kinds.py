"""Optimizers that are not torch's own, written as such optimizers usually are."""

import os
import sys
from importlib.util import find_spec

import torch
from torch import optim


class WithDefaults(optim.AdamW):
    def __init__(self, parameters, model=None):
        super().__init__(parameters, lr=0.01, betas=(0.8, 0.9))
        self.model = model


class Warming(optim.AdamW):
    """It counts its steps in a group, and rescales each tensor's gradient."""

    @torch.no_grad()
    def step(self, closure=None):
        for group in self.param_groups:
            group["count"] = group.get("count", 0) + 1
            for each in group["params"]:
                if each.grad is not None:
                    each.grad *= min(group["count"] / 4, 1) / (each.grad.norm() + 1e-3)
        return super().step(closure)


class Trusting(optim.Optimizer):
    """It has plain numbers and a list in its state, and flags from its constructor."""

    def __init__(self, parameters):
        super().__init__(parameters := list(parameters), {"lr": 0.01})
        self.rates = {each: 1 + at % 2 for at, each in enumerate(parameters)}
        for each in parameters:
            self.state[each]["is_matrix"] = each.ndim > 1

    @torch.no_grad()
    def step(self, closure=None):
        for group in self.param_groups:
            for each in group["params"]:
                if each.grad is None:
                    continue
                state = self.state[each]
                if "step" not in state:
                    state |= {"step": 0, "moments": [torch.zeros_like(each), torch.zeros(())]}
                state["step"] += 7
                mean, size = state["moments"]
                mean.lerp_(each.grad, 0.3)
                state["trust"] = float(each.norm() / (size.add_(mean.norm()) + 1))
                rate = group["lr"] * self.rates[each] * getattr(each, "rate", 1) / state["step"]
                each.data = each - mean * rate * (state["trust"] if state["is_matrix"] else 1)


class Restless(optim.SGD):
    """It takes a missing gradient for zeros."""

    def __init__(self, parameters):
        super().__init__(parameters, lr=0.01, momentum=0.9, weight_decay=0.1)

    def step(self, closure=None):
        for each in self.param_groups[0]["params"]:
            each.grad = torch.zeros_like(each) if each.grad is None else each.grad
        return super().step(closure)


class Splitting(optim.SGD):
    """It needs the true shapes."""

    def step(self, closure=None):
        for each in self.param_groups[0]["params"]:
            each.grad.mul_(torch.arange(5).repeat(each.shape[-1] // 5) if each.ndim == 2 else 1)
        return super().step(closure)


class Rotating(optim.SGD):
    """It keeps a matrix by columns, and counts its steps under a key that is no parameter."""

    @torch.no_grad()
    def step(self, closure=None):
        self.state["steps"] = self.state.get("steps", 0) + 1
        for each in self.param_groups[0]["params"]:
            if each.grad is not None and each.ndim == 2:
                if self.state["steps"] % 5 == 1:
                    self.state[each]["basis"] = torch.linalg.eigh(each.grad.T @ each.grad)[1]
                basis = self.state[each]["basis"]
                each.grad.copy_((each.grad @ basis).tanh() @ basis.T + basis.sum(0))
        return super().step(closure)


class Batching(optim.SGD):
    """It gathers its parameters in a list, so it needs an optimizer for each."""

    @torch.no_grad()
    def step(self, closure=None):
        gradients = [x.grad for x in self.param_groups[0]["params"] if x.grad is not None]
        if gradients:
            torch.nn.utils.clip_grad_norm_(self.param_groups[0]["params"], 0.5)
            torch._foreach_sign_(gradients)
        return super().step(closure)


def has_torchao():
    """The Makefile installs it apart."""
    if (apart := os.path.join(sys.prefix, "apart")) not in sys.path:
        sys.path.append(apart)
    return bool(find_spec("torchao"))


def eight_bits(parameters, *, own_step=False):
    assert has_torchao()
    from torchao.optim import AdamW8bit

    class Counting(AdamW8bit):
        def step(self, closure=None):
            self.calls = getattr(self, "calls", 0) + 1
            return super().step(closure)

    return (Counting if own_step else AdamW8bit)(parameters, lr=0.01)
