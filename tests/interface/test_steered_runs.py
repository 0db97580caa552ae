"""Changing slots beside the other features, with a kill at each step at which they change."""

import json

import pytest

pytestmark = pytest.mark.slow

HEAD = """
import json, os, signal, sys
import numpy as np
import samestep

arguments = json.loads(sys.argv[1])
deaths, options = arguments.pop("deaths", []), arguments.pop("options", {})
arguments |= {"seed": 5, "steps": 14, "global_batch": [(0, 24), (4, 30), (8, 5), (10, 12)]}
data = samestep.Manifest.from_counts([200])

def may_die(*place):
    if list(place) in deaths and not os.path.exists(f"died-{place}"):
        open(f"died-{place}", "w").close()
        os.kill(os.getpid(), signal.SIGKILL)
"""
COLLECTIVES = """
state = {"weights": np.zeros(8, np.float32), "seen": [], "scores": []}

def load(part):
    return np.sin(part.ids[:, None] * np.arange(8)).sum(0) + np.random.rand()

def measure(part):
    return {"score": np.float32(np.sin(part.ids).sum() * state["weights"].sum())}

with samestep.join(data, state=state, **arguments) as job:
    def contribute(step):
        evens = samestep.Group("evens", range(0, step.slots, 2))
        for part in step.parts:
            may_die("slot", step.number, part.slot)
            grad = np.cos(part.prepared + state["weights"]) if len(part.ids) else np.zeros(8)
            part.contribute("grad", grad.astype(np.float32))
            part.gather("ids", np.array([len(part.ids), part.ids.sum()]))
            if part.slot in evens:
                part.contribute("even", np.float32(np.random.rand()), group=evens)
        for part in step.parts:
            even = np.float32(0) if part.slot else step.result("even", group=evens)
            part.broadcast("told", even)
        return step.result("grad") + step.result("told"), step.result("ids").tolist()

    for step, (grad, ids) in job.steps(contribute, prepare=load):
        state["weights"] -= 0.1 * grad
        state["seen"] = [*state["seen"], ids]
        may_die("pass", step.number, job.rank)
        if step.number in (3, 4, 6):
            score = job.evaluate(samestep.Manifest.from_counts([50]), measure, batch=7)["score"]
            state["scores"] = [*state["scores"], float(score)]
if job.rank == 0:
    print(json.dumps([state["seen"], state["scores"], state["weights"].tobytes().hex()]))
"""
TORCH = """
import torch

torch.manual_seed(0)
nn = torch.nn
model = nn.Sequential(nn.Linear(8, 300), nn.BatchNorm1d(300), nn.Dropout(0.1), nn.Linear(300, 300))
dtype = torch.bfloat16 if options.get("round_sums") else torch.float32
optimizer = torch.optim.AdamW(model.to(dtype).parameters())

def loss(part):
    may_die("slot", part.step, part.slot)
    x = torch.sin(torch.tensor(part.ids)[:, None] * torch.arange(8))
    return model(torch.cat([x, -x]).to(dtype)).float().square().mean(), len(part.ids)

with samestep.join(data, state={"model": model, "optimizer": optimizer}, **arguments) as job:
    for step, _ in samestep.torch.train(job, model, optimizer, loss, clip=1.0, **options):
        may_die("pass", step.number, job.rank)
if job.rank == 0:
    print(json.dumps([each.double().sum().item() for each in model.state_dict().values()]))
"""
# They fall below the workers, and at step 8 rise above the batch.
STAGES = [(0, 3), (4, 8), (7, 1), (8, 7), (11, 2)]
DEATHS = [["slot", 4, 5], ["pass", 6, 0], ["slot", 7, 0], ["pass", 7, 1], ["slot", 11, 1]]


def train(shell, folder, *options, code=0, **arguments):
    line = "run", "--dir", folder, "--coordinators", 1, *options, "train.py"
    done = shell.run(*line, json.dumps(arguments), code=code)
    if code:
        return done
    printed, last = done.out.splitlines()
    return json.loads(printed.partition("]")[2]), last.partition("digest")[2]


@pytest.mark.parametrize("balance", [False, True])
def test_groups_gather_and_evaluations_through_kills_at_the_changes(shell, balance):
    (shell.folder / "train.py").write_text(HEAD + COLLECTIVES)
    (seen, _, _), _ = expected = train(shell, "one", slots=STAGES)
    assert [len(each) for each in seen] == [3] * 4 + [8] * 3 + [1] + [7] * 3 + [2] * 3
    sizes = "--machines", 2, "--workers", 2
    assert train(shell, "run", *sizes, slots=STAGES, balance=balance, deaths=DEATHS) == expected
    assert len(list(shell.folder.glob("died-*slot*"))) == 3
    shell.run("verify", "--dir", "run")


@pytest.mark.parametrize(
    ("options", "balance"),
    [({}, True), ({"shard": True, "round_sums": True}, False)],
    ids=["whole", "sharded"],
)
def test_batch_norm_through_kills_at_the_changes(shell, options, balance):
    pytest.importorskip("torch")
    (shell.folder / "train.py").write_text(HEAD + TORCH)
    settings = {"slots": STAGES, "options": options}
    sizes = "--machines", 3, "--checkpoint-dir", "shared"
    broken = train(shell, "run", *sizes, balance=balance, deaths=DEATHS, **settings)
    assert broken == train(shell, "one", **settings)
    assert "gave the bits" in shell.run("replay", "--dir", "run", "--step", 7).out


def test_only_the_steps_to_come_take_other_slots(shell):
    (shell.folder / "train.py").write_text(HEAD + COLLECTIVES)
    train(shell, "run", "--until", 7, slots=[*STAGES[:2], (7, 5), (9, 4)], code=75)
    for past in [(0, 3), (5, 8)], [(0, 3)], [(0, 3), (4, 8), (6, 1)], [(0, 8)]:
        assert "only from step 7 on" in train(shell, "run", slots=past, code=2).err
    shell.run("fork", "run", "--at", 4, "--dir", "fork")
    assert "only from step 4 on" in train(shell, "fork", slots=[(0, 3), (3, 2)], code=2).err
    other = [(0, 3), (4, 2)]
    assert train(shell, "fork", "--workers", 3, slots=other) == train(shell, "two", slots=other)
    resumed = train(shell, "run", "--workers", 3, "--recover", "origin", slots=STAGES)
    assert resumed == train(shell, "one", slots=STAGES)
    for step in 6, 7:
        assert "gave the bits" in shell.run("replay", "--dir", "run", "--step", step).out


def test_a_pool_grows_into_its_new_slots(shell):
    (shell.folder / "train.py").write_text(HEAD + COLLECTIVES)
    settings, shared = {"slots": STAGES, "balance": True}, ("--checkpoint-dir", "shared")
    train(shell, "run", *shared, "--pool", "1-1", "--until", 4, slots=3, balance=True, code=75)
    grown = train(shell, "run", *shared, "--pool", "1-4", deaths=DEATHS, **settings)
    assert grown == train(shell, "one", **settings)
