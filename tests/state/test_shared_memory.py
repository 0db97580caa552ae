"""A worker that is restored at any step must go on as the donor does, and save the same bytes."""

import random
from functools import partial

import numpy as np
import pytest
import safetensors.numpy

from samestep.core.errors import UsageError
from samestep.state.state import State, decode
from tests.state.test_identities import begin_loop, snapshot

STEPS = 6


def best_parts_from_the_weights(keys):
    w = np.zeros(3)
    values = dict.fromkeys(keys, w)

    def update(step):
        w[:] += step + 1
        if step == 2:
            values["best"] = w.copy()
        return [*w, *values["best"]]

    return values, update


def best_first():
    return best_parts_from_the_weights(["best", "w"])


def best_last():
    return best_parts_from_the_weights(["w", "best"])


def two_names_join():
    values = {"w": np.zeros(3), "follower": np.ones(3)}

    def update(step):
        values["w"] += step
        if step == 1:
            values["follower"], values["tail"] = values["w"], values["w"][:0:-1]
        return [*values["follower"], *values.get("tail", ())]

    return values, update


def the_program_keeps_the_initial_weights():
    anchor = np.ones(3)
    values = {"w": anchor}

    def update(step):
        values["w"] = values["w"] + step + 0.5 * (anchor - values["w"])
        return [*anchor]

    return values, update


def a_variable_moves_with_the_state():
    w = np.ones(3)
    values = {"w": w}

    def update(step):
        nonlocal w
        values["w"] = w = w * 2 + step
        return [*w]

    return values, update


def the_last_value_is_passed_on():
    values = {"w": np.ones(3), "earlier": np.ones(3), "best": np.ones(3)}

    def update(step):
        values["earlier"], values["w"] = values["w"], values["w"] + step
        if step == 1:
            values["best"] = values["w"]
        return []

    return values, update


def layers_of_one_vector():
    flat = np.zeros(7)
    values = {"matrix": flat[:4].reshape(2, 2).T, "flat": flat, "bias": flat[4:]}

    def update(step):
        flat[:] += np.arange(7) * step
        if step == 2:
            values["bias"], values["corner"] = values["bias"].copy(), flat[5:]
        return [*flat, *values["bias"], *values.get("corner", ())]

    return values, update


def windows_with_no_parent_in_the_state():
    values = {}

    def update(step):
        if step == 1:
            whole = np.arange(5.0)
            values.update(head=whole[:3], tail=whole[1:])
        elif step > 1:
            values["head"] += 1
        return [*values.get("tail", ())]

    return values, update


def two_buffers_swap():
    first, second = np.zeros(2), np.ones(2)
    values = {"front": first, "back": second}

    def update(step):
        values["front"] += step
        values["front"], values["back"] = values["back"], values["front"]
        return [*first, *second]

    return values, update


def the_order_of_axes_changes():
    values = {"w": np.arange(6.0).reshape(2, 3)}

    def update(step):
        if step == 1:
            values["w"] = np.asfortranarray(values["w"])
        return [*values["w"].ravel("K")]

    return values, update


def one_list_has_two_names():
    log = []
    values = {"all": log, "recent": log}

    def update(step):
        log.append(step)
        if step == 3:
            values["recent"] = []
        return [*values["recent"]]

    return values, update


class Copying:
    def __init__(self, array):
        self.array = array

    def state_dict(self):
        return {"array": self.array}

    def load_state_dict(self, saved):
        self.array = saved["array"].copy()


class Overwriting(Copying):
    def load_state_dict(self, saved):
        self.array[:] = saved["array"]


def an_object_shares_and_then_parts(kind=Copying):
    w = np.zeros(2)
    values = {"w": w, "best": kind(w)}

    def update(step):
        w[:] += step + 1
        if step == 2:
            values["best"].array = w.copy()
        return [*w, *values["best"].array]

    return values, update


def an_object_that_loads_in_place_parts():
    return an_object_shares_and_then_parts(Overwriting)


def generators_live_across_steps():
    new, old, plain = np.random.default_rng(), np.random.RandomState(), random.Random()
    values = {"generators": [new, old, plain], "other": np.random.Generator(np.random.Philox())}

    def update(step):
        child = new.spawn(1)[0]
        return [new.random(), child.random(), old.randn(), plain.gauss(), values["other"].random()]

    return values, update


def an_array_grows_in_place():
    history = np.zeros(2)
    values = {"history": history, "again": history}

    def update(step):
        history.resize(1000 * (step % 4) + 2, refcheck=False)
        history[-1] += step + 1
        return [history.sum(), values["history"].sum(), len(values["again"])]

    return values, update


PROGRAMS = [
    an_array_grows_in_place,
    best_first,
    best_last,
    two_names_join,
    the_program_keeps_the_initial_weights,
    a_variable_moves_with_the_state,
    the_last_value_is_passed_on,
    layers_of_one_vector,
    windows_with_no_parent_in_the_state,
    two_buffers_swap,
    the_order_of_axes_changes,
    one_list_has_two_names,
    an_object_shares_and_then_parts,
    an_object_that_loads_in_place_parts,
    generators_live_across_steps,
]


def run(program, saved=None, start=0):
    """The snapshot before each step, and what the program sees in that step."""
    values, update = program()
    state = State(values)
    if saved is not None:
        state.restore(saved)
    donate, history = begin_loop(state), []
    for step in range(start, STEPS):
        history.append((donate(), update(step)))
        state.end_pass()
    return history


@pytest.mark.parametrize("program", PROGRAMS)
def test_a_worker_restored_at_any_step_goes_on_like_the_donor(program):
    donor = run(program)
    for start, (saved, _) in enumerate(donor):
        assert run(program, saved, start) == donor[start:]


def random_program(seed):
    """It rebinds, shares, slices and updates three keys, and updates variables of its own."""
    keys, setup = ["a", "b", "c"], random.Random(seed)
    values = {key: np.arange(4.0).reshape(2, 2) + 0 for key in keys}

    def rebind(choices):
        source = values[choices.choice(keys)]
        forms = [source, source.T, source[::-1], source[:1], source + 1, source.copy()]
        values[choices.choice(keys)] = choices.choice(forms)

    for _ in range(setup.randrange(3)):
        rebind(setup)
    variables = [values[key] for key in keys if setup.random() < 0.4]

    def update(step):
        choices = random.Random(f"{seed} {step}")
        for _ in range(choices.randrange(3)):
            rebind(choices)
        for number, array in enumerate([*variables, *values.values()]):
            array[0, -1] += 10**number
        return [each.tolist() for each in values.values()]

    return values, update


def test_any_sharing_survives_a_restore_at_any_step():
    for seed in range(60):
        program = partial(random_program, seed)
        donor = run(program)
        for start, (saved, _) in enumerate(donor):
            assert run(program, saved, start) == donor[start:], f"seed {seed}, step {start}"


def test_one_array_under_two_names_is_stored_once_and_loaded_under_both():
    w = np.arange(1000.0)
    saved = snapshot(State({"w": w, "tied": w}))
    assert safetensors.numpy.load(saved).keys() == {"w"}
    assert decode(saved)["tied"].tolist() == w.tolist()


def test_an_object_that_is_added_in_training_is_refused_at_once():
    state = State({"best": None})
    state.begin_loop()
    state.values["best"] = Copying(np.ones(1))
    with pytest.raises(UsageError, match="'best' became a Copying during training"):
        state.end_pass()
