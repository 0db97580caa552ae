"""Earlier releases' checkpoints restore and load."""

import runpy
from copy import deepcopy
from pathlib import Path

import numpy as np
import pytest

from samestep.core.errors import UsageError
from samestep.core.past import FirstFile, Past
from samestep.state.digest import digests
from samestep.state.state import State, decode, unversioned
from tests.state.test_identities import Holder

FOLDER = Path(__file__).parent / "written"
STATES = runpy.run_path(str(FOLDER / "states.py"))["STATES"]


def written(name, step):
    return (FOLDER / f"{name}-{step}.safetensors").read_bytes()


def snapshot(state):
    return bytes(state.snapshot(lambda nbytes: np.empty(nbytes, np.uint8)))


def as_of_0_3(values):
    (state := State(values)).admitted(0, past=Past(first_file=FirstFile.OF_0_3))
    return snapshot(state)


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
def test_a_first_snapshot_can_have_the_bytes_of_an_earlier_release(name):
    state, update = start(name)
    state.begin_loop()
    update()
    state.end_pass()
    assert as_of_0_3(state.values) == written(name, 1)


def test_a_snapshot_has_the_layers_versions_and_an_older_one_names_what_lacks_them():
    torch = pytest.importorskip("torch")

    def made():
        model = torch.nn.Sequential(torch.ao.quantization.MinMaxObserver(eps=2**-12))
        return State({"model": model, "kept": [deepcopy(model.state_dict())]})

    state, other = made(), made()
    first = snapshot(state)
    assert not unversioned(first) and unversioned(as_of_0_3(made().values)) == ["model", "kept"]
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

    saved = as_of_0_3(made(deepcopy, 1))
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
    saved = as_of_0_3(made(lambda each: deepcopy(each, {id(array): array}), 1))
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

    State(values := made(lambda each: each)).restore(as_of_0_3(made(deepcopy)))
    assert values["now"] is not getattr(values["best"], "held", values["best"])
    assert values["log"] is not values["again"]


def test_an_older_checkpoint_that_records_a_lists_two_names_keeps_a_generators_too():
    def made(copy):
        rng, log = np.random.default_rng(0), [1]
        return {"rng": rng, "again": copy(rng), "log": log, "same": log}

    State(values := made(lambda each: each)).restore(as_of_0_3(made(deepcopy)))
    assert values["rng"] is values["again"] and values["log"] is values["same"]


def test_two_names_that_have_parted_with_equal_values_stay_apart():
    donor, joiner = (State(dict.fromkeys("ab", np.random.default_rng(0))) for _ in range(2))
    donor.values["b"] = deepcopy(donor.values["a"])
    joiner.restore(snapshot(donor))
    assert joiner.values["a"] is not joiner.values["b"]


def in_doubt(saved=None):
    """The program begins with one list. In the checkpoint, the object had an equal copy."""
    state = State({"log": (log := [1]), "inside": Holder(log)})
    state.restore(saved or as_of_0_3({"log": [1], "inside": Holder([1])}))
    state.admitted(5, past=Past(compared=6))
    return state


@pytest.mark.parametrize("word", ["APART", "SHARED"])
def test_equal_lists_that_may_be_one_are_refused_when_it_matters_until_the_user_says(
    monkeypatch, word
):
    (state := in_doubt()).end_pass(6)
    state = in_doubt(later := snapshot(state))
    state.values["log"].append(2)
    with pytest.raises(
        UsageError, match=f"'inside.held' and 'log' .*SAMESTEP_{word}='inside.held'"
    ):
        state.end_pass(7)
    monkeypatch.setenv(f"SAMESTEP_{word}", "inside.held")
    for state in in_doubt(), in_doubt(later):
        state.values["log"].append(2)
        state.end_pass(7)
        assert state.values["inside"].held == ([1] if word == "APART" else [1, 2])


@pytest.mark.parametrize("how", ["replayed", "replaced"])
def test_the_doubt_ends_once_a_replay_has_tested_it_or_a_list_is_replaced(how):
    state = in_doubt()
    if how == "replayed":
        state.values["log"].append(2)
    else:
        state.values["inside"].held = []
    state.end_pass(6)
    state.values["log"].append(3)
    state.end_pass(7)
    assert b"doubts" not in snapshot(state)


def test_an_older_checkpoint_loads():
    loaded = decode(written("arrays", 2))
    assert (loaded["w"].tolist(), loaded["log"]) == ([2.5] * 3, [float("inf"), 1.0])


def test_a_first_model_that_0_4_may_have_replaced_is_loaded_into_only_if_stated(monkeypatch):
    """0.4.0 saved the file after `state["m"] = deepcopy(first)`, with weights of 1 in the copy."""
    torch, saved = pytest.importorskip("torch"), written("replaced", 1)
    (state := State({"m": torch.nn.Linear(2, 2)})).restore(saved)
    assert (state.values["m"].weight == 1).all()
    first = torch.nn.Linear(2, 2)
    with pytest.raises(UsageError, match=r"variable 'first' still has .* SAMESTEP_SHARED='m'"):
        State({"m": first}).restore(saved)
    assert (first.weight != 1).all()
    monkeypatch.setenv("SAMESTEP_SHARED", "m")
    State({"m": first}).restore(saved)
    assert (first.weight == 1).all()
