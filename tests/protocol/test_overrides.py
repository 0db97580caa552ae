"""A resume names all that its restore overrides, of what the program has set up otherwise."""

import random

import numpy as np
import pytest

from samestep.core.entries import Start
from samestep.protocol.overrides import overrides
from samestep.state.setup import plain_values, setup_digests
from samestep.state.state import State

torch = pytest.importorskip("torch")


def start(change=id, layers=1):
    torch.manual_seed(0)
    linear = (torch.nn.Linear(1, 1) for _ in range(layers))
    model = torch.nn.Sequential(torch.nn.Dropout(), torch.nn.Sequential(*linear))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    rate = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1)
    values = {"model": model, "optimizer": optimizer, "weights": np.ones(3), "ids": [0] * 20}
    values |= {"noise": random.Random(0), "rate": rate}
    change(values)
    setup = setup_digests(values, State(values).modes.first())
    return Start(None, 1, "", (), "", {}, values=plain_values(values), setup=setup)


@pytest.mark.parametrize(
    ("change", "told"),
    [
        (
            lambda x: x["model"][1][0].bias.requires_grad_(False),
            "requires_grad of 'model.1.0.bias'",
        ),
        (lambda x: x["model"][1][0].bias.data.zero_(), "the values of 'model.1.0.bias'"),
        (lambda x: setattr(x["model"][0], "p", 0), "other settings to the layer 'model.0'"),
        (lambda x: x["optimizer"].param_groups[0].update(momentum=1), "momentum' began as 0 "),
        (lambda x: x["weights"].fill(2), "the values of 'weights'"),
        (lambda x: x["ids"].append(1), "the contents of 'ids'"),
        (lambda x: x["noise"].seed(1), "the contents of 'noise'"),
    ],
)
def test_each_kind_of_change_is_named_alone(change, told):
    assert not list(overrides(start(), start(), is_edited=True))
    (sentence,) = overrides(start(), start(change), is_edited=False)
    assert told in sentence and ";" not in sentence


def test_many_changes_are_named_by_what_they_have_in_common():
    now = start(lambda x: x["model"].requires_grad_(False), layers=60)
    (sentence,) = overrides(start(layers=60), now, is_edited=False)
    assert sentence.endswith("the requires_grad of 'model.1.*'")


def test_a_job_of_an_earlier_release_says_what_it_cannot_name():
    first = Start(None, 1, "", (), "", {}, values=start().values)
    assert not list(overrides(first, start(), is_edited=False))
    assert "did not record" in next(overrides(first, start(), is_edited=True))
