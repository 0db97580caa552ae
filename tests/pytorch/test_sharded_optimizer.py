"""What `train(..., shard=True)` does to a piece, and what it refuses. No job runs here."""

import copy
import sys
from functools import partial

import pytest

from samestep.core.errors import UsageError
from samestep.state.state import State
from samestep.state.tensors import as_array, tensor_view
from samestep.worker.sharded.hands import Hands
from samestep.worker.sharded.holder import Piece
from samestep.worker.sharded.sharded import Link

torch = pytest.importorskip("torch")

from torch import nn, optim  # noqa: E402
from torch.nn.utils import prune  # noqa: E402

from samestep.torch.sharded.first_state import FirstState  # noqa: E402
from samestep.torch.sharded.known import WHOLE, KnownUpdate  # noqa: E402
from samestep.torch.sharded.optimizer import ShardedOptimizer  # noqa: E402
from samestep.torch.shared.rules import ELEMENTWISE  # noqa: E402


class InPieces:
    def __init__(self, kind, values):
        parameter = nn.Parameter(values.clone())
        self.update = KnownUpdate(kind([parameter], lr=1e-2), {parameter: "w"})
        self.weights = as_array(parameter).reshape(-1)
        self.cuts = [slice(None)] if self.update.is_whole else [slice(128), slice(128, None)]
        self.pieces = [Piece("w", cut.start or 0, self.weights[cut]) for cut in self.cuts]
        for piece in self.pieces:
            piece.state = self.update.first(piece, FirstState([], {}, {}))

    def step(self, total):
        for piece, cut in zip(self.pieces, self.cuts, strict=True):
            piece.sum = as_array(total).reshape(-1)[cut].copy()
            self.update.apply(piece, weight=4.0, factor=0.3)
        return tensor_view(self.weights).view(total.shape)


@pytest.mark.parametrize("kind", [*ELEMENTWISE, *WHOLE], ids=lambda kind: kind.__name__)
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
def test_pieces_follow_torchs_update_of_float32_weights(kind, dtype):
    if kind is optim.Adagrad and torch.__version__ < "2.5":
        pytest.skip("this Adagrad makes its state only in its constructor")
    first, *totals = torch.randn(7, 13, 17, generator=torch.Generator().manual_seed(0)).to(dtype)
    ours, master = InPieces(kind, first), nn.Parameter(first.float().clone())
    optimizer = kind([master], lr=1e-2)
    for number, total in enumerate(totals):
        master.grad = total.float() / 4 * 0.3
        optimizer.step()
        assert torch.equal(ours.step(total), master.to(dtype))
        if number == 2:
            ours.weights[5] = master.data.view(-1)[5] = 0.25
    assert not torch.equal(master.view(-1)[6:], first.float().view(-1)[6:])


@pytest.mark.parametrize("flushes", [False, True])
def test_pieces_on_several_threads_get_the_bits_of_one(flushes, request):
    """Some of the squared gradients are denormal."""
    first, *totals = torch.randn(3, 200, 64, generator=torch.Generator().manual_seed(0))
    totals = [as_array(each * 1e-18) for each in totals]
    request.addfinalizer(partial(sys.setswitchinterval, sys.getswitchinterval()))
    request.addfinalizer(partial(torch.set_flush_denormal, False))
    sys.setswitchinterval(1e-6)
    torch.set_flush_denormal(flushes)

    def updated(count):
        update = InPieces(optim.AdamW, first).update
        pieces = [Piece("w", 64 * at, row) for at, row in enumerate(as_array(first).copy())]
        for piece in pieces:
            piece.state = update.first(piece, FirstState([], {}, {}))
        for total in totals:
            with Hands(count) as hands:
                for piece, row in zip(pieces, total.copy(), strict=True):
                    piece.sum = row
                    hands.give(lambda x=piece: update.apply(x, weight=1, factor=1) or bool)
                hands.finish()
        return [each.tobytes() for x in pieces for each in (x.weights, *x.state.values())]

    assert updated(4) == updated(1)


def shard(model, optimizer, state=None):
    state = state or State({"model": model, "optimizer": optimizer})
    (shards := ShardedOptimizer(model, [optimizer], state, lambda: None)).begin(0, 3)
    return shards, state


def hooked(model):
    optimizer = optim.Adam(model.parameters())
    optimizer.register_step_pre_hook(print)
    return optimizer


def with_gaps(model):
    model.bias = nn.Parameter(torch.zeros(6)[::2])
    return optim.Adam(model.parameters())


REFUSED = {
    "cannot do that with LBFGS": lambda model: optim.LBFGS(model.parameters()),
    "'weight', since it is torch.float16": lambda model: optim.Adam(model.half().parameters()),
    "must have parameters of the model": lambda _: optim.Adam([nn.Parameter(torch.ones(1))]),
    "step hooks": hooked,
    "'bias', since it has gaps": with_gaps,
}


