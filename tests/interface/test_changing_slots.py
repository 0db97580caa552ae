"""`slots` changes at a step: by plan, at a resume or in a fork."""

import json

import pytest

import samestep
from samestep.core import entries

PROGRAM = """
import json, os, signal, sys
import numpy as np
import samestep

arguments = json.loads(sys.argv[1])
dies_at, state = arguments.pop("dies_at", []), {"weights": np.zeros(8, np.float32), "parts": []}

def load(part):
    return np.sin(part.ids[:, None] * np.arange(8)).sum(0) + np.random.rand()

def gradient(part):
    if part.step in dies_at and part.slot == 1 and not os.path.exists(f"died-{part.step}"):
        open(f"died-{part.step}", "w").close()
        os.kill(os.getpid(), signal.SIGKILL)
    return {"grad": np.cos(part.prepared + state["weights"]).astype(np.float32), "parts": 1}

data = samestep.Manifest.from_counts([960])
with samestep.join(data, seed=5, global_batch=24, steps=14, state=state, **arguments) as job:
    for step, total in job.map_reduce(gradient, prepare=load):
        state["weights"] -= 0.1 * total["grad"] / step.slots
        state["parts"] = [*state["parts"], int(total["parts"])]
if job.rank == 0:
    print(json.dumps([state["parts"], state["weights"].tobytes().hex()]))
"""
STAGES = [(0, 2), (4, 7), (9, 3)]
PARTS = [2] * 4 + [7] * 5 + [3] * 5
slow = pytest.mark.slow


@pytest.fixture
def train(shell):
    (shell.folder / "train.py").write_text(PROGRAM)

    def train(folder, *options, code=0, **arguments):
        line = "run", "--dir", folder, "--coordinators", 1, *options, "train.py"
        done = shell.run(*line, json.dumps(arguments), code=code)
        if code:
            return done
        printed, last = done.out.splitlines()
        return json.loads(printed.partition("]")[2]), last.partition("digest")[2]

    return train


@pytest.fixture
def unbroken(train, cached):
    @cached
    def on_one_worker():
        return train("unbroken", slots=STAGES)

    (parts, _), digest = found = on_one_worker()
    assert parts == PARTS and digest
    return found


@slow
@pytest.mark.parametrize("balance", [False, True])
def test_kills_and_resumes_at_other_sizes_change_no_bit(train, unbroken, balance):
    settings = {"slots": STAGES, "balance": balance, "dies_at": [3, 4, 9]}
    train("run", "--workers", 2, "--until", 6, code=75, **settings)
    assert train("run", "--machines", 2, "--workers", 2, **settings) == unbroken


@slow
def test_a_resume_or_a_fork_adds_stages_as_if_they_had_been_planned(shell, train, unbroken):
    train("run", "--workers", 2, "--until", 4, slots=2, code=75)
    refused = train("run", slots=7, code=2).err
    assert "slots was 2 when this job last ran, and is now 7" in refused
    assert "only from step 4 on, as in slots=[(0, 2), (4, 7)]" in refused
    assert "slots was 2" in train("run", slots=[(0, 2), (3, 7)], code=2).err
    assert "is now None" in train("run", code=2).err
    train("run", "--workers", 5, "--until", 11, slots=STAGES[:2], code=75)

    for step, slots in (3, 2), (4, 7):
        assert "gave the bits" in shell.run("replay", "--dir", "run", "--step", step).out
        shown = shell.run("show", "--dir", "run", "--step", step, "--json").json
        assert {each["slot"] for each in shown["records"]} == set(range(slots))
    (edit,) = shell.run("verify", "--dir", "run", "--json").json["edits"]
    assert edit["step"] == 4 and "or slots of the steps to come" in edit["changes"][-1]

    shell.run("fork", "run", "--at", 9, "--dir", "fork")
    assert train("fork", "--workers", 3, slots=STAGES) == unbroken
    shell.run("verify", "--dir", "fork")


@slow
def test_a_resume_that_fails_leaves_the_next_steps_slots_as_they_were(shell, train, unbroken):
    train("run", "--until", 6, slots=STAGES, code=75)
    script = shell.folder / "train.py"
    script.write_text(PROGRAM.replace("0.1 *", "0.2 *"))
    train("run", slots=[*STAGES[:2], (6, 5)], code=4)
    script.write_text(PROGRAM)
    assert train("run", "--workers", 2, slots=STAGES) == unbroken
    shell.run("verify", "--dir", "run")


def test_one_value_has_one_stored_form():
    data = samestep.Manifest.from_counts([99])
    for spelling in 4, [(0, 4)], [(0, 4), (7, 4)]:
        slots = samestep.Order(data, seed=1, global_batch=8, slots=spelling).slots
        settings = entries.Settings("m", 1, ((0, 8),), slots, 2, False)
        assert entries.encode(settings) == b"\x96\xa1m\x01\x91\x92\x00\x08\x04\x02\xc2"


def test_a_ranks_records_follow_the_steps_own_slots():
    data = samestep.Manifest.from_counts([99])
    order = samestep.Order(data, seed=1, global_batch=12, slots=[(0, 2), (3, 4)])
    sizes = [[len(order.ids(step, rank, 3)) for rank in range(3)] for step in (2, 3)]
    assert sizes == [[6, 6, 0], [6, 3, 3]]


@pytest.mark.parametrize("slots", [[], [(1, 4)], [(0, 4), (0, 8)], [(0, 0)], [4], [(0, None)], 2.0])
def test_bad_stages_are_refused_by_name(slots):
    with pytest.raises(samestep.UsageError, match="slots"):
        samestep.Order(samestep.Manifest.from_counts([9]), seed=1, global_batch=8, slots=slots)


@slow
def test_a_pool_goes_through_the_stages(train, unbroken):
    pool = "--pool", "1-3", "--checkpoint-dir", "shared"
    assert train("run", *pool, slots=STAGES, balance=True, dies_at=[4]) == unbroken


SHARDED = """
import json, os, signal, sys
import torch
import samestep

arguments = json.loads(sys.argv[1])
dies = arguments.pop("dies", False)
torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(8, 300), torch.nn.Linear(300, 300))
optimizer = torch.optim.AdamW(model.parameters())

def loss(part):
    if dies and (part.step, part.slot) == (4, 1) and not os.path.exists("died"):
        open("died", "w").close()
        os.kill(os.getpid(), signal.SIGKILL)
    return model(torch.sin(torch.tensor(part.ids)[:, None] * torch.arange(8))).square().mean()

data, state = samestep.Manifest.from_counts([960]), {"model": model, "optimizer": optimizer}
with samestep.join(data, seed=5, global_batch=24, steps=14, state=state, **arguments) as job:
    for step, _ in samestep.torch.train(job, model, optimizer, loss, clip=1.0, shard=True):
        pass
if job.rank == 0:
    print(json.dumps(model[1].weight.double().sum().item()))
"""


@slow
def test_a_sharded_job_grows_through_a_kill_and_a_resume(shell, train):
    pytest.importorskip("torch")
    (shell.folder / "train.py").write_text(SHARDED)
    shared = "--checkpoint-dir", "shared"
    train("run", *shared, "--machines", 2, "--until", 9, slots=STAGES[:2], dies=True, code=75)
    resumed = train("run", *shared, "--machines", 3, slots=STAGES, balance=True)
    assert resumed == train("one", slots=STAGES)
