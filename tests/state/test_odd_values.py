"""Values that `join` accepts are compared, saved and restored, however odd they are."""

import numpy as np
import pytest
import safetensors.numpy

from samestep.core.errors import UsageError
from samestep.state.digest import digests, survey
from samestep.state.outside.guard import Guard
from samestep.state.outside.saved import Saved
from samestep.state.state import State
from samestep.state.tree import DEEPEST


def snapshot(state):
    return state.snapshot(lambda nbytes: np.empty(nbytes, np.uint8))


def nested(depth, leaf, wrap):
    for _ in range(depth):
        leaf = wrap(leaf)
    return leaf


@pytest.mark.parametrize("wrap", [lambda x: [x], lambda x: {"a": x}, lambda x: (x,)])
def test_a_state_may_be_nested_up_to_a_limit_and_is_refused_past_it(wrap):
    donor, joiner = ({"trie": nested(DEEPEST, leaf, wrap)} for leaf in (1, 2))
    Saved(donor)
    State(joiner).restore(snapshot(State(donor)))
    assert joiner == donor
    with pytest.raises(UsageError, match=f"'trie.* nested more than {DEEPEST} deep"):
        State({"trie": nested(DEEPEST + 1, 1, wrap)})


def test_a_key_may_have_a_lone_surrogate():
    def values(number):
        return {"\ud83d": np.full(2, number), "words": {"a\ud83d": np.full(2, number)}}

    joiner, saved = values(0), snapshot(State(values(1)))
    "".join(digests(joiner)).encode()
    assert len(safetensors.numpy.load(bytes(saved))) == 2
    State(joiner).restore(saved)
    assert joiner["\ud83d"][0] == joiner["words"]["a\ud83d"][0] == 1


@pytest.mark.skipif(np.finfo(np.longdouble).nmant != 63, reason="only x87 numbers have padding")
@pytest.mark.parametrize("dtype", [np.longdouble, np.clongdouble])
def test_the_padding_of_long_floats_is_neither_compared_nor_saved(dtype):
    def values(padding):
        array = np.arange(4).astype(dtype) / 3
        array.view(np.uint8).reshape(-1, 16)[:, 10:] = padding
        return {"array": array, "scalar": array[1]}

    assert digests(values(0)) == digests(values(7))
    assert bytes(snapshot(State(values(0)))) == bytes(snapshot(State(values(7))))
    joiner = {"array": np.zeros(4, dtype), "scalar": dtype(0)}
    State(joiner).restore(snapshot(State(values(7))))
    assert (joiner["array"] == values(0)["array"]).all() and joiner["scalar"] == dtype(1) / 3


@pytest.mark.parametrize("nan", [complex("nan"), np.complex64("nan"), np.complex128("nan")])
def test_a_complex_nan_is_named(nan):
    assert survey({"sound": 1j, "broken": nan}).nans == ("broken",)


def test_an_object_may_clear_its_array_before_it_loads_the_saved_one():
    class Histogram:
        def __init__(self, counts):
            self.counts = np.array(counts)

        def state_dict(self):
            return {"counts": self.counts}

        def load_state_dict(self, saved):
            self.counts.fill(0)
            self.counts[:] = saved["counts"]
            self.total = saved["counts"].sum()

    joiner = Histogram([0, 0])
    counts = joiner.counts
    State({"h": joiner}).restore(snapshot(State({"h": Histogram([1, 2])})))
    assert (counts.tolist(), joiner.total) == ([1, 2], 3) and joiner.counts is counts


class IterableDataset:
    """Has the name and the lazy loading of the class in Hugging Face's `datasets`."""

    __module__ = "datasets.iterable_dataset"
    position = 0

    def state_dict(self):
        return {"position": self.position}

    def load_state_dict(self, saved):
        self.start = saved["position"]


def test_a_hugging_face_stream_is_refused_before_a_resume_needs_it():
    with pytest.raises(UsageError, match="'validation' is a Hugging Face IterableDataset"):
        snapshot(State({"validation": IterableDataset()}))


def test_a_hugging_face_stream_outside_the_state_gets_the_remedy_that_works():
    validation = IterableDataset()
    guard = Guard({})
    validation.position = 10
    with pytest.raises(UsageError, match=r"validation does, set \w+\.samestep_scratch") as refusal:
        guard.check()
    assert "state=" not in str(refusal.value)
    validation.samestep_scratch = True
    guard.check()
