"""Whatever training does to a model, a restore repeats, or the pass that does it is refused."""

import copy
import random
from itertools import chain

import numpy as np
import pytest

from samestep.core.errors import UsageError
from samestep.protocol.ports import Gathered
from samestep.state.checkpoint_file import parts_of
from samestep.state.state import State
from tests.state.test_identities import STEPS, random_program, snapshot

torch = pytest.importorskip("torch")
nn, optim, schedules = torch.nn, torch.optim, torch.optim.lr_scheduler
pytestmark = pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")

SETTINGS = "p", "negative_slope", "eps", "approximate"


class Gain(nn.Module):
    """Unlike torch's layers, it does not list its setting in `__constants__`."""

    def __init__(self, gain):
        super().__init__()
        self.gain = gain

    def forward(self, x):
        return x * self.gain


LAYERS = {
    nn.Linear: lambda choices: nn.Linear(3, 3, bias=choices.random() < 0.7),
    nn.Dropout: lambda choices: nn.Dropout(choices.random() / 2),
    nn.LeakyReLU: lambda choices: nn.LeakyReLU(choices.random()),
    nn.BatchNorm1d: lambda choices: nn.BatchNorm1d(3, choices.random(), choices.random()),
    nn.GELU: lambda choices: nn.GELU(choices.choice(["none", "tanh"])),
    Gain: lambda choices: Gain(0.5 + choices.random()),
}


def new_layer(choices, kind=None):
    return LAYERS[kind if kind in LAYERS else choices.choice(list(LAYERS))](choices)


class Program:
    """Beside the model, its state has the lists, generators and objects of `random_program`."""

    def __init__(self, seed):
        torch.manual_seed(seed)
        self.seed, setup = seed, random.Random(seed)
        self.values, self.update_others = random_program(seed)
        self.model = nn.Sequential(*(new_layer(setup) for _ in range(4)), nn.Linear(3, 3))
        self.values["model"] = self.model
        self.begin_stage(setup)
        self.may_be_refused = False

    def begin_stage(self, choices, shape=lambda step: 1 / (step + 1)):
        optimizer = optim.SGD(self.model.parameters(), choices.random() / 9, choices.random())
        self.values |= {"optimizer": optimizer, "scheduler": schedules.LambdaLR(optimizer, shape)}

    def update(self, step):
        """What the program sees of this step, and of the state that it begins with."""
        torch.manual_seed(step)
        seen = self.graph(), self.update_others(step)
        self.model.zero_grad()
        self.values["optimizer"].zero_grad()
        loss = self.model(torch.randn(4, 3, requires_grad=True)).tanh().square().mean()
        loss.backward()
        self.values["optimizer"].step()
        self.values["scheduler"].step()
        choices = random.Random(f"{self.seed} {step} model")
        for _ in range(choices.randrange(4)):
            self.mutate(choices)
        return seen, loss.item()

    def mutate(self, choices):
        model, (a, b) = self.model, choices.sample(range(4), 2)
        module = choices.choice(list(model.modules()))
        linears = [each for each in model.modules() if isinstance(each, nn.Linear)]
        match choices.randrange(13):
            case 0 | 1:
                model[a] = new_layer(choices, type(model[a]))
            case 2:
                model[a] = new_layer(choices)
            case 3:
                model[a], model[b] = model[b], model[a]
            case 4:
                model[a] = choices.choice([model[b], copy.deepcopy(model[b])])
            case 5:
                model[a] = nn.Sequential(model[a], new_layer(choices))
            case 6:
                weight = choices.choice(linears).weight
                choices.choice(linears).weight = choices.choice([weight, copy.deepcopy(weight)])
            case 7 | 8:
                other = vars(new_layer(choices, type(model[a])))
                vars(model[a]).update({key: other[key] for key in SETTINGS if key in other})
            case 9:
                module.train(choices.random() < 0.3)
            case 10:
                module.requires_grad_(choices.random() < 0.3)
            case 11:
                self.begin_stage(choices)
            case 12 if choices.random() < 0.7:
                self.values["optimizer"].param_groups[0]["momentum"] = choices.random()
            case 12:
                self.may_be_refused = True
                if choices.random() < 0.5:
                    self.begin_stage(choices, lambda step: 0.5**step)
                else:
                    model[a] = Gain(torch.tensor(choices.random()))
        groups = self.values["optimizer"].param_groups
        if set(groups[0]["params"]) - set(model.parameters()):
            self.begin_stage(choices)  # It must not train what has left the model.

    def graph(self):
        """Each layer and parameter at each of its places, numbered by where it first appears."""
        optimizer, numbers = self.values["optimizer"], {}
        places = chain(
            self.model.named_modules(remove_duplicate=False),
            self.model.named_parameters(remove_duplicate=False),
            enumerate(optimizer.param_groups[0]["params"]),
        )
        found = [(x, numbers.setdefault(each, len(numbers)), described(each)) for x, each in places]
        return found, optimizer.defaults, self.values["scheduler"].optimizer is optimizer


