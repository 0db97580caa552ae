"""A snapshot's layouts bear no seal, so they reach outside `state` only with a tensor's size."""

from argparse import Namespace

import pytest

from samestep.core.errors import UsageError
from samestep.state.state import State
from samestep.state.torch.modules import Model
from tests.state.test_identities import snapshot

torch = pytest.importorskip("torch")


def made():
    model = torch.nn.Linear(4, 4, bias=False)
    model.args = Namespace(width=4, workers=2, command="mine")
    return model, State({"model": model})


@pytest.mark.parametrize(
    "planted", [{"args.command": "theirs"}, {"args.width": "6"}, {"args.workers": 6}, {"new": 6}]
)
def test_a_saved_size_sets_nothing_else(planted, monkeypatch):
    theirs, saver = made()
    theirs.weight.data, theirs.args.width = torch.ones(4, 6), 6
    sound = snapshot(saver)
    monkeypatch.setattr(Model, "changed_sizes", lambda *_: planted)
    model, state = made()
    with pytest.raises(UsageError, match=next(iter(planted))):
        state.restore(snapshot(saver))
    assert model.args == made()[0].args
    state.restore(sound)
    assert model.args.width == 6
