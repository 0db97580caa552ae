"""A restore gives back the same graph: who shares what, which object is where, and its settings."""

import copy
import random
from collections import defaultdict, deque
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from samestep.core.errors import UsageError
from samestep.state.outside.carried import Carried
from samestep.state.state import State

STEPS = 6


def snapshot(state, links=""):
    return bytes(state.snapshot(lambda nbytes: np.empty(nbytes, np.uint8), links))


def begin_loop(state):
    """Returns a function that gives what a worker donates: its snapshot, with its links."""
    state.begin_loop()
    carried = Carried(state.values, firsts=state.first_values(), links=state.links)
    return lambda: snapshot(state, carried.links())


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


def check_every_restore(program, note=""):
    """The restored worker sees the same, and saves the same bytes."""
    donor = run(program)
    for start, (saved, _) in enumerate(donor):
        assert run(program, saved, start) == donor[start:], f"{note} step {start}"


class Schedule:
    """Its `state_dict` leaves out its settings, as those of torch's schedulers do."""

    def __init__(self, peak, shape=abs):
        self.peak, self.shape, self.calls, self.total = peak, shape, 0, np.zeros(1)

    def rate(self):
        self.calls += 1
        self.total += self.peak
        return self.shape(self.peak / self.calls) + self.total[0]

    def state_dict(self):
        return {"calls": self.calls, "total": self.total}

    def load_state_dict(self, saved):
        self.calls, self.total[:] = saved["calls"], saved["total"]


class Holder:
    def __init__(self, held):
        self.held = held

    def state_dict(self):
        return dict(vars(self))

    def load_state_dict(self, saved):
        vars(self).update(saved)


class Wrapper(Holder):
    def state_dict(self):
        return {"held": self.held.state_dict()}

    def load_state_dict(self, saved):
        self.held.load_state_dict(saved["held"])


def objects_change_places():
    first = [Schedule(1, abs), Schedule(2, round)]
    values = {"schedules": first}

    def update(step):
        if step in (1, 4):
            values["schedules"] = values["schedules"][::-1]
        return values["schedules"][0].rate(), first[0].calls

    return values, update


def an_object_gets_a_second_name():
    values = {"population": (Schedule(1), Schedule(2)), "champion": Schedule(3)}

    def update(step):
        if step == 1:
            values["champion"] = values["population"][1]
        if step == 3:
            values["champion"] = copy.deepcopy(values["population"][0])
        return values["champion"].rate(), values["population"][1].rate()

    return values, update


def an_object_parts_from_its_second_name():
    schedule = Schedule(1)
    values = {"best": schedule, "now": schedule}

    def update(step):
        if step == 1:
            values["best"] = copy.deepcopy(schedule)
        return schedule.rate(), values["best"].calls

    return values, update


def an_object_is_made_anew_with_other_settings():
    schedule = Schedule(1)
    values = {"schedule": schedule, "wrapper": Wrapper(Schedule(1))}

    def update(step):
        nonlocal schedule
        if step in (1, 3):
            values["schedule"] = schedule = Schedule(step + 5)
            values["wrapper"].held = Schedule(step + 7)
        return schedule.rate(), values["wrapper"].held.rate()

    return values, update


class Meter:
    """It refers to a thing that changes inside, and lists its array under another name and type."""

    def __init__(self, log):
        self.log, self.counts = log, np.zeros(2, int)

    def state_dict(self):
        return {"histogram": self.counts.tolist()}

    def load_state_dict(self, saved):
        self.counts = np.array(saved["histogram"])


def an_object_is_made_anew_in_the_same_way():
    log = SimpleNamespace(lines=0)
    values = {"meter": Meter(log)}

    def update(step):
        log.lines += 1
        if step % 2:
            values["meter"] = Meter(log)
        values["meter"].counts += step
        return values["meter"].counts.tolist()

    return values, update


