"""A snapshot depends on the state alone, and a restore never writes into what has left it."""

import copy
import random
import threading

import numpy as np
import pytest

from samestep.core.errors import UsageError
from samestep.protocol.ports import Gathered
from samestep.state.checkpoint_file import parts_of
from samestep.state.digest import digests
from samestep.state.state import State, decode
from samestep.state.tree import Flattener
from tests.state.test_identities import Holder, snapshot

STEPS = 5


class Copier(Holder):
    def load_state_dict(self, saved):
        self.held = copy.deepcopy(saved["held"])


class Refiller:
    __slots__ = ("held",)

    def __init__(self, held):
        self.held = held

    def state_dict(self):
        return {"held": self.held}

    def load_state_dict(self, saved):
        if isinstance(self.held, np.random.Generator):
            self.held.bit_generator.__setstate__(saved["held"].bit_generator.__getstate__())
        else:
            self.held[:] = saved["held"]


class Program:
    """`seed` decides what it does to the state, and `habit` which variables it keeps."""

    def __init__(self, seed, habit, torch):
        self.seed, self.torch, setup = seed, torch, random.Random(seed)
        self.makers = {
            "array": lambda x: np.full((2, 2), x),
            "list": lambda x: [x],
            "generator": lambda x: np.random.default_rng(int(1000 * x)),
        }
        if torch:
            self.makers = {"tensor": lambda x: torch.full((2, 2), x)}
        self.values, self.spots = {}, {}
        for kind, make in self.makers.items():
            boxes = [each(make(setup.random())) for each in (Holder, Copier, Refiller)]
            self.values |= {kind: [make(setup.random()) for _ in range(2)], f"{kind} boxes": boxes}
            self.spots[kind] = [0, 1, *boxes]
        if torch:
            self.values["model"] = torch.nn.Sequential(self.layer(setup), self.layer(setup))
        for _ in range(setup.randrange(3)):
            self.mutate(setup)
        self.habit = random.Random(f"{seed} {habit}")
        self.share = {"all": 1, "none": 0}.get(habit, 0.8)
        self.variables = dict(enumerate(self.things()))
        self.forget()

    def layer(self, choices):
        layer = self.torch.nn.Module()
        layer.weight = self.torch.nn.Parameter(self.makers["tensor"](choices.random()), False)
        layer.register_buffer("held", self.makers["tensor"](choices.random()))
        return layer

    def things(self):
        found = [self.values[kind] for kind in self.makers]
        found += [self.get(kind, spot) for kind, spots in self.spots.items() for spot in spots]
        for layer in self.values.get("model", ()):
            found += layer, layer.weight, layer.weight.data, layer.held
        return found

    def forget(self):
        kept = self.variables.items()
        self.variables = {number: x for number, x in kept if self.habit.random() < self.share}

    def get(self, kind, spot):
        return self.values[kind][spot] if type(spot) is int else spot.held

    def put(self, kind, spot, value):
        if type(spot) is int:
            self.values[kind][spot] = value
        else:
            spot.held = value

    def mutate(self, choices):
        kind, model = choices.choice(list(self.makers)), self.values.get("model", ())
        a, b = choices.sample([*self.spots[kind], *model], 2)
        ours, other, new = self.get(kind, a), self.get(kind, b), self.makers[kind](choices.random())
        match choices.randrange(10 if model else 5):
            case 0:
                self.put(kind, a, other)
            case 1:
                self.put(kind, a, other), self.put(kind, b, ours)
            case 2:
                self.put(kind, a, new)
            case 3:
                self.values[kind] = self.values[kind][:: choices.choice([1, -1])]
            case 4:
                self.put(kind, a, getattr(other, "T", copy.deepcopy(other)))
            case 5 if sum(each is ours for each in self.things()) == 1:
                ours.data = new
            case 6:
                choices.choice(model).weight.data = new
            case 7:
                choices.choice(model).weight = self.torch.nn.Parameter(new, False)
            case 8:
                model[choices.randrange(2)] = self.layer(choices)
            case 9:
                self.values["model"] = copy.deepcopy(model)

    def update(self, step):
        choices = random.Random(f"{self.seed} {step}")
        for _ in range(choices.randrange(4)):
            self.mutate(choices)
        for number, each in enumerate(self.things()[len(self.makers) :]):
            if type(each) is list:
                each.append(number)
            elif type(each) is np.random.Generator:
                each.random()
            elif hasattr(each, "T"):
                each[0, 1] += number
        self.forget()

    def seen(self):
        """Each variable's own content, and whether the state has it."""
        (flat := Flattener()).flatten(self.values, "")
        inside = {*map(id, self.things()), *(x.ctypes.data for x in flat.arrays.values())}
        found = {}
        for number, each in self.variables.items():
            if hasattr(each, "T"):
                found[number] = each.tolist(), np.asarray(each).ctypes.data in inside
            elif number < len(self.makers) or hasattr(
                each, "weight"
            ):  # Its items are variables too.
                found[number] = None, id(each) in inside
            else:
                found[number] = digests({"": each}), id(each) in inside
        return found


