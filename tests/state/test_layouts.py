"""Training may change how a model and its optimizer are put together, and a restore follows."""

import copy

import numpy as np
import pytest

from samestep.core.errors import UsageError
from samestep.state.state import State, decode
from samestep.worker.seeding import seed_generators
from tests.state.test_identities import Holder, begin_loop, snapshot

torch = pytest.importorskip("torch")
prune = pytest.importorskip("torch.nn.utils.prune")
nn, optim, schedules = torch.nn, torch.optim, torch.optim.lr_scheduler
parametrize, parametrizations = nn.utils.parametrize, nn.utils.parametrizations

STEPS = 6
CHANGES = {}


class Program:
    """Subclasses set up in `prepare`, and change things in `change`, after each update."""

    def __init_subclass__(cls):
        CHANGES[cls.__name__] = cls

    def __init__(self):
        layers = nn.Embedding(5, 4), nn.Linear(4, 4), nn.Dropout(0.5), nn.Linear(4, 5)
        self.model = nn.Sequential(*layers)
        self.optimizer = optim.Adam(self.model.parameters(), lr=0.1)
        self.values = {"model": self.model, "optimizer": self.optimizer}
        self.prepare()

    def prepare(self):
        pass

    def before_loop(self):
        pass

    def change(self, step):
        pass

    def loss(self):
        return self.model(torch.randint(self.model[0].num_embeddings, (8,))).square().mean()

    def update(self, step):
        seed_generators(step)
        self.optimizer.zero_grad()
        self.model.zero_grad()
        loss = self.loss()
        loss.backward()
        self.optimizer.step()
        self.change(step)
        return loss.item()

    def train(self, module):
        self.optimizer.add_param_group({"params": list(module.parameters()), "lr": 0.03})


class EvalMode(Program):
    def change(self, step):
        if step in (1, 3):
            self.model[2].train(step == 3)


class TrainIsCalledBeforeTheLoop(EvalMode):
    def prepare(self):
        self.model.eval()

    def before_loop(self):
        self.model.train()


class OrthogonalIsAdded(Program):
    def change(self, step):
        if step == 2:
            parametrizations.orthogonal(self.model[1])


class WeightsMoveIntoOneVector(Program):
    def prepare(self):
        self.train(self.model.append(nn.Linear(5, 1))[-1])

    def change(self, step):
        if step == 2:
            parameters = list(self.model.parameters())
            nn.utils.vector_to_parameters(nn.utils.parameters_to_vector(parameters), parameters)

    def loss(self):
        """As with a BLAS whose kernel depends on the alignment, and on an unused stride."""
        places = [x.data_ptr() % 64 + sum(x.stride()) for x in self.model.parameters()]
        return super().loss() + sum(places)


class WeightsLeaveOneVector(WeightsMoveIntoOneVector):
    def prepare(self):
        super().prepare()
        super().change(2)

    def change(self, step):
        for each in self.model.parameters() if step == 2 else ():
            each.data = each.data.clone()


class DropoutSchedule(Program):
    def change(self, step):
        self.model[2].p *= 0.5


class TiedWeightsPart(Program):
    def prepare(self):
        self.model[3].weight = self.model[0].weight
        self.values["optimizer"] = self.optimizer = optim.Adam(self.model.parameters(), lr=0.1)

    def change(self, step):
        if step == 2:
            self.model[3].weight = nn.Parameter(self.model[0].weight.detach().clone())
            self.optimizer.add_param_group({"params": [self.model[3].weight]})


class WeightsAreTiedLater(Program):
    def change(self, step):
        if step == 1:
            self.model[3].weight = self.model[0].weight
            del self.optimizer.state[self.optimizer.param_groups[0]["params"].pop(3)]


class BestStateDict(Program):
    def prepare(self):
        self.values = {"best": self.model.state_dict(), **self.values}

    def change(self, step):
        if step == 1:
            self.values["best"] = copy.deepcopy(self.model.state_dict())
        if step == 3:
            self.values["best"] = self.model.state_dict()


