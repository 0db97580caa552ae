"""Stand-ins for torchao's wrapper tensors and for the 4-bit layers of bitsandbytes."""

import enum

import pytest

from samestep.core.errors import UsageError
from samestep.state.state import State, decode
from tests.state.test_identities import Wrapper, snapshot

torch = pytest.importorskip("torch")
Packing = enum.Enum("Packing", "ROWS COLUMNS")


class Scaled(torch.Tensor):
    """Small integers and a scale."""

    def __new__(cls, codes, scale, packing):
        return torch.Tensor._make_wrapper_subclass(cls, codes.shape)

    def __init__(self, codes, scale, packing):
        self.codes, self.scale, self.packing = codes, scale, packing

    def __tensor_flatten__(self):
        return ["codes", "scale"], [self.packing, self.dtype]

    @classmethod
    def __tensor_unflatten__(cls, inner, context, size, stride):
        assert context[1] is torch.float32
        return cls(inner["codes"], inner["scale"], context[0])

    @classmethod
    def __torch_dispatch__(cls, function, types, args, kwargs=None):
        first = args[0]
        if function is torch.ops.aten.copy_.default:
            first.codes.copy_(args[1].codes), first.scale.copy_(args[1].scale)
            return first
        return cls(function(first.codes), function(first.scale), first.packing)


def scaled(packing=None):
    return Scaled(torch.zeros(2, dtype=torch.int8), torch.ones(1), packing)


def test_an_optimizer_s_wrapper_tensors_are_saved_by_their_inner_ones():
    def made():
        weight = torch.nn.Parameter(torch.ones(2))
        return State({"w": weight, "optimizer": torch.optim.SGD([weight])}), weight

    (donor, theirs), (joiner, ours) = made(), made()
    moment = donor.values["optimizer"].state[theirs]["moment"] = scaled()
    moment.codes += 3
    joiner.restore(saved := snapshot(donor))
    moment = joiner.values["optimizer"].state[ours]["moment"]
    assert type(moment) is Scaled and moment.codes.tolist() == [3, 3]
    assert snapshot(joiner) == saved
    assert decode(saved)["optimizer"]["state"][0]["moment"].codes.tolist() == [3, 3]


def test_a_setting_that_is_no_plain_value_comes_from_the_tensors_of_join_or_is_refused():
    def made():
        layer = torch.nn.Module()
        layer.weight = torch.nn.Parameter(scaled(Packing.ROWS), requires_grad=False)
        return State({"layer": layer, "bare": scaled(Packing.ROWS), "later": None})

    donor, joiner = made(), made()
    bare, donor.values["later"] = joiner.values["bare"], scaled(Packing.ROWS)
    donor.values["bare"].codes += 1
    donor.values["layer"].weight.codes += 2
    joiner.restore(saved := snapshot(donor))
    assert joiner.values["bare"] is bare and bare.codes.tolist() == [1, 1]
    assert joiner.values["layer"].weight.codes.tolist() == [2, 2]
    assert joiner.values["later"].packing is Packing.ROWS and snapshot(joiner) == saved
    assert decode(saved)["bare"]["codes"].tolist() == [1, 1]
    donor.values["later"] = scaled(Packing.COLUMNS)
    with pytest.raises(UsageError, match=r"'later.*' became a tensor with the setting .*COLUMNS"):
        donor.check()


class FourBits(torch.nn.Module):
    """It lists its scale under a key that it does not load, and perhaps only a copy of it."""

    def __init__(self, scale, listed):
        super().__init__()
        self.scale, self.listed = torch.tensor(scale), listed

    def _save_to_state_dict(self, found, prefix, keep_vars):
        found[f"{prefix}weight.absmax"] = self.listed(self.scale)


@pytest.mark.parametrize("wrap", [lambda model: model, Wrapper])
def test_a_layer_may_list_a_key_that_it_does_not_load_if_that_comes_out_right(wrap):
    def made(layer):
        return State({"model": wrap(torch.nn.Sequential(layer))})

    made(layer := FourBits(1.0, torch.detach)).restore(snapshot(made(FourBits(2.0, torch.detach))))
    assert layer.scale == 2
    saved = snapshot(made(FourBits(2.0, torch.clone)))
    made(FourBits(2.0, torch.clone)).restore(saved)
    with pytest.raises(UsageError, match=r"0.weight.absmax' differs from the saved one"):
        made(FourBits(1.0, torch.clone)).restore(saved)