def run(program, saved=None, start=0):
    """Before each step, the snapshot and what the program's variables hold."""
    state, history = State(program.values), []
    if saved:
        state.restore(saved)
    for step in range(start, STEPS):
        history.append((snapshot(state), program.seen()))
        program.update(step)
        state.end_pass(2 * step + 1)
    return history


def check(seed, torch):
    unbroken, choices = run(Program(seed, "all", torch)), random.Random(seed)
    for habit in "none", "some":
        assert [x for x, _ in run(Program(seed, habit, torch))] == [x for x, _ in unbroken], seed
    for habit in "all", "none", "some":
        start = choices.randrange(STEPS)
        restored = run(Program(seed, habit, torch), unbroken[start][0], start)
        assert [x for x, _ in restored] == [x for x, _ in unbroken[start:]], (seed, start)
        for number, (content, _) in restored[0][1].items():
            then, is_inside = unbroken[start][1][number]
            if is_inside:
                assert restored[0][1][number] == (then, True), (seed, start, number)
            elif not restored[0][1][number][1]:  # A first tensor's memory may outstay the tensor.
                assert content == unbroken[0][1][number][0], (seed, start, number)
            else:
                assert torch, (seed, start, number)


@pytest.mark.parametrize("library", ["numpy", "torch"])
def test_any_program_saves_the_same_bytes_whatever_it_keeps_and_wherever_it_is_restored(library):
    torch = pytest.importorskip("torch") if library == "torch" else None
    for seed in range(30):
        check(seed, torch)


def test_a_first_array_that_only_an_added_rank_keeps_outlives_its_restore():
    donor, values = State({"w": np.ones(1)}), {"w": np.ones(1)}
    first = values["w"]
    donor.values["w"] = donor.values["w"] + 1
    State(values).restore(snapshot(donor))
    assert (first.item(), values["w"].item()) == (1, 2)


def test_a_load_state_dict_that_refills_does_not_reach_a_first_list_that_has_left():
    donor, first = State({"box": Refiller([1])}), [1]
    donor.values["box"].held = [2]
    State({"box": (box := Refiller(first))}).restore(snapshot(donor))
    assert (first, box.held) == ([1], [2])


def test_nor_the_first_weights_that_the_object_itself_keeps_as_a_baseline():
    class Anchored(Refiller):
        def __init__(self):
            self.held = self.anchor = np.ones(1)

    donor, box = State({"box": Anchored()}), Anchored()
    first, donor.values["box"].held = box.anchor, np.zeros(1)
    State({"box": box}).restore(snapshot(donor))
    assert box.anchor is first and (first.item(), box.held.item()) == (1, 0)


def test_one_that_cannot_be_kept_from_it_is_refused():
    def made(held):
        class Closure:
            def state_dict(self):
                return {"held": held[0]}

            def load_state_dict(self, saved):
                held[0][:] = saved["held"]

        return State({"box": Closure()})

    donor = made(held := [[1]])
    held[0] = [2]
    with pytest.raises(UsageError, match=r"'box.held' was replaced .* writes into the first"):
        made([[1]]).restore(snapshot(donor))


