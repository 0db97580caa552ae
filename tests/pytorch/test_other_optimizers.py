"""Which optimizers `shard=True` takes besides torch's own, and that they get torch's bits."""

import itertools
import random
from types import SimpleNamespace

import pytest

from samestep.core.errors import UsageError
from samestep.state.state import State
from samestep.worker.sharded.holder import Holder
from samestep.worker.sharded.sharded import Link

torch = pytest.importorskip("torch")

from torch import nn, optim  # noqa: E402

from samestep.torch.sharded.known import WHOLE  # noqa: E402
from samestep.torch.sharded.optimizer import ShardedOptimizer  # noqa: E402
from samestep.torch.shared.rules import ELEMENTWISE  # noqa: E402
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
    "one for each": lambda model: [kinds.Batching([x], momentum=0.5) for x in model.parameters()],
    "8 bits": lambda model: [kinds.eight_bits([model[0].weight])],
    "8 bits with its own step": lambda model: [
        kinds.eight_bits(model[0].parameters(), own_step=True)
    ],
}


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize(
    "kind", [pytest.param(x, marks=[pytest.mark.slow] * ("8 bits" in x)) for x in TAKEN]
)
def test_the_weights_are_plain_torchs(kind, dtype):
    if "8 bits" in kind and not kinds.has_torchao():
        pytest.skip("it needs torchao")
    if torch.__version__ < "2.6" and kind in ("named", "with state from its constructor"):
        pytest.skip("this torch has neither")
    plain = widened(model := new_model(dtype))
    holders = Holders(model, TAKEN[kind](model))
    assert same_weights(model, plain)
    holders.step(range(6))
    step_plainly(plain, TAKEN[kind](plain), range(6))
    assert same_weights(model, plain) and not same_weights(model, new_model(dtype))


@pytest.mark.parametrize("base", [*ELEMENTWISE, *WHOLE], ids=lambda x: x.__name__)
def test_a_subclass_may_call_any_step_of_torchs(base):
    class Decaying(base):
        def step(self, closure=None):
            self.param_groups[0]["lr"] *= 0.9
            return super().step(closure)

    model, plain = new_model(), new_model()
    holders = Holders(model, [Decaying([model[0].weight, model[1].weight], lr=0.01)])
    holders.shards.require_gradients(SimpleNamespace(used=set()))
    holders.step(range(2))
    step_plainly(plain, [Decaying([plain[0].weight, plain[1].weight], lr=0.01)], range(2))
    assert same_weights(model, plain) and not same_weights(model, new_model())


def test_only_tensors_that_need_it_are_left_whole():
    model = new_model()
    optimizers = [kinds.WithDefaults(model[0].parameters()), kinds.Warming([model[1].weight])]
    tensors = Holders(model, optimizers).weights.tensors
    assert [each.name for each in tensors if each.whole] == ["1.weight"]


def stepping(change, after=0):
    """An SGD whose `step` first calls `change(self, parameters)`, once it has had some steps."""

    class Own(optim.SGD):
        calls = 0

        @torch.no_grad()
        def step(self, closure=None):
            self.calls += 1
            if self.calls > after:
                change(self, self.param_groups[0]["params"])
            super().step()

    def make(model):
        optimizer = Own(model.parameters(), lr=0.1)
        optimizer.model, optimizer.last = model, model[2].bias
        optimizer.inner, optimizer.generator = optim.SGD(model.parameters()), torch.Generator()
        optimizer.noise, optimizer.counter = random.Random(0), itertools.count()
        return optimizer

    return make


def for_each(change):
    def all_of_them(self, own):
        for each in own:
            change(self, each)

    return all_of_them


def by_a_sum(_, own):
    total = 0.0
    for each in own:
        if each.numel() >= 4096:
            total += float(each.grad.norm())
    for each in own:
        each.grad /= max(total, 1)