def generators_join_and_part():
    streams = [np.random.default_rng(0), random.Random(1), np.random.RandomState(2)]
    values = {"streams": streams, "in use": streams[0], "inside": Holder(streams[1])}

    def update(step):
        if step:
            stream = streams[step % 3]
            values["in use"] = copy.deepcopy(stream) if step == 3 else stream
            values["inside"].held = random.Random(step) if step == 2 else streams[step % 2]
        return [each.random() for each in (*streams, values["in use"], values["inside"].held)]

    return values, update


def an_object_shares_a_container():
    settings, own, raw = {"rate": 1.0}, [0], bytearray(2)
    values = {"decay": Holder(settings), "settings": settings, "alone": Holder(own)}
    values |= {"raw": raw, "again": raw}

    def update(step):
        values["decay"].held["rate"] /= 2
        values["alone"].held.append(step)
        values["raw"][0] += 1
        return values["settings"]["rate"], settings["rate"], len(own), values["again"][0]

    return values, update


def the_state_moves_between_constants():
    lists = [[1.0, [0.0]], [2.0, [3.0]]]
    tuples = [(np.zeros(1),), (np.ones(1),)]
    dicts = [{"w": np.zeros(1)}, {"w": np.ones(1)}]
    values = {"list": lists[0], "tuple": tuples[0], "dict": dicts[0]}

    def update(step):
        turn = step // 2 % 2
        values.update(list=lists[turn], tuple=tuples[turn], dict=dicts[turn])
        return repr((lists, tuples, dicts, values))

    return values, update


def a_variable_moves_with_its_list():
    log = []
    values = {"log": log}

    def update(step):
        nonlocal log
        values["log"] = log = [*log, step]
        return log

    return values, update


def two_lists_swap():
    first, second = [np.zeros(1)], [np.ones(1), 2]
    values = {"front": first, "back": second}

    def update(step):
        values["front"][0] += step
        values["front"], values["back"] = values["back"], values["front"]
        return repr((first, second))

    return values, update


def keys_print_alike():
    current = []
    values = {"current": current, "lists": {1: current, "1": []}, "lists.1": []}

    def update(step):
        values["current"].append(step)
        return repr(values)

    return values, update


def a_container_gets_other_options():
    values = {"window": deque(maxlen=2), "counts": defaultdict(int)}

    def update(step):
        if step == 1:
            values.update(window=deque(values["window"], 4), counts=defaultdict(float))
        values["window"].append(step)
        return repr((values, values["counts"][step]))

    return values, update


def sets_are_walked_and_popped():
    values = {"hard": set(), "inside": Holder(set()), "pairs": set(), "frozen": frozenset()}

    def update(step):
        drawn = random.Random(step).sample(range(1000), 9)
        values["hard"].update(drawn)
        values["inside"].held.update(drawn)
        values["pairs"].add(frozenset((8 * step + 8, 0)))
        values[frozenset((8 * step + 8, 0))] = np.ones(1)
        seen = list(values["frozen"]), list(values["inside"].held), values["hard"].pop()
        values["frozen"] = frozenset(drawn)
        return seen, list(values["hard"])

    return values, update


@pytest.mark.parametrize(
    "program",
    [
        objects_change_places,
        an_object_gets_a_second_name,
        an_object_parts_from_its_second_name,
        an_object_is_made_anew_with_other_settings,
        an_object_is_made_anew_in_the_same_way,
        generators_join_and_part,
        an_object_shares_a_container,
        the_state_moves_between_constants,
        a_variable_moves_with_its_list,
        two_lists_swap,
        keys_print_alike,
        a_container_gets_other_options,
        sets_are_walked_and_popped,
    ],
)
def test_a_worker_restored_at_any_step_sees_what_the_donor_sees(program):
    check_every_restore(program)


