"""Which optimizers `shard=True` takes besides torch's own, and that they get torch's bits."""

from types import SimpleNamespace

import pytest

from samestep.core.errors import UsageError
from samestep.state.state import State
from samestep.worker.sharded.holder import Holder
from samestep.worker.sharded.sharded import Link

torch = pytest.importorskip("torch")

from torch import nn, optim  # noqa: E402

from samestep.torch.sharded.optimizer import ShardedOptimizer  # noqa: E402
from tests.pytorch import optimizer_kinds as kinds  # noqa: E402
from tests.pytorch.in_pieces import (  # noqa: E402
    Holders,
    gradients_of,
    new_model,
    same_weights,
    step_plainly,
    widened,
)

TAKEN = {
    "a subclass": lambda model: [kinds.WithDefaults(model.parameters(), model)],
    "with its own step": lambda model: [kinds.Warming(model.parameters())],
    "fused": lambda model: [kinds.Warming(model.parameters(), fused=True)],
    "named": lambda model: [kinds.Warming(model.named_parameters())],
    "from scratch": lambda model: [kinds.Trusting(model.parameters())],
    "restless": lambda model: [kinds.Restless(model.parameters())],
    "with a basis": lambda model: [kinds.Rotating(model.parameters(), 0.1)],
    "by shape": lambda model: [kinds.Splitting(model.parameters())],
    "with state from its constructor": lambda model: [
        optim.Adagrad(model.parameters(), initial_accumulator_value=0.5)
    ],
    "three": lambda model: [
        optim.NAdam(model[2].parameters()),
        optim.AdamW(model[0].parameters()),
        kinds.Trusting(model[1].parameters()),
    ],
    "8 bits": lambda model: [kinds.eight_bits([model[0].weight])],
}


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize(
    "kind", [pytest.param(x, marks=[pytest.mark.slow] * (x == "8 bits")) for x in TAKEN]
)
def test_the_weights_are_plain_torchs(kind, dtype):
    if kind == "8 bits" and not kinds.has_torchao():
        pytest.skip("it needs torchao")
    if torch.__version__ < "2.6" and kind in ("named", "with state from its constructor"):
        pytest.skip("this torch has neither")
    plain = widened(model := new_model(dtype))
    holders = Holders(model, TAKEN[kind](model))
    assert same_weights(model, plain)
    holders.step(range(6))
    step_plainly(plain, TAKEN[kind](plain), range(6))
    assert same_weights(model, plain) and not same_weights(model, new_model(dtype))


def test_only_tensors_that_need_it_are_left_whole():
    model = new_model()
    optimizers = [kinds.WithDefaults(model[0].parameters()), kinds.Warming([model[1].weight])]
    tensors = Holders(model, optimizers).weights.tensors
    assert [each.name for each in tensors if each.whole] == ["1.weight"]


def stepping(change):
    """An SGD whose `step` first calls `change(self, parameters, model)`."""

    def make(model):
        class Own(optim.SGD):
            @torch.no_grad()
            def step(self, closure=None):
                own = [x for x in self.param_groups[0]["params"] if x.grad is not None]
                if own:
                    change(self, own, model)
                super().step()

        optimizer = Own(model.parameters(), lr=0.0)  # As at the start of a warm-up.
        optimizer.model, optimizer.slow = model, {id(model[1].bias)}
        optimizer.inner = optim.SGD(model.parameters())
        return optimizer

    return make


def scaled(parameters, factor):
    for at, each in enumerate(parameters):
        each.grad *= factor(at, each)


REFUSED = {
    "a norm of all": (
        lambda _, own, __: nn.utils.clip_grad_norm_(own, 1000),
        "of '0.weight' depends on other tensors",
    ),
    "a rate by place": (lambda _, own, __: scaled(own, lambda at, _: 0.9**at), "of '0.bias'"),
    "a rate by id": (
        lambda self, own, _: scaled(own, lambda _, x: 1 + (id(x) in self.slow)),
        "of '1.bias'",
    ),
    "a variable": (lambda _, __, model: model[2].bias.mul_(0.5), "of '2.bias'"),
    "one draw for all": (
        lambda _, own, __: torch._foreach_mul_([x.grad for x in own], float(torch.rand(()))),
        "of '0.bias'",
    ),
    "a shared estimate": (
        lambda self, own, _: self.param_groups[0].update(d=float(own[0].grad.sum())),
        r"changes its param_groups\[0\]\['d'\]",
    ),
    "state on a parameter": (
        lambda _, own, __: setattr(own[0], "last", own[0].grad.clone()),
        "keeps state in attributes of '0.weight'",
    ),
    "the model": (lambda self, *_: self.model.eval(), "attribute 'model'"),
    "an inner optimizer": (lambda self, *_: self.inner.step(), "another optimizer"),
    "an object": (
        lambda self, own, _: self.state[own[0]].update(projector=object()),
        "'projector' is a builtins.object",
    ),
}


@pytest.mark.parametrize("kind", REFUSED)
def test_a_step_that_needs_more_than_one_tensor_is_refused_and_changes_nothing(kind):
    (change, words), model = REFUSED[kind], new_model()
    with pytest.raises(UsageError, match=f"cannot do that with Own, since .*{words}"):
        Holders(model, [stepping(change)(model)])
    assert same_weights(model, new_model()) and model.training
    assert all(each.grad is None for each in model.parameters())


def test_a_worker_that_is_restored_to_a_later_count_still_starts():
    optimizer = kinds.Rotating((model := new_model()).parameters())
    shards = ShardedOptimizer(model, [optimizer], State({}), lambda: None)
    optimizer.state["steps"] = 3
    shards.begin(3, 3)
    link = Link.of(shards.sharded)
    assert Holder(None, link.weights, link._first, 0, 1).size_of(0) > 160 * 160 * 4


def test_noise_that_is_drawn_for_each_tensor_is_taken():
    model, noisy = new_model(), stepping(lambda _, own, __: scaled(own, lambda *_: torch.rand(())))
    holders = Holders(model, [optimizer := noisy(model)])
    optimizer.param_groups[0]["lr"] = 1
    holders.step([0])
    factors = (new_model()[0].bias - model[0].bias) / gradients_of(model, 0)["0.bias"]
    assert 0 < factors.median() < 1 and factors.std() < 1e-3


def test_a_shared_value_that_comes_late_is_refused_then():
    class Late(kinds.Warming):
        def step(self, closure=None):
            group = self.param_groups[0]
            for each in group["params"] if group.get("count", 0) > 6 else ():
                self.largest = float(each.grad.max())
            super().step()

    holders = Holders(model := new_model(), [Late(model.parameters())])
    holders.step(range(7))
    with pytest.raises(UsageError, match="changes its attribute 'largest'"):
        holders.step([7])


def test_one_that_moves_a_parameter_with_no_gradient_is_refused_only_in_such_a_step():
    shards = Holders(model := new_model(), [kinds.Restless(model.parameters())]).shards
    shards.require_gradients(SimpleNamespace(used=set(model.parameters())))
    with pytest.raises(UsageError, match=r"'2\.weight' has no gradient in this step"):
        shards.require_gradients(SimpleNamespace(used=set(model[:2].parameters())))
