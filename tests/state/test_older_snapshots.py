"""Version 0.2.0's checkpoints restore and load."""

import runpy
from copy import deepcopy
from pathlib import Path

import numpy as np
import pytest

from samestep.state.digest import digests
from samestep.state.state import State, decode
from tests.state.test_identities import Holder

FOLDER = Path(__file__).parent / "written"
STATES = runpy.run_path(str(FOLDER / "states.py"))["STATES"]


def written(name, step):
    return (FOLDER / f"{name}-{step}.safetensors").read_bytes()


def snapshot(state):
    return bytes(state.snapshot(lambda nbytes: np.empty(nbytes, np.uint8)))


def start(name):
    if name != "arrays":
        pytest.importorskip("torch")
    values, update = STATES[name]()
    return State(values), update


@pytest.mark.parametrize("name", STATES)
def test_a_replay_from_an_older_checkpoint_gives_the_next_one(name):
    state, update = start(name)
    state.restore(written(name, 1))
    state.begin_loop()
    update()
    state.end_pass()
    newest, _ = start(name)
    newest.restore(written(name, 2))
    assert digests(state.values) == digests(newest.values)


@pytest.mark.parametrize("name", ["arrays", "model"])
def test_a_state_that_needs_no_record_keeps_its_bytes(name):
    state, update = start(name)
    state.begin_loop()
    update()
    state.end_pass()
    assert snapshot(state) == written(name, 1)


def test_only_snapshots_after_the_first_have_the_layers_versions():
    torch = pytest.importorskip("torch")

    def made():
        model = torch.nn.Sequential(torch.ao.quantization.MinMaxObserver(eps=2**-12))
        return State({"model": model, "kept": [deepcopy(model.state_dict())]})

    state, other = made(), made()
    first = snapshot(state)
    assert b"samestep.layers" not in first
    state.end_pass()
    loaded, model = decode(later := snapshot(state)), state.values["model"]
    for each in loaded["model"], loaded["kept"][0]:
        model.load_state_dict(each)
        assert model[0].eps.item() == 2**-12
    for saved in later, first:
        other.restore(saved)
        assert snapshot(other) == saved


def test_an_older_checkpoint_leaves_modes_and_tied_weights_as_the_program_set_them():
    state, _ = start("tied")
    state.restore(written("tied", 1))
    state.begin_loop()
    model = state.values["model"]
    assert not model.training and model[0].weight is model[1].weight
    assert model[1].weight.tolist() == [[0.75, 0.75]] * 2


def test_two_names_in_an_older_checkpoint_stay_one_unless_their_values_differ():
    def made(copy, parted):
        rng, log = np.random.default_rng(0), [0.0, [1]]
        values = {"rng": rng, "again": copy(rng), "log": log, "inside": Holder(copy(log))}
        return values | {"parted": copy(rng) if parted is None else np.random.default_rng(parted)}

    saved = snapshot(State(made(deepcopy, 1)))  # It has no record, as if 0.3.0 had written it.
    State(values := made(lambda each: each, None)).restore(saved)
    assert values["rng"] is values["again"] is not values["parted"]
    assert values["log"] is values["inside"].held


def test_so_do_they_if_its_record_names_only_an_array():
    array = np.zeros(1)

    def made(copy, parted):
        rng, log = np.random.default_rng(0), [array, 0.0, [1]]
        values = {"rng": rng, "again": copy(rng), "log": log, "inside": Holder(copy(log))}
        return values | {"parted": copy(rng) if parted is None else np.random.default_rng(parted)}

    # As 0.3.0 wrote it: the record says that the array has two names, and nothing else.
    saved = snapshot(State(made(lambda each: deepcopy(each, {id(array): array}), 1)))
    array = np.ones(1)
    State(values := made(lambda each: each, None)).restore(saved)
    assert values["rng"] is values["again"] is not values["parted"]
    assert values["log"] is values["inside"].held and values["log"][0] is array
    assert array[0] == 0


@pytest.mark.parametrize("place", [lambda each: each, Holder])
def test_equal_copies_in_an_older_checkpoint_stay_apart_if_it_shows_that(place):
    def made(copy):
        weights, log = {"w": np.zeros(2)}, [1]
        return {"now": weights, "best": place(copy(weights)), "log": log, "again": copy(log)}

    State(values := made(lambda each: each)).restore(snapshot(State(made(deepcopy))))
    assert values["now"] is not getattr(values["best"], "held", values["best"])
    assert values["log"] is not values["again"]


def test_an_older_checkpoint_that_records_a_lists_two_names_keeps_a_generators_too():
    def made(copy):
        rng, log = np.random.default_rng(0), [1]
        return {"rng": rng, "again": copy(rng), "log": log, "same": log}

    State(values := made(lambda each: each)).restore(snapshot(State(made(deepcopy))))
    assert values["rng"] is values["again"] and values["log"] is values["same"]


def test_two_names_that_have_parted_with_equal_values_stay_apart():
    donor, joiner = (State(dict.fromkeys("ab", np.random.default_rng(0))) for _ in range(2))
    donor.values["b"] = deepcopy(donor.values["a"])
    joiner.restore(snapshot(donor))
    assert joiner.values["a"] is not joiner.values["b"]


def test_an_older_checkpoint_loads():
    loaded = decode(written("arrays", 2))
    assert (loaded["w"].tolist(), loaded["log"]) == ([2.5] * 3, [float("inf"), 1.0])