class BestModel(Program):
    def prepare(self):
        self.values["best"] = self.model

    def change(self, step):
        if step in (1, 3):
            self.values["best"] = copy.deepcopy(self.model)


class GroupIsAdded(Program):
    def prepare(self):
        self.model[1].requires_grad_(False)
        self.values["optimizer"] = self.optimizer = optim.Adam(self.model[3].parameters())

    def change(self, step):
        if step == 1:
            self.train(self.model[1].requires_grad_(True))


class Trainer:
    def __init__(self, model, optimizer):
        self.model, self.optimizer, self.param_groups = model, optimizer, optimizer.param_groups

    def state_dict(self):
        return {"model": self.model.state_dict(), "optimizer": self.optimizer.state_dict()}

    def load_state_dict(self, saved):
        self.model.load_state_dict(saved["model"])
        self.optimizer.load_state_dict(saved["optimizer"])


class AllIsWrapped(GroupIsAdded):
    def prepare(self):
        super().prepare()
        self.values = {"trainer": Trainer(self.model, self.optimizer)}
        self.first_group = self.optimizer.param_groups[0]

    def change(self, step):
        super().change(step)
        self.model.train(step < 2)
        self.first_group["eps"] *= 10
        for group in self.values["trainer"].param_groups:
            group["lr"] *= 0.5


class Sharing(optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.1})
        self.inner = optim.SGD(self.param_groups, momentum=0.9)
        self.param_groups, self.state = self.inner.param_groups, self.inner.state

    def step(self):
        self.inner.step()


class OptimizersShareTheirGroups(Program):
    def prepare(self):
        self.values["optimizer"] = self.optimizer = Sharing(self.model.parameters())

    def change(self, step):
        self.optimizer.param_groups[0]["lr"] *= 0.5


class BareTensorIsTrainedLater(Program):
    def prepare(self):
        self.values["scale"] = self.scale = torch.ones((), requires_grad=True)

    def loss(self):
        return super().loss() * self.scale

    def change(self, step):
        self.scale.grad = None
        if step == 1:
            self.optimizer.add_param_group({"params": [self.scale]})


class Pruned(Program):
    def change(self, step):
        if step in (0, 2):
            prune.l1_unstructured(self.model[1], "weight", 0.3)
        if step == 3:
            prune.remove(self.model[1], "weight")


class PrunedFromTheStart(Pruned):
    def prepare(self):
        prune.identity(self.model[1], "weight")


class Scaled(nn.Module):
    def __init__(self, factor):
        super().__init__()
        self.factor, self.shift = factor, nn.Parameter(torch.zeros(()))

    def forward(self, weight):
        return self.factor * weight + self.shift


class Parametrized(Program):
    def change(self, step):
        if step == 0:
            parametrize.register_parametrization(self.model[1], "weight", scaled := Scaled(0.7))
            self.train(scaled)
        if step == 1:
            parametrizations.spectral_norm(self.model[3])
        if step == 3:
            parametrize.remove_parametrizations(self.model[3], "weight")


class Resized(Program):
    def change(self, step):
        if step == 1:
            table = self.model[0]
            del self.optimizer.state[table.weight]
            table.weight.grad, table.weight.data = None, torch.cat([table.weight, torch.ones(2, 4)])
            table.num_embeddings = 7
        if step == 2:
            self.model[3] = nn.Linear(4, 9, bias=False)
            self.train(self.model[3])


class LayersAreAddedAndWrapped(Program):
    def change(self, step):
        if step == 1:
            added = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.LeakyReLU(0.3))
            self.model[1] = nn.Sequential(self.model[1], added)
            self.train(added)
        if step == 3:
            del self.model[2]


class Observed(Program):
    def prepare(self):
        self.observer = torch.ao.quantization.MovingAveragePerChannelMinMaxObserver()
        self.values["observer"] = self.observer

    def change(self, step):
        if step:
            self.observer(self.model[1].weight)


