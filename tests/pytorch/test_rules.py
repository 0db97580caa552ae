"""An optimizer's rule gives the same bits on pieces as the optimizer does on the whole tensor."""

import functools

import pytest

torch = pytest.importorskip("torch")

from samestep.torch.shared import aliases  # noqa: E402
from samestep.torch.shared.pieces import cut_share, whole_share  # noqa: E402
from samestep.torch.shared.rules import STEP, Group, is_elementwise  # noqa: E402
from samestep.torch.shared.trials import can_share  # noqa: E402

OPTIMIZERS = [
    ("SGD", {}),
    ("SGD", {"momentum": 0.9, "nesterov": True, "weight_decay": 0.1}),
    ("SGD", {"momentum": 0.9, "dampening": 0.1, "fused": True}),
    ("Adam", {"amsgrad": True, "weight_decay": 0.1, "maximize": True}),
    ("AdamW", {"lr": torch.tensor(0.01)}),
    ("AdamW", {"foreach": True}),
    ("AdamW", {"fused": True}),
    ("Adamax", {}),
    ("RAdam", {}),
    ("RMSprop", {"centered": True, "momentum": 0.5}),
    ("Adagrad", {"lr_decay": 0.1}),
    ("Adagrad", {"fused": True}),
    ("Adadelta", {}),
    ("Rprop", {}),
]


@pytest.fixture(autouse=True)
def one_thread():
    """As in a worker that cuts tensors."""
    before = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(before)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16, torch.float16])
@pytest.mark.parametrize(("name", "options"), OPTIMIZERS)
def test_pieces_get_the_bits_of_the_whole(name, options, dtype):
    generator = torch.Generator().manual_seed(0)
    whole = torch.randn(3237, generator=generator).to(dtype)
    optimizer = getattr(torch.optim, name)([whole], **options)
    assert is_elementwise(optimizer)
    group = Group(optimizer, optimizer.param_groups[0])
    if not group.covers(whole, {}):
        old_adagrad = name == "Adagrad" and torch.__version__ < "2.5"  # It gets the plain update.
        assert old_adagrad or (name, options.get("fused"), dtype.itemsize) == ("SGD", True, 2)
        return
    parts = [part for index in range(5) for _, part in cut_share({0: 3237}, index, 5, 192)]
    copy, state = whole.clone(), optimizer.state.get(whole, {})
    states = {
        copy[part]: {key: (x if key == STEP else x[part]).clone() for key, x in state.items()}
        for part in parts
    }
    for _ in range(8):  # RAdam changes its formula at the sixth.
        gradient = torch.randn(3237, generator=generator).to(dtype)
        whole.grad = gradient.clone()
        optimizer.step()
        for piece, part in zip(states, parts, strict=True):
            piece.grad = gradient[part].clone()
        group.rule.apply(optimizer.defaults, [(group.options, states)])
    assert torch.equal(copy.view(torch.uint8), whole.view(torch.uint8))
    assert group.covers(whole, optimizer.state[whole])


def test_an_optimizer_that_runs_other_code_is_not_shared():
    def make():
        return torch.optim.Adam([torch.zeros(1)])

    scheduled, patched, hooked = make(), make(), make()
    torch.optim.lr_scheduler.StepLR(scheduled, 1)
    patched.step = functools.wraps(patched.step)(lambda: None)
    hooked.register_step_post_hook(lambda *_: None)
    others = patched, hooked, torch.optim.NAdam([torch.zeros(1)])
    assert is_elementwise(scheduled)
    assert not any(map(is_elementwise, others))


@pytest.mark.parametrize("count", [1, 2, 3, 7, 64])
def test_the_shares_cover_each_element_once(count):
    sizes = dict(enumerate([1, 64, 65, 1000, 3, 129]))
    pieces = [each for index in range(count) for each in cut_share(sizes, index, count, 128)]
    elements = [(key, at) for key, part in pieces for at in range(part.start, part.stop)]
    assert elements == [(key, at) for key, size in sizes.items() for at in range(size)]
    assert all(part.start % 64 == 0 for _, part in pieces)
    assert sorted(x for i in range(count) for x in whole_share(sizes, i, count)) == list(sizes)


def test_a_rule_that_a_version_of_torch_does_not_keep_is_not_shared():
    class Normalized(torch.optim.SGD):
        def step(self):
            for each in self.param_groups[0]["params"]:
                each.data -= each.grad / each.grad.norm()

    whole = torch.ones(3)
    optimizer = Normalized([whole])
    assert not Group(optimizer, optimizer.param_groups[0]).covers(whole, {})


def clips_otherwise(parameters, clip):
    total = torch.stack([each.grad.norm().float() for each in parameters]).norm()
    for each in parameters:
        each.grad.mul_(clip / (total + 1))
    return total


@pytest.mark.parametrize(
    ("target", "value"),
    [
        ("torch.nn.utils.clip_grad_norm_", clips_otherwise),
        ("torch._C._storage_Use_Count", None),
        ("samestep.torch.shared.aliases._holders", lambda _: aliases._holders_of_one()),
        ("samestep.worker.machine_memory.MADV_POPULATE_WRITE", 999),
        ("samestep.worker.machine_memory.MachineMemory.written", lambda *_: []),
        ("samestep.worker.machine_memory.MachineMemory.follow", lambda *_: None),
    ],
)
def test_nothing_is_shared_where_torch_or_linux_behaves_otherwise(monkeypatch, target, value):
    assert can_share.__wrapped__()
    monkeypatch.setattr(target, value)
    assert not can_share.__wrapped__()