def by_a_list(_, own):
    add = (seen := []).append
    for each in own:
        add(each.grad.norm())
    for each in own:
        each.grad /= max(seen)


def by_a_buffer(_, own):
    total = torch.zeros(())
    for each in own:
        each.grad /= total.add_(each.grad.norm())


def by_a_function(_, own):
    def scale():
        return largest

    for each in own:
        largest = each.grad.max()
    for each in own:
        each.grad /= scale()


def by_a_handler(_, own):
    last = 1
    for each in own:
        try:
            each.grad.view(-1, 160)
        except RuntimeError:
            each.grad *= last
        last = each.grad.norm()


def by_a_passing_attribute(self, own):
    self.total = 0
    for each in own:
        self.total += each.grad.norm()
        each.grad /= self.total
    del self.total


def by_place(_, own):
    for at, each in enumerate(own):
        each.grad *= 0.9**at


def until_one_is_large(_, own):
    for each in own:
        each.grad *= 2
        if each.numel() > 4096:
            break


def by_pairs(_, own):
    for each in own:
        for other in own:
            each.grad += other.grad.mean()


def with_one_buffer(self, own):
    buffer = torch.ones(())
    for each in own:
        self.state[each]["scale"] = buffer


CALLS = []
AT_ONCE = r"uses all its parameters at once \(.*, line \d+\)\. If no .*Own\(\[p\]"
REFUSED = {
    "a norm of all": (lambda _, own: nn.utils.clip_grad_norm_(own, 1000), AT_ONCE),
    "a check of all": (lambda _, own: all(x.grad.isfinite().all() for x in own), AT_ONCE),
    "a comprehension": (
        lambda self, _: [y for x in self.param_groups for y in x["params"]],
        AT_ONCE,
    ),
    "their number": (lambda _, own: len(own), AT_ONCE),
    "all states": (lambda self, _: list(self.state.values()), AT_ONCE),
    "a rate by place": (by_place, AT_ONCE),
    "a sum over the large ones": (by_a_sum, "'0.weight' changes its variable 'total'"),
    "a list": (by_a_list, "changes its variable 'add'"),
    "a buffer": (by_a_buffer, "changes its variable 'total'"),
    "a function": (by_a_function, "changes its variable 'largest'"),
    "a handler": (by_a_handler, "changes its variable 'last'"),
    "a passing attribute": (by_a_passing_attribute, "changes its attribute 'total'"),
    "a break": (until_one_is_large, "its parameters"),
    "pairs": (by_pairs, "inside a loop over them"),
    "one buffer in all states": (with_one_buffer, "shares memory"),
    "another's weights": (lambda self, _: self.last.mul_(0.5), "uses '2.bias'"),
    "another's gradient": (lambda self, _: self.last.grad, "uses '2.bias'"),
    "another's state": (lambda self, _: self.state[self.last], "one tensor's state"),
    "one draw for all": (lambda *_: torch.rand(()), "one random number for all"),
    "torch's generator": (
        for_each(lambda self, _: torch.rand((), generator=self.generator)),
        "changes its attribute 'generator'",
    ),
    "Python's": (for_each(lambda self, _: self.noise.random()), "changes its attribute 'noise'"),
    "a counter": (for_each(lambda self, _: next(self.counter)), "its attribute 'counter'"),
    "a global": (lambda *_: CALLS.append(1), "changes variable 'CALLS'"),
    "its class": (lambda self, _: setattr(type(self), "calls", 1), "changes variable 'calls'"),
    "a shared estimate": (
        for_each(lambda self, x: self.param_groups[0].update(d=float(x.grad.sum()))),
        r"changes its (param_groups\[0\]\['d'\]|variable 'group')",
    ),
    "state on a parameter": (
        for_each(lambda _, x: setattr(x, "last", x.grad.clone())),
        "keeps state in attributes of '0.weight'",
    ),
    "the model": (lambda self, _: self.model.eval(), "attribute 'model'"),
    "an inner optimizer": (lambda self, _: self.inner.step(), "another optimizer"),
    "an object": (
        for_each(lambda self, x: self.state[x].update(projector=object())),
        "'projector' is a builtins.object",
    ),
}