def random_program(seed):
    """It rebinds, shares, swaps and copies values of each kind, and keeps variables of its own."""
    setup = random.Random(seed)
    makers = {
        "list": lambda choices: [choices.random()],
        "generator": lambda choices: random.Random(choices.random()),
        "object": lambda choices: Schedule(choices.random()),
    }
    values = {kind: [make(setup) for _ in range(3)] for kind, make in makers.items()}
    values["holder"] = Holder(values["list"][setup.randrange(3)] if setup.random() < 0.5 else [0])

    def mutate(choices):
        kind = choices.choice(list(makers))
        own, (a, b) = values[kind], choices.sample(range(3), 2)
        match choices.randrange(6):
            case 0:
                own[a] = own[b]
            case 1:
                own[a], own[b] = own[b], own[a]
            case 2:
                own[a] = copy.deepcopy(own[b])
            case 3:
                own[a] = makers[kind](choices)
            case 4:
                values[kind] = own[::-1]
            case 5:
                values["holder"].held = values["list"][a]

    for _ in range(setup.randrange(3)):
        mutate(setup)
    variables = [each for kind in makers for each in values[kind] if setup.random() < 0.3]

    def update(step):
        choices = random.Random(f"{seed} {step}")
        for _ in range(choices.randrange(4)):
            mutate(choices)
        for number, each in enumerate([*values["list"], values["holder"].held]):
            each.append(number)
        held = [*values["list"], *values["generator"], values["holder"].held]
        return (
            [list(each) for each in values["list"]],
            [each.random() for each in values["generator"]],
            [each.rate() for each in values["object"]],
            [[each is other for other in held] for each in [*held, *variables]],
        )

    return values, update


@pytest.mark.parametrize("seeds", [range(10), pytest.param(range(10, 60), marks=pytest.mark.slow)])
def test_any_graph_survives_a_restore_at_any_step(seeds):
    for seed in seeds:
        check_every_restore(partial(random_program, seed), f"seed {seed},")


def rank(*, keeps_first):
    """Its arrays and containers are rebound twice in some passes, but for those named `same`."""
    values = {"w": np.zeros(1), "same": np.zeros(1), "same list": []}
    values["tree"] = {"layer": {"b": np.zeros(1)}, "log": [0]}
    first = [*values.values()] if keeps_first else None

    def update(step):
        values["same"] += 1
        values["same list"].append(step)
        for _ in range(2 * (step > 1)):
            values["w"] = values["w"] + 1
            values["tree"] = {"layer": {"b": values["tree"]["layer"]["b"] + 1}, "log": [step]}
        return repr(values), repr(first)

    return values, update


def test_the_arrays_of_a_first_deque_that_the_state_has_left_outlive_a_restore():
    kept, first = deque([np.ones(2)]), deque([np.ones(2)])
    donor, values = State({"recent": kept}), {"recent": first}
    donor.values["recent"] = deque([np.zeros(2)])
    State(values).restore(snapshot(donor))
    assert (first[0].tolist(), values["recent"][0].tolist()) == ([1, 1], [0, 0])