@pytest.mark.parametrize("message", REFUSED)
def test_what_cannot_be_sharded_is_named(message):
    optimizer = REFUSED[message](model := nn.Linear(2, 3))
    with pytest.raises(UsageError, match=message):
        shard(model, optimizer)


def test_a_model_on_another_kind_of_device_is_refused():
    model = nn.Linear(2, 3, device="meta")
    with pytest.raises(UsageError, match="'weight', since it is on meta"):
        shard(model, optim.Adam(model.parameters()), State({}))


@pytest.mark.parametrize(
    ("code", "message"),
    [
        ("optimizer.state[model.weight]", "uses optimizer.state"),
        ("optimizer.state.get(model.weight)", "uses optimizer.state"),
        ("list(optimizer.state.values())", "uses optimizer.state"),
        ("optimizer.state.clear()", "uses optimizer.state"),
        ("alias.clear()", "uses optimizer.state"),
        ("alias.pop(model.weight, None)", "uses optimizer.state"),
        ("alias[model.weight] = {}", "uses optimizer.state"),
        ("alias[model.weight].get('exp_avg')", "uses optimizer.state"),
        ("[x.clear() for x in alias.values()]", "uses optimizer.state"),
        ("copy.deepcopy(alias)", "uses optimizer.state"),
        ("optimizer.state_dict()", "uses optimizer.state"),
        ("copy.deepcopy(optimizer)", "uses optimizer.state"),
        ("optimizer.load_state_dict(earlier)", "uses optimizer.state"),
        ("optimizer.add_param_group({'params': [model.bias]})", "added, removed or .* 'bias'"),
        ("model.weight.data = torch.zeros(4, 2)", "reshaped 'weight'"),
    ],
)
def test_a_pass_that_needs_the_whole_optimizer_is_stopped(code, message):
    optimizer = optim.Adam([(model := nn.Linear(2, 3)).weight])
    scope = {"model": model, "optimizer": optimizer, "earlier": optimizer.state_dict()}
    scope["alias"] = optimizer.state
    shards, _ = shard(model, optimizer)
    with pytest.raises(UsageError, match=message):
        exec(f"{code}; shards.check()", scope | {"copy": copy, "torch": torch, "shards": shards})


def test_state_that_is_turned_on_late_is_refused():
    ours = InPieces(optim.SGD, torch.ones(200))
    optimizer = ours.update._optimizer
    optimizer.param_groups[0]["momentum"] = 0.9
    ours.update = KnownUpdate(optimizer, {optimizer.param_groups[0]["params"][0]: "w"})
    with pytest.raises(UsageError, match="turn such a setting on before the first step"):
        ours.step(torch.ones(200))


def test_no_weight_moves():
    model = nn.Sequential(nn.Linear(200, 100), nn.Linear(200, 100))
    state = State({"model": model, "optimizer": (optimizer := optim.Adam(model.parameters()))})
    view, address, layout = model[0].weight.detach(), model[1].weight.data_ptr(), state.layout()
    shard(model, optimizer, state)
    assert model[0].weight.data_ptr() == view.data_ptr()
    assert model[1].weight.data_ptr() == address
    assert state.layout() == layout


def test_weights_whose_channels_come_last_count_as_saved():
    model = nn.Conv2d(16, 130, 3).to(memory_format=torch.channels_last)
    values = {"model": model, "optimizer": (optimizer := optim.Adam(model.parameters()))}
    weights = Link.of(shard(model, optimizer)[0].sharded).weights
    weights.require_saved(values)
    with pytest.raises(UsageError, match="must be in `state`"):
        weights.require_saved({"gaps": model.weight.detach()[:, ::3], "bias": model.bias})


def test_a_parameter_that_pruning_renames_is_still_followed():
    model = nn.Linear(2, 3)
    shards, _ = shard(model, optim.Adam(model.parameters()))
    prune.l1_unstructured(model, "weight", 0.5)
    model.weight_orig.data = model.weight_orig.data.clone()
    shards.check()
    weights = Link.of(shards.sharded).weights
    assert list(weights.indexes) == ["weight", "bias"]
    weights.write(0, as_array(torch.arange(9.0)).view("uint8"))
    assert model.weight_orig.view(-1).tolist() == [0, 1, 2, 3, 4, 5]


def test_a_worker_that_is_restored_after_a_thaw_plans_its_memory_as_the_first_did():
    model = nn.Linear(2, 3)
    model.weight.requires_grad_(False)
    shards = ShardedOptimizer(model, [optim.Adam(model.parameters())], State({}), lambda: None)
    model.weight.requires_grad_(True)
    shards.begin(5, 3)
    assert Link.of(shards.sharded).weights.frozen == {0}