@pytest.mark.parametrize("kind", [Holder, Refiller])
def test_a_first_object_that_the_program_keeps_outlives_a_restore(kind):
    donor, first = State({"box": kind(np.ones(1))}), kind(np.ones(1))
    donor.values["box"] = kind(np.zeros(1))
    State(values := {"box": first}).restore(snapshot(donor))
    assert (first.held.item(), values["box"].held.item()) == (1, 0)


def test_a_replacement_shares_with_the_first_object_what_it_did_when_it_was_saved():
    class Box(Refiller):
        pass

    def made(notes):
        (box := Box(np.ones(1))).notes = notes
        box.own, box.lock = [], threading.Lock()
        return box

    donor, joiner = State({"box": made(theirs := {})}), State({"box": (first := made({}))})
    donor.values["box"] = made(theirs)
    joiner.restore(snapshot(donor))
    assert joiner.values["box"].notes is first.notes and joiner.values["box"].own is not first.own


@pytest.mark.parametrize("key", ["box", "new"])
def test_a_new_kind_of_object_is_refused_in_its_pass_however_seldom_the_state_is_checked(key):
    state = State({"box": Holder(np.ones(1))})
    state.check = lambda: None
    state.end_pass()
    state.values[key] = Copier(np.zeros(1))
    with pytest.raises(UsageError, match=f"'{key}' .* Copier .*during training.* before join"):
        state.end_pass()


def test_a_replaced_layer_s_own_lists_and_hooks_refer_to_its_new_parts():
    torch = pytest.importorskip("torch")

    class Net(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.cell, self.head = torch.nn.LSTM(2, 2), torch.nn.Linear(2, 2)
            self.order, self.shape = [self.head], lambda x: 2 * x
            self.register_forward_hook(self.shift)

        def shift(self, _module, _inputs, output):
            return output + self.head.bias

        def forward(self, x):
            return self.shape(self.order[0](self.cell(x)[0]))

    donor, joiner, x = State({"net": Net()}), State({"net": (first := Net())}), torch.ones(1, 2)
    donor.values["net"], before = Net(), first(x)
    joiner.restore(snapshot(donor))
    assert joiner.values["net"](x).equal(donor.values["net"](x)) and first(x).equal(before)
    assert snapshot(joiner) == snapshot(donor)


def test_rows_of_a_constant_give_one_file_on_a_survivor_and_a_restored_rank():
    rows = np.eye(2)
    survivor, restored = State({"seen": []}), State({"seen": []})
    survivor.values["seen"].append(rows[0])
    restored.restore(snapshot(survivor))
    files = set()
    for each in survivor, restored:
        each.values["seen"].append(rows[0])
        saved = np.frombuffer(snapshot(each), np.uint8)
        files.add(b"".join(parts_of(saved, Gathered(modes=survivor.own_modes()))))
    assert len(files) == 1 and survivor.layout() == restored.layout()


def test_a_rank_that_began_with_less_than_rank_0_saves_the_same_bytes():
    first, other = State({"box": Holder([np.ones(1), [1]])}), State({"box": Holder(None)})
    other.restore(snapshot(first))
    for change in np.zeros(1), [2]:
        assert snapshot(other) == snapshot(first)
        for each in first, other:
            each.values["box"].held[isinstance(change, list)] = change.copy()
    assert snapshot(other) == snapshot(first)


def test_ranks_that_differ_in_what_they_have_replaced_differ_in_the_layout_of_that_key():
    ours, theirs = (State({"w": np.ones(1), "log": []}) for _ in range(2))
    assert ours.layout() == theirs.layout()
    ours.values["w"] = ours.values["w"].copy()
    assert list(dict(ours.layout().items() - theirs.layout().items())) == ["w"]


def test_the_model_of_step_0_has_its_layers_versions():
    model = pytest.importorskip("torch").nn.BatchNorm1d(1)
    assert decode(snapshot(State({"model": model})))["model"]._metadata == {"": {"version": 2}}
