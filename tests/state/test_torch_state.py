import gc
from collections import Counter, OrderedDict, defaultdict, deque
from contextlib import contextmanager

import numpy as np
import pytest

from samestep.core.errors import UsageError
from samestep.state import tensors
from samestep.state.digest import digests
from samestep.state.state import State, decode
from samestep.worker.seeding import seed_generators

torch = pytest.importorskip("torch")
nn, optim, schedules = torch.nn, torch.optim, torch.optim.lr_scheduler

OPTIMIZERS = {
    "adamw": optim.AdamW,
    "fused": lambda parameters: optim.AdamW(parameters, fused=True),
    "momentum": lambda parameters: optim.SGD(parameters, lr=0.1, momentum=0.9),
    "nadam": optim.NAdam,
    "adagrad": optim.Adagrad,
    "rmsprop": optim.RMSprop,
}
SCHEDULERS = {
    "lambda": lambda o: schedules.LambdaLR(o, lambda step: 1 / (step + 1)),
    "multistep": lambda o: schedules.MultiStepLR(o, [1, 4]),
    "onecycle": lambda o: schedules.OneCycleLR(o, 0.1, total_steps=10),
    "restarts": lambda o: schedules.CosineAnnealingWarmRestarts(o, 2),
    "cyclic": lambda o: schedules.CyclicLR(o, 0.01, 0.1),
    "sequential": lambda o: schedules.SequentialLR(
        o, [schedules.LinearLR(o), schedules.CosineAnnealingLR(o, 5)], [2]
    ),
}


def snapshot(state):
    return bytes(state.snapshot(lambda nbytes: np.empty(nbytes, np.uint8)))


def build(optimizer="adamw", scheduler="lambda", dtype=torch.float32, width=4):
    model = nn.Sequential(nn.Linear(width, width), nn.BatchNorm1d(width), nn.Linear(width, width))
    model[2].weight = model[0].weight
    optimizer = OPTIMIZERS[optimizer](model.to(dtype).parameters())
    return {"model": model, "optimizer": optimizer, "scheduler": SCHEDULERS[scheduler](optimizer)}


def train(values, steps):
    for step in steps:
        seed_generators(step)
        values["optimizer"].zero_grad()
        inputs = torch.randn(5, 4, dtype=values["model"][0].weight.dtype)
        values["model"](inputs).square().sum().backward()
        values["optimizer"].step()
        values["scheduler"].step()


@pytest.mark.parametrize(
    "options",
    [{"optimizer": name} for name in OPTIMIZERS]
    + [{"scheduler": name} for name in SCHEDULERS]
    + [{"optimizer": name, "dtype": torch.bfloat16} for name in OPTIMIZERS],
    ids=str,
)
def test_a_joiner_and_a_rewound_rank_train_on_like_the_donor(options):
    donor, joiner = State(build(**options)), State(build(**options))
    initial = snapshot(donor)
    train(donor.values, range(3))
    weight = joiner.values["model"][0].weight
    joiner.restore(snapshot(donor))
    assert joiner.values["model"][2].weight is weight
    train(donor.values, range(3, 6))
    train(joiner.values, range(3, 6))
    assert snapshot(joiner) == snapshot(donor)

    joiner.restore(initial)
    assert snapshot(joiner) == initial
    train(joiner.values, range(6))
    assert snapshot(joiner) == snapshot(donor)


def test_a_fused_optimizer_of_a_channels_last_model_is_restored():
    def step(state):
        weight = state.values["model"].weight
        weight.grad = weight.detach().square()
        state.values["optimizer"].step()

    models = [nn.Conv2d(3, 3, 2).to(memory_format=torch.channels_last) for _ in range(2)]
    donor, joiner = (
        State({"model": model, "optimizer": OPTIMIZERS["fused"](model.parameters())})
        for model in models
    )
    step(donor)
    joiner.restore(snapshot(donor))
    step(donor)
    step(joiner)
    assert snapshot(joiner) == snapshot(donor)


def test_a_joiner_learns_what_was_frozen():
    donor, joiner = State(build()), State(build())
    donor.values["model"][1].requires_grad_(False)
    joiner.restore(snapshot(donor))
    assert [p.requires_grad for p in joiner.values["model"][1].parameters()] == [False, False]


def test_decoded_state_loads_into_fresh_objects():
    trained, fresh = build(), build()
    train(trained, range(2))
    for key, saved in decode(snapshot(State(trained))).items():
        fresh[key].load_state_dict(saved)
    assert snapshot(State(fresh)) == snapshot(State(trained))


@pytest.mark.parametrize("other", [{"width": 5}, {"dtype": torch.float64}])
def test_another_model_is_refused(other):
    with pytest.raises(UsageError, match="state 'model'"):
        State(build(**other)).restore(snapshot(State(build())))


def test_digests_name_a_buffer():
    state = State(build())
    before = digests(state.values)
    state.values["model"][1].running_mean += 1
    assert dict(digests(state.values).items() - before.items()).keys() == {"model.1.running_mean"}