def test_what_one_rank_keeps_of_the_first_state_outlives_a_restore_from_another():
    keeps, other = partial(rank, keeps_first=True), partial(rank, keeps_first=False)
    unbroken = run(keeps)
    for first in keeps, other:  # All begin with rank 0's state.
        donor = run(other, run(first)[0][0])
        for start in range(STEPS):
            for saved in (
                donor[start][0],
                run(other, donor[start // 2][0], start // 2)[-(-start // 2)][0],
            ):
                seen = [each for _, each in run(keeps, saved, start)]
                assert seen == [each for _, each in unbroken[start:]], start


@pytest.mark.parametrize("owner", ["module", "holder"])
@pytest.mark.parametrize("rebinds", [True, False])
def test_so_does_an_objects_first_tensor(owner, rebinds):
    torch = pytest.importorskip("torch")

    def made():
        return {"module": torch.nn.LayerNorm(1), "holder": Holder(torch.ones(1))}

    theirs, ours = made(), made()
    first = ours["module"].weight.data if owner == "module" else ours["holder"].held
    donor, keeper = State(theirs), State(ours)
    add = torch.Tensor.add if rebinds else torch.Tensor.add_
    theirs["module"].weight.data = add(theirs["module"].weight.data, 1)
    theirs["holder"].held = add(theirs["holder"].held, 1)
    keeper.restore(snapshot(donor))
    assert ours["module"].weight.item() == ours["holder"].held.item() == 2
    assert first.item() == (1 if rebinds else 2)


@pytest.mark.parametrize("rebinds", [True, False])
def test_so_does_a_first_buffer(rebinds):
    torch = pytest.importorskip("torch")
    theirs, ours = (torch.nn.BatchNorm1d(1) for _ in range(2))
    first = ours.running_var
    donor, keeper = State({"model": theirs}), State({"model": ours})
    theirs.running_var = (torch.Tensor.add if rebinds else torch.Tensor.add_)(theirs.running_var, 1)
    keeper.restore(snapshot(donor))
    assert (first.item(), ours.running_var.item()) == (1 if rebinds else 2, 2)


@pytest.mark.parametrize("kind", ["array", "tensor"])
def test_so_does_an_array_that_the_other_ranks_drop_before_the_loop(kind):
    ones = np.ones if kind == "array" else pytest.importorskip("torch").ones

    def joined(*, keeps, saved=None):
        values = {"w": ones(1)}
        first = values["w"]
        state = State(values)
        if saved:
            state.restore(saved)
        first = first if keeps else None
        state.begin_loop()
        return state, first

    donor, _ = joined(keeps=False)
    for value in 2, 3:  # The second donor has itself been restored.
        donor.values["w"] = donor.values["w"] + 1
        donor.end_pass()
        keeper, first = joined(keeps=True, saved=snapshot(donor))
        assert (first[0], keeper.values["w"][0]) == (1, value)
        donor, _ = joined(keeps=False, saved=snapshot(donor))


def scaled(factor):
    return lambda value: factor * value


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (abs, round),
        (scaled(1), scaled(2)),
        (partial(round, ndigits=1), partial(round, ndigits=2)),
        (lambda value: value + 1, lambda value: value + 2),
    ],
)
def test_an_object_with_another_function_is_refused_when_it_appears(first, second):
    state = State({"schedule": Schedule(1, first)})
    state.begin_loop()
    state.values["schedule"] = Schedule(2, copy.copy(first))
    state.end_pass()
    state.values["schedule"] = Schedule(2, second)
    with pytest.raises(UsageError, match=r"'schedule' was replaced by a Schedule .* 'shape'"):
        snapshot(state)


class Stages(Wrapper):
    """It makes the object of the saved stage by itself, if it `rebuilds`."""

    def __init__(self, *, rebuilds):
        self.rebuilds = rebuilds
        self.enter(0)

    def enter(self, stage):
        self.stage, self.held = stage, Schedule(1, scaled(stage))

    def state_dict(self):
        return super().state_dict() | {"stage": self.stage}

    def load_state_dict(self, saved):
        self.enter(saved["stage"] if self.rebuilds else 0)
        self.stage = saved["stage"]
        super().load_state_dict(saved)


def test_a_wrapper_must_give_back_the_function_that_it_had():
    def restored(*, rebuilds):
        donor, joiner = (State({"stages": Stages(rebuilds=rebuilds)}) for _ in range(2))
        donor.values["stages"].enter(3)
        joiner.restore(snapshot(donor))
        return joiner.values["stages"].held

    assert restored(rebuilds=True).shape(1) == 3
    with pytest.raises(UsageError, match=r"'stages.held' .* 'shape'"):
        restored(rebuilds=False)


def test_an_object_that_a_wrapper_makes_when_it_loads_stands_for_the_first():
    donor, joiner = (State({"stages": Stages(rebuilds=True)}) for _ in range(2))
    joiner.restore(snapshot(donor))
    assert snapshot(joiner) == snapshot(donor)


@pytest.mark.parametrize("whose", ["a new one", "one in the state", "one that has left"])
def test_generators_go_on_sharing_a_bit_generator(whose):
    def program():
        first = np.random.Generator(np.random.MT19937(1))
        values = {"a": first, "b": np.random.default_rng(2)}

        def update(step):
            if step == 1:
                bits = np.random.MT19937(7) if whose == "a new one" else first.bit_generator
                values["b"] = np.random.RandomState(bits)
                if whose != "one in the state":
                    values["a"] = np.random.Generator(bits)
            is_first = values["a"].bit_generator is first.bit_generator
            return values["a"].random(), values["b"].random(), is_first

        return values, update

    check_every_restore(program)
