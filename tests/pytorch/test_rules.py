"""An optimizer's rule gives the same bits on pieces as the optimizer does on the whole tensor."""

import functools

import pytest

torch = pytest.importorskip("torch")

from samestep.torch.shared.pieces import cut_share, whole_share  # noqa: E402
from samestep.torch.shared.rules import STEP, Rule, is_elementwise  # noqa: E402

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
    rule = Rule(optimizer, optimizer.param_groups[0])
    if not rule.covers(whole, {}):
        assert (name, options.get("fused"), dtype.itemsize) == ("SGD", True, 2)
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
        rule.apply(states)
        states = {piece: rule._optimizer.state[piece] for piece in states}
    assert torch.equal(copy.view(torch.uint8), whole.view(torch.uint8))
    assert rule.covers(whole, optimizer.state[whole])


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