class WarmUp(schedules.LRScheduler):
    def __init__(self, optimizer, later):
        self.later, self.shape = later, lambda step: step / 2
        super().__init__(optimizer)

    def get_lr(self):
        if self.last_epoch < 2:
            return [rate * self.shape(self.last_epoch + 1) for rate in self.base_lrs]
        self.later.step()
        return self.later.get_last_lr()


class NestedSchedulers(Program):
    def prepare(self):
        self.values["scheduler"] = WarmUp(self.optimizer, schedules.StepLR(self.optimizer, 2))
        self.values["swa"] = optim.swa_utils.SWALR(self.optimizer, 0.01)

    def change(self, step):
        self.values["scheduler" if step < 4 else "swa"].step()


class RateIsATensor(Program):
    def prepare(self):
        self.rate = torch.tensor(0.1)
        self.values["optimizer"] = self.optimizer = optim.Adam(self.model.parameters(), self.rate)

    def change(self, step):
        self.rate *= 0.5


class ScheduledRateIsATensor(RateIsATensor):
    def prepare(self):
        super().prepare()
        self.values["scheduler"] = schedules.StepLR(self.optimizer, 2)

    def change(self, step):
        self.values["scheduler"].step()


class Scripted(EvalMode):
    def prepare(self):
        self.model[2] = torch.jit.script(nn.Sequential(nn.BatchNorm1d(4), self.model[2]))


class SparseMomentum(Program):
    def prepare(self):
        self.model[0].sparse = True
        self.optimizer = optim.SGD(self.model.parameters(), lr=0.1, momentum=0.9)
        self.values["optimizer"] = self.optimizer


class Complex(Program):
    def prepare(self):
        kinds = torch.complex64, torch.complex128
        self.model = nn.ParameterList(torch.randn(3, dtype=kind) for kind in kinds)
        self.optimizer = optim.Adam(self.model.parameters())
        self.values = {"model": self.model, "optimizer": self.optimizer}

    def loss(self):
        return sum((each - 1j).abs().sum() for each in self.model)


class OwnGenerator(Program):
    def prepare(self):
        self.values["noise"] = self.noise = torch.Generator().manual_seed(5)

    def change(self, step):
        self.model[1].bias.data += torch.rand(4, generator=self.noise)


class LayerIsReplacedByOneOfItsClass(Program):
    def prepare(self):
        self.model.append(Scaled(1.0))

    def change(self, step):
        if step in (1, 3):
            self.model[4] = Scaled(1 / (step + 1))


class ConvolutionTakesAPoolsIndex(Program):
    def prepare(self):
        self.model.append(nn.MaxPool1d(2))

    def change(self, step):
        if step == 1:
            self.model.insert(4, nn.Conv1d(8, 8, 3, padding=1))
        if step == 3:
            self.model[4].dilation, self.model[4].padding = (2,), (2,)


class RateComesFromNumpy(Program):
    def change(self, step):
        self.model[2].p = np.linspace(0.1, 0.9, STEPS)[step]


class SettingIsTurnedBack(Program):
    def before_loop(self):
        self.model[2].p = 0.1

    def change(self, step):
        if step == 1:
            self.model[2].p = 0.5


class OnlyAFirstWorkerPreparesASetting(Program):
    def before_loop(self):
        if self.first_step == 0:
            self.model[2].p = 0.1


class CopiesHoldTheHandleOfAHook(BestModel):
    """A copy's handle has weak references to other dicts, which die at another time."""

    def prepare(self):
        self.model.handle = self.model[1].register_forward_hook(lambda *_: None)
        self.values["best"] = copy.deepcopy(self.model)


class BareTensorIsThawed(BareTensorIsTrainedLater):
    def prepare(self):
        self.values["scale"] = self.scale = nn.Parameter(torch.ones(()), requires_grad=False)
        self.optimizer.add_param_group({"params": [self.scale]})

    def change(self, step):
        self.scale.requires_grad_(step in (1, 2))


