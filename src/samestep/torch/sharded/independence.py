"""Tries whether an unknown optimizer updates each tensor by itself.

Its `step` runs on all the parameters at once, and on each one as a holder would run it. Meanwhile
the program's own parameters have small tensors in place of their weights. So the first run is
plain PyTorch's, even if `step` knows a parameter by its identity, its place or a global variable.
"""

import json
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from samestep.core.errors import UsageError
from samestep.device.arrays import copy_of
from samestep.state.tensors import parameters_of
from samestep.state.torch.packed import Packed
from samestep.torch.inventory import Names
from samestep.torch.sharded.first_state import FirstState
from samestep.torch.sharded.other import OtherUpdate
from samestep.torch.sharded.parameters import working_dtype
from samestep.torch.sharded.replica import Replica, cannot_divide
from samestep.torch.shared.rules import State
from samestep.torch.shared.trials import sample
from samestep.worker.seeding import generators_kept, seed_generators

_LONGEST_AXIS = 12  # It can still be split into 2, 3 or 4 heads.
_SCALES = 1.0, 1e4, 1e-4, 1.0  # Of the steps' gradients, so that any threshold is crossed.


def require_independence(
    optimizer: Optimizer, model: nn.Module, names: Names, given: FirstState
) -> bool:
    """Returns whether it also moves a parameter that has no gradient."""
    eager = getattr(torch.compiler, "set_stance", None)
    with generators_kept(), eager("force_eager") if eager else nullcontext():
        for is_small in True, False:  # Its `step` may need the true shapes.
            try:
                with _stand_ins(model, is_small=is_small):
                    states = given.flags if is_small else given.own
                    own = OtherUpdate(optimizer, names, model).named
                    return _try(optimizer, model, names, {x: states(x) for x in own})
            except UsageError:
                raise
            except Exception as error:
                failure = error
    raise cannot_divide(optimizer, f"a trial of its step raised {failure!r:.200}") from failure


@contextmanager
def _stand_ins(model: nn.Module, *, is_small: bool) -> Iterator[None]:
    plain = _plain_parameters(model)
    before = [(each, each.data, each.grad) for each in plain]
    try:
        for at, each in enumerate(plain):
            shape = (
                torch.Size(min(x, _LONGEST_AXIS) for x in each.shape) if is_small else each.shape
            )
            each.grad, each.data = None, _values(shape, working_dtype(each), at)
        yield
    finally:
        for each, data, gradient in before:
            each.grad, each.data = None, data
            each.grad = gradient


def _values(shape: torch.Size, dtype: torch.dtype, seed: int) -> Tensor:
    return sample(shape.numel(), dtype).mul(1000 + seed).sin().mul(1 + seed % 3).view(shape)


def _try(optimizer: Optimizer, model: nn.Module, names: Names, states: dict[str, State]) -> bool:
    members = {each: names[each] for each in parameters_of(optimizer) if each in names}
    themselves = {each: each for each in members}
    together, apart = (Replica(optimizer, model, themselves) for _ in range(2))
    for group in *together.optimizer.param_groups, *apart.optimizer.param_groups:
        if group.get("lr") is not None and not group["lr"]:  # As at the start of a warm-up.
            group["lr"] += 1e-3
    together.optimizer.state.update({x: Packed.of(states[y]).entry() for x, y in members.items()})
    for number, scale in enumerate(_SCALES):
        update = OtherUpdate(apart.optimizer, members, model)
        expected = {each: each.detach().clone() for each in _plain_parameters(model)}
        gradients = {
            each: _values(each.shape, each.dtype, 7 * number + at) * scale
            for at, each in enumerate(members)
        }
        seed_generators(number)  # Noise that is drawn for each tensor is then the same in both.
        for each, name in members.items():
            weights, gradient = each.detach().clone(), gradients[each].clone()
            expected[each] = update.step_alone(name, weights, gradient, states[name])
            states[name] = Packed.of(states[name]).entry()  # Tensors no longer share memory.
        update.step_the_rest()
        for each in members:
            each.grad = gradients[each]
        seed_generators(number)
        together.step()
        for each in members:
            each.grad = None
        for name, each in model.named_parameters():
            ours = expected.get(each), states[members[each]] if each in members else {}
            theirs = each.detach(), together.optimizer.state.get(each, {})
            if each in expected and _bits(ours) != _bits(theirs):
                why = "depends on other tensors, or on which one it is"
                raise cannot_divide(optimizer, f"its update of {name!r} {why}")
    before = _bits([(each.detach(), together.optimizer.state[each]) for each in members])
    try:
        together.step()
    except Exception:  # So would plain PyTorch, and then nothing can differ from that.
        return False
    return before != _bits([(each.detach(), together.optimizer.state[each]) for each in members])


def _plain_parameters(model: nn.Module) -> list[Tensor]:
    return [x for x in model.parameters() if type(x.data) is Tensor and x.is_floating_point()]


def _bits(values: object) -> object:
    packed = Packed.of({"values": values})
    return json.loads(packed.form)[0], [
        copy_of(each, device=False).tobytes() for each in packed.arrays.values()
    ]