@contextmanager
def guarded(values):
    """What runs inside counts as one pass of the loop."""
    state = State(values)
    state.begin_loop()
    yield state
    state.end_pass()


@pytest.mark.parametrize("missing", ["model", "optimizer", "scheduler"])
def test_training_what_is_not_in_the_state_is_refused(missing):
    values = build()
    kept = {key: value for key, value in values.items() if key != missing}
    name = type(values[missing]).__name__
    with pytest.raises(UsageError, match=f"the {name} (optimizer )?is not in"), guarded(kept):
        train(values, range(1))


def with_extras():
    """Those that leave no mark on the optimizer, or hide behind a scheduler that is kept."""
    values = build()
    return values | {
        "plateau": schedules.ReduceLROnPlateau(values["optimizer"], patience=0),
        "swa": optim.swa_utils.SWALR(values["optimizer"], 0.01),
        "scaler": torch.amp.GradScaler("cpu", growth_interval=2),
        "average": optim.swa_utils.AveragedModel(values["model"]),
    }


def train_with_extras(values, steps):
    for step in steps:
        seed_generators(step)
        values["optimizer"].zero_grad()
        values["scaler"].scale(values["model"](torch.randn(5, 4)).square().sum()).backward()
        values["scaler"].step(values["optimizer"])
        values["scaler"].update()
        values["plateau"].step(metrics=step)
        values["swa"].step()
        values["scheduler"].step()
        values["average"].update_parameters(values["model"])


@pytest.mark.parametrize("missing", ["scheduler", "plateau", "swa", "scaler", "average"])
def test_any_other_object_that_training_changes_is_missed_by_name(missing):
    values = with_extras()
    kept = {key: value for key, value in values.items() if key != missing}
    name = type(values[missing]).__name__
    with pytest.raises(UsageError, match=f"the {name} is not in"), guarded(kept):
        train_with_extras(values, range(1))


def test_those_objects_pass_and_are_restored_once_they_are_in_the_state():
    donor, joiner = State(with_extras()), State(with_extras())
    methods = dict(vars(schedules.ReduceLROnPlateau)), dict(vars(optim.swa_utils.AveragedModel))
    with guarded(donor.values):
        train_with_extras(donor.values, range(3))
        train_with_extras(with_extras(), range(1))  # Scratch work.
    assert methods == (vars(schedules.ReduceLROnPlateau), vars(optim.swa_utils.AveragedModel))
    joiner.restore(snapshot(donor))
    train_with_extras(donor.values, range(3, 6))
    train_with_extras(joiner.values, range(3, 6))
    assert snapshot(joiner) == snapshot(donor)


def test_a_plateau_needs_even_a_stateless_optimizer_kept():
    model = nn.Linear(1, 1)
    plateau = schedules.ReduceLROnPlateau(optim.SGD(model.parameters()), patience=0)
    kept = {"model": model, "plateau": plateau}
    with pytest.raises(UsageError, match="the SGD optimizer"), guarded(kept):
        plateau.step(1.0)
        plateau.step(1.0)


def test_a_second_module_under_one_optimizer_is_missed():
    body, head = nn.Linear(2, 2), nn.Linear(2, 3)
    optimizer = optim.AdamW([*body.parameters(), *head.parameters()])
    head(body(torch.ones(2))).sum().backward()
    kept = {"model": body, "optimizer": optimizer}
    with pytest.raises(UsageError, match="the Linear is not in"), guarded(kept):
        optimizer.step()


@pytest.mark.parametrize("scheduler", SCHEDULERS)
def test_schedulers_may_be_nested_or_made_anew(scheduler):
    values = build(scheduler=scheduler)
    with guarded(values):
        train(values, range(3))
        torch.amp.GradScaler("cpu", enabled=False).step(values["optimizer"])
        values["scheduler"] = SCHEDULERS[scheduler](values["optimizer"])
        train(values, range(3))
    assert values["scheduler"].last_epoch == 3


def test_wrapped_stateless_and_scratch_optimizers_are_allowed():
    values, probe, plain = build(), build(), nn.Linear(1, 1)
    for each in probe.values():
        each.samestep_scratch = True

    class Trainer:
        load_state_dict = None

        def state_dict(self):
            return {key: value.state_dict() for key, value in values.items()}

    with guarded({"trainer": Trainer(), "plain": plain}):
        train(values, range(1))
        train(probe, range(1))
        plain(torch.ones(1)).backward()
        optim.SGD(plain.parameters(), lr=0.1).step()
    assert values["scheduler"].last_epoch == probe["scheduler"].last_epoch == 1


class Counting:
    count = 0

    def state_dict(self):
        return {"count": self.count}

    def load_state_dict(self, saved):
        self.count = saved["count"]


def test_an_optimizer_that_first_changes_late_stops_the_next_snapshot():
    model = nn.Linear(1, 1)
    late = optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    late.state[model.bias]["momentum_buffer"] = torch.zeros(1)
    with guarded({"model": model}) as state:
        model(torch.ones(1)).backward()
    late.step()
    with pytest.raises(UsageError, match="the SGD optimizer is not in"):
        snapshot(state)