class ParameterContainersGrow(Program):
    def prepare(self):
        self.values["listed"] = self.listed = nn.ParameterList()
        self.values["named"] = self.named = nn.ParameterDict()

    def loss(self):
        return super().loss() * sum([1, *self.listed, *self.named.values()])

    def change(self, step):
        self.listed.append(torch.ones(()))
        self.named[f"task {step}"] = torch.ones(())


class BackboneIsMadeForInference(Program):
    def prepare(self):
        with torch.inference_mode():
            self.values["backbone"] = nn.Linear(2, 2).requires_grad_(False)


class ExpandedBufferIsAssigned(Program):
    def prepare(self):
        self.model.register_buffer("mean", torch.zeros(1).expand(3))

    def change(self, step):
        if step:
            self.model.mean = self.model.mean + torch.rand(3)


class ProgramKeepsTheFirstTensors(Program):
    def prepare(self):
        torch.manual_seed(0)
        self.model[1].reset_parameters()
        self.prior, self.anchor = torch.ones(5), self.model[1].bias.detach()
        self.model.register_buffer("mean", self.prior)

    def loss(self):
        return super().loss() * self.prior.sum() * self.anchor.sum()

    def update(self, step):
        if step == 0:
            self.model[1].bias.data = self.anchor.clone()
        self.model.mean = self.model.mean + 1
        return super().update(step)


class SecondStage(Program):
    """The groups that are added later get the new optimizer's defaults."""

    def prepare(self):
        self.begin_stage(0.1)

    def begin_stage(self, rate):
        self.values["optimizer"] = self.optimizer = optim.Adam(self.model[1].parameters(), rate)
        self.values["scheduler"] = schedules.LambdaLR(self.optimizer, lambda step: 1 / (step + 1))

    def change(self, step):
        self.values["scheduler"].step() if step < 3 else None
        if step == 1:
            self.begin_stage(0.01)
        if step == 3:
            self.optimizer.add_param_group({"params": self.model[3].parameters()})


class ChannelsLastIsChosenLater(Program):
    """torch chooses a convolution's kernel even by the strides of axes of length 1."""

    def prepare(self):
        self.values["stem"] = self.stem = nn.Sequential(nn.Conv2d(1, 4, 3), nn.Conv2d(4, 4, 1))
        self.values["early"] = {}

    def change(self, step):
        if step in (1, 4):
            form = torch.channels_last if step == 1 else torch.contiguous_format
            self.stem.to(memory_format=form)
        if step == 2:
            self.values["early"] = copy.deepcopy(self.stem.state_dict())

    def loss(self):
        tensors = *self.stem.parameters(), *self.values["early"].values()
        return super().loss() + sum(sum(each.stride()) for each in tensors)


class ChannelsLastWeightsAreRebound(ChannelsLastIsChosenLater):
    def prepare(self):
        super().prepare()
        self.stem.to(memory_format=torch.channels_last)
        self.first = self.stem[0].weight.data

    def change(self, step):
        for each in self.stem.parameters() if step else ():
            each.data = each.data.clamp(-1, 1) if step > 2 else each.data.clone()


class KeptStateDictsHaveTheirVersions(Program):
    """Some layers load a dict that has none as one of an older torch."""

    def prepare(self):
        self.values |= {"best": None, "first": self.model.state_dict(), "keeper": Holder(None)}

    def change(self, step):
        if step in (1, 3):
            self.values["keeper"].held = copy.deepcopy(self.model.state_dict())
            self.values["best" if step == 1 else "first"] = copy.deepcopy(self.model.state_dict())

    def loss(self):
        kept = self.values["best"], self.values["first"], self.values["keeper"].held
        return super().loss() + len(repr([getattr(each, "_metadata", None) for each in kept]))


class SettingsThatTorchDoesNotList(Program):
    def prepare(self):
        self.values["attention"] = self.attention = nn.MultiheadAttention(2, 1)
        self.values["criterion"] = self.criterion = nn.SmoothL1Loss()

    def change(self, step):
        if step == 2:
            self.attention.dropout, self.criterion.beta = 0.25, 0.5

    def loss(self):
        return super().loss() + self.attention.dropout + self.criterion.beta