def described(each):
    if isinstance(each, torch.Tensor):
        return each.tolist(), each.requires_grad
    return type(each), sorted((k, repr(x)) for k, x in vars(each).items() if k[0] != "_")


def run(seed, saved=None, start=0):
    """The snapshot before each step and what the program sees in it, until a pass is refused."""
    program = Program(seed)
    state = State(program.values)
    if saved is not None:
        state.restore(saved)
    state.begin_loop()
    history = []
    for step in range(start, STEPS):
        history.append((snapshot(state), program.update(step)))
        try:
            state.end_pass()
            state.check()
        except UsageError:
            if not program.may_be_refused:
                raise
            break
    return history


@pytest.mark.parametrize("seed", range(24))
def test_any_change_to_a_model_is_restored_or_refused_when_it_is_made(seed):
    donor = run(seed)
    for start, (saved, _) in enumerate(donor):
        assert run(seed, saved, start) == donor[start:], f"step {start}"


def rank(seed, number, saved=None, start=0):
    """Each step's layout, snapshot and modes, on a rank that has habits of its own."""
    program, habits, kept = Program(seed), random.Random(number), []
    head = nn.Sequential(nn.Linear(3, 3), nn.Dropout(), nn.Linear(3, 1))
    kind = (optim.AdamW, optim.Adagrad, optim.RMSprop)[seed % 3]
    program.values |= {"head": head, "other": (other := kind(head.parameters()))}
    state, history = State(program.values), []
    if saved is not None:
        state.restore(saved)
    state.admitted(start)
    state.begin_loop()
    for step in range(start, STEPS):
        found = [*program.values.values(), *program.model.modules(), *program.model.buffers()]
        found += [x for each in program.model.parameters() for x in (each, each.data)]
        kept = [each for each in kept + found if habits.random() < number / 3]
        history.append((state.layout(), snapshot(state), state.own_modes()))
        head[1].train(habits.random() < 0.5).p = habits.random()
        kept += [other.state[each] for each in habits.sample([*head.parameters()], number)]
        other.zero_grad()
        head[2 if step < 2 else 0](torch.ones(3)).sum().backward()
        other.step()
        program.update(step)
        if program.may_be_refused:
            break
        state.end_pass()
    return history


@pytest.mark.parametrize("seed", range(12))
def test_every_rank_writes_the_same_checkpoint_before_and_after_a_restore(seed):
    def files(history, start=0):
        return [
            (layout, b"".join(parts_of(np.frombuffer(saved, np.uint8), Gathered(modes=modes))))
            for (layout, saved, _), (_, _, modes) in zip(history, highest[start:], strict=True)
        ]

    highest = rank(seed, 3)
    expected, start = files(highest), random.Random(seed).randrange(len(highest))
    assert files(rank(seed, 0)) == expected
    for number in 1, 2:
        assert files(rank(seed, number, expected[start][1], start), start) == expected[start:]