def test_a_scheduler_is_missed_at_its_first_step_even_in_a_frozen_heap():
    values = build()
    gc.freeze()
    try:
        with guarded({"model": values["model"], "optimizer": values["optimizer"]}) as state:
            values["optimizer"].step()
        values["scheduler"].step()
        with pytest.raises(UsageError, match="the LambdaLR is not in"):
            snapshot(state)
    finally:
        gc.unfreeze()


def test_a_copy_by_hand_is_no_excuse():
    model = nn.Linear(1, 1)
    plain, values = optim.SGD(model.parameters(), lr=0.1), {"model": model, "rate": 0.1}
    with pytest.raises(UsageError, match='"plain": plain'), guarded(values):
        plain.param_groups[0]["lr"] = values["rate"] = 0.01


def test_a_bare_parameter_is_missed_by_its_shape():
    model, scale = nn.Linear(1, 1), nn.Parameter(torch.ones(3))
    optimizer = optim.AdamW([*model.parameters(), scale])
    (model(torch.ones(1)) * scale).sum().backward()
    kept = {"model": model, "optimizer": optimizer}
    with pytest.raises(UsageError, match=r"shape \[3\]"), guarded(kept):
        optimizer.step()


def test_an_object_of_the_program_s_own_is_missed_by_name():
    patience = Counting()
    with pytest.raises(UsageError, match="the Counting is not in"), guarded({}):
        patience.count += 1


def test_only_the_mark_exempts_a_metric_or_a_loader():
    class Accuracy(Counting):
        compute = update = reset = __iter__ = None

    accuracy, meter, marked = Accuracy(), type("LossMeter", (Counting,), {})(), Counting()
    marked.samestep_scratch = True
    with pytest.raises(UsageError) as refusal, guarded({}):
        accuracy.count = meter.count = marked.count = 1
    assert str(refusal.value).startswith("the Accuracy is not in")
    assert str(refusal.value).endswith("The same goes for the LossMeter")


def test_a_model_whose_tensors_are_in_the_state_is_reached():
    values = build()
    with guarded(values | {"model": values["model"].state_dict()}) as state:
        train(values, range(2))
    assert decode(snapshot(state))["model"]["1.num_batches_tracked"] == 2


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.int64, torch.bool])
@pytest.mark.parametrize("shape", [(), (0, 2), (3, 2), (1 << 20,)])
def test_tensors_become_arrays_and_come_back(dtype, shape):
    tensor = torch.ones(shape, dtype=dtype, requires_grad=dtype.is_floating_point)
    array = tensors.as_array(tensor)
    assert array.dtype == tensors.as_dtype(dtype)
    copy = tensors.tensor_copy(array)
    assert copy.dtype == dtype and torch.equal(copy, tensor)
    tensors.tensor_view(array).zero_()
    assert not tensor.any() and copy.all()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_memory_is_reused_only_after_its_last_view_is_gone(dtype):
    ones = tensors.as_array(torch.ones(1 << 20, dtype=dtype))
    view = tensors.tensor_copy(ones)[:5]
    address = view.data_ptr()
    other = tensors.tensor_copy(np.zeros_like(ones))
    assert view.all() and other.data_ptr() != address
    del view
    assert tensors.tensor_copy(ones).data_ptr() == address


@pytest.mark.parametrize(
    ("value", "message"),
    [
        (torch.eye(2).to_sparse(), "to_dense"),
        (torch.empty(1, device="meta"), "CPU memory"),
        ([[1], [1, 2]], "not one array"),
        ("text", "got a str"),
        (None, "got a NoneType"),
    ],
)
def test_what_is_not_an_array_is_refused(value, message):
    with pytest.raises(UsageError, match=message):
        tensors.as_array(value)


KEPT = {
    "deque": lambda: deque([torch.ones(2), torch.zeros(2)], maxlen=3),
    "text": lambda: "warm",
    "array": lambda: np.arange(3.0),
    "bytes": lambda: bytearray(b"ab"),
    "set": lambda: {"a", "b"},
    "counter": lambda: Counter(a=2),
    "defaultdict": lambda: defaultdict(int, a=2),
    "nested": lambda: [("a", OrderedDict(b=deque(["c"], maxlen=2)))],
}


@pytest.mark.parametrize("kind", KEPT)
def test_an_optimizers_state_holds_whatever_the_jobs_state_may(kind):
    donor, joiner = State(build()), State(build())
    train(donor.values, range(2))
    donor.values["optimizer"].state[donor.values["model"][1].bias]["kept"] = KEPT[kind]()
    joiner.restore(snapshot(donor))
    assert snapshot(joiner) == snapshot(donor)
    restored = joiner.values["optimizer"].state[joiner.values["model"][1].bias]["kept"]
    assert type(restored) is type(KEPT[kind]())
    assert kind == "set" or repr(restored) == repr(KEPT[kind]())