def run(kind, saved=None, start=0):
    """The snapshot before each step, and that step's loss."""
    program = kind()
    state = State(program.values)
    if saved is not None:
        state.restore(saved)
    program.first_step = start
    program.before_loop()
    donate, history = begin_loop(state), []
    for step in range(start, STEPS):
        history.append((donate(), program.update(step)))
        state.end_pass()
    return history


@pytest.mark.filterwarnings("ignore::DeprecationWarning")  # Of torch.jit and torch.ao.
@pytest.mark.parametrize("name", CHANGES)
def test_a_worker_restored_at_any_step_trains_on_like_the_donor(name):
    donor = run(CHANGES[name])
    for start, (saved, _) in enumerate(donor):
        joiner = run(CHANGES[name], saved, start)
        assert [ours == theirs for ours, theirs in zip(joiner, donor[start:], strict=True)] == [
            True
        ] * len(joiner)


def test_a_model_is_restored_when_torch_swaps_parameters_on_loading():
    torch.__future__.set_swap_module_params_on_conversion(True)
    try:
        donor = run(Program)
        assert run(Program, donor[2][0], 2) == donor[2:]
        assert torch.__future__.get_swap_module_params_on_conversion()
    finally:
        torch.__future__.set_swap_module_params_on_conversion(False)


def test_a_loaded_scheduler_keeps_its_own_function():
    program = NestedSchedulers()
    loaded = decode(snapshot(State(program.values)))["scheduler"]
    assert "shape" not in loaded and loaded["last_epoch"] == 0


def test_modes_are_compared_by_the_name_of_the_model():
    ours, theirs = Program(), Program()
    states = State(ours.values), State(theirs.values)
    assert states[0].modes.digests() == states[1].modes.digests()
    theirs.model[2].eval()
    differing = dict(states[0].modes.digests().items() - states[1].modes.digests().items())
    assert list(differing) == ["model (train or eval mode)"]


def hooked():
    layer = nn.Tanh()
    layer.register_forward_hook(print)
    return layer


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda p: p.values.update(average=copy.deepcopy(p.model)), "'average' became a Seq"),
        (lambda p: p.values.update(optimizer=optim.SGD(p.model.parameters())), "'optimizer'.*SGD"),
        (lambda p: p.train(nn.Linear(7, 7)), r"'optimizer' .* shape \[7, 7\]"),
        (lambda p: nn.utils.spectral_norm(p.model[1]), "'model.1' .* SpectralNorm"),
        (lambda p: setattr(p.model[2], "p", torch.tensor(0.1)), "'model.2' .* 'p'"),
        (lambda p: p.model.append(hooked()), "'model.4' .* hook print"),
        (lambda p: p.model.append(Scaled(torch.ones(1))), "'model.4' .* 'factor'"),
    ],
)
def test_what_cannot_be_rebuilt_is_refused_when_it_appears(change, message):
    program = Program()
    state = State(program.values)
    state.begin_loop()
    change(program)
    with pytest.raises(UsageError, match=message):
        state.end_pass()


@pytest.mark.parametrize(
    "make",
    [
        lambda p, n: schedules.LambdaLR(p.optimizer, lambda step: n),
        lambda p, n: schedules.CyclicLR(
            p.optimizer, 0, 1, scale_fn=lambda x: n, cycle_momentum=False
        ),
        lambda p, n: optim.swa_utils.AveragedModel(
            p.model, multi_avg_fn=optim.swa_utils.get_ema_multi_avg_fn(n)
        ),
    ],
)
def test_a_replacement_with_another_function_is_refused_when_it_appears(make):
    program = Program()
    program.values["helper"] = make(program, 0.5)
    state = State(program.values)
    state.begin_loop()
    program.values["helper"] = make(program, 0.5)
    state.check()
    program.values["helper"] = make(program, 0.9)
    with pytest.raises(
        UsageError, match=r"'helper' was (replaced by .* that differs in|added .*avg_fn)"
    ):
        state.check()
