"""Which model and optimizer `train` goes on with, once the loop has replaced one in `state`."""

from copy import deepcopy

import pytest

from samestep.core.errors import UsageError

torch = pytest.importorskip("torch")

from samestep.torch.inventory import Successors  # noqa: E402


def test_an_optimizer_with_two_keys_must_be_replaced_under_both():
    model = torch.nn.Linear(2, 2)
    first, second = (torch.optim.SGD(model.parameters()) for _ in range(2))
    state = {"schedule": torch.optim.lr_scheduler.StepLR(first, 1), "a": first, "b": first}
    current = Successors(model, [first], state)
    state["b"] = second
    with pytest.raises(UsageError, match=r"keys \['a', 'b'\] held the optimizer"):
        current.optimizers()
    state["a"] = second
    assert current.optimizers() == [second]


def test_the_model_is_the_one_that_the_optimizer_trains():
    optimizer = torch.optim.SGD((model := torch.nn.Linear(2, 2)).parameters())
    current = Successors(model, [optimizer], state := {"best": model, "model": model})
    state["best"] = deepcopy(model)
    assert current.model([optimizer]) is model
    state["model"] = deepcopy(model)
    assert current.model([torch.optim.SGD(state["model"].parameters())]) is state["model"]