@pytest.mark.parametrize("after", [0, 5])
@pytest.mark.parametrize("kind", REFUSED)
def test_a_step_that_needs_more_than_one_tensor_is_refused_when_it_does(kind, after):
    (change, words), model, plain = REFUSED[kind], new_model(), new_model()
    optimizer = stepping(change, after)(model)
    if after:
        (holders := Holders(model, [optimizer])).step(range(after))
        step_plainly(plain, [stepping(change, after)(plain)], range(after))
    with pytest.raises(UsageError, match=f"cannot do that with Own, since .*{words}"):
        holders.step([after]) if after else Holders(model, [optimizer])
    assert same_weights(model, plain) and model.training
    assert all(each.grad is None for each in model.parameters())


def test_so_is_one_that_would_not_know_a_parameters_twin():
    model = new_model()
    slow = {id(model[1].bias)}
    by_id = for_each(lambda _, x: x.grad.mul_(1 + (id(x) in slow)))
    with pytest.raises(UsageError, match=r"knows '1\.bias' by its id"):
        Holders(model, [stepping(by_id, 9)(model)])
    by_variable = for_each(lambda _, x: x.grad.mul_(1 + (x is model[1].bias)))
    with pytest.raises(UsageError, match="reaches the model through 'model'"):
        Holders(model, [stepping(by_variable, 9)(model)])


def test_and_one_that_has_a_parameter_outside_the_model():
    outside, model = nn.Parameter(torch.ones(())), new_model()
    with pytest.raises(UsageError, match="parameters that are not sharded"):
        Holders(model, [kinds.Warming([*model.parameters(), outside])])


def with_its_own_variables(self, own):
    limit = 0.5 + self.calls
    for each in own:
        if each not in self.state:
            self.state[each] = {"mean": torch.zeros_like(each)}
        size = float(each.grad.norm())
        sizes = [float(each.grad.sum(axis).norm()) for axis in range(each.ndim)]
        if size > limit:
            each.grad *= limit / max(sizes)
        each.grad += self.state[each]["mean"].lerp_(each.grad, 0.1)
    for each in own:
        size = each.grad.numel()
        each.grad /= size


def test_a_round_may_have_variables_of_its_own_and_decide_by_its_tensors_values():
    make, model, plain = stepping(with_its_own_variables), new_model(), new_model()
    Holders(model, [make(model)]).step(range(4))
    step_plainly(plain, [make(plain)], range(4))
    assert same_weights(model, plain) and not same_weights(model, new_model())


def test_a_worker_that_is_restored_to_a_later_count_still_starts():
    optimizer = kinds.Rotating((model := new_model()).parameters())
    shards = ShardedOptimizer(model, [optimizer], State({}), lambda: None)
    optimizer.state["steps"] = 3
    shards.begin(3, 3)
    link = Link.of(shards.sharded)
    assert Holder(None, link.weights, link._first, 0, 1).size_of(0) > 160 * 160 * 4


def test_noise_that_is_drawn_for_each_tensor_is_taken():
    model, noisy = new_model(), stepping(for_each(lambda _, x: x.grad.mul_(torch.rand(()))))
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
    shards = Holders(model := new_model(), [kinds.Warming(model.parameters())]).shards
    shards.require_gradients(SimpleNamespace(used=set()))
    shards = Holders(model := new_model(), [kinds.Restless(model.parameters())]).shards
    shards.require_gradients(SimpleNamespace(used=set(model.parameters())))
    with pytest.raises(UsageError, match=r"'2\.weight' has no gradient in this step"):
        shards.require_gradients(SimpleNamespace(used=set(model[:2].parameters())))
