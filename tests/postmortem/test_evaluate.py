import json
import os
import signal
from pathlib import Path

import pytest

SCRIPT = Path(__file__).with_name("evaluating_job.py")
WHEN = "2", "5", "8", "end"
slow = pytest.mark.slow
named_or_not = pytest.mark.parametrize("naming", [(), ("--unnamed",)], ids=["named", "unnamed"])


def start(shell, name, *options, args=()):
    return shell.start("run", "--dir", name, *options, SCRIPT, "--log", f"{name}-log", *args)


def notes(shell, name, kind):
    lines = (shell.folder / f"{name}-log" / kind).read_text().splitlines()
    return [json.loads(line) for line in lines]


def outcome(shell, name, run):
    """The job's digest, and each evaluation's totals, on which its ranks must agree."""
    run.ends_with(0)
    totals = {}
    for when, _, bits in notes(shell, name, "totals"):
        assert totals.setdefault(when, bits) == bits
    return run.out.split()[-1], totals


def alone(shell):
    return outcome(shell, "alone", start(shell, "alone", "--coordinators", 1))


@named_or_not
def test_each_record_counts_once_with_the_same_bits_at_any_world_size(shell, naming):
    run = start(shell, "run", "--coordinators", 1, "--workers", 3, args=naming)
    digest, totals = outcome(shell, "run", run)
    assert (digest, totals) == alone(shell)
    for when in WHEN:
        assert totals[when]["ids"] == ["int64", sum(range(103))]
        assert totals[when]["count"] == ["int64", 103]
        assert totals[when]["extra"] == ["float16", [2.099609375] * 2]  # Rounded once.
    assert len({totals[when]["loss"][1] for when in WHEN}) == 4


@slow
def test_ranks_share_the_work_and_training_cannot_tell(shell):
    run = start(shell, "run", "--workers", 2, "--machines", 2, args=["--part-s", 0.05])
    digest, _ = outcome(shell, "run", run)
    parts = [(pid, ids) for when, pid, ids in notes(shell, "run", "parts") if when == "5"]
    assert sorted(each for _, ids in parts for each in ids) == [*range(103)]
    assert len({pid for pid, _ in parts}) > 1
    assert start(shell, "plain", args=["--callers", "none"]).ends_with(0).out.split()[-1] == digest


@slow
@named_or_not
def test_some_ranks_may_evaluate_for_longer_than_the_deadline(shell, naming):
    args = "--callers", "odd", "--part-s", 0.2, "--step-s", 1.2, *naming
    run = start(shell, "run", "--machines", 2, "--deadline", 2, args=args)
    assert outcome(shell, "run", run) == alone(shell)
    assert shell.run("status", "--dir", "run", "--json").json["faults"] == []


@slow
@pytest.mark.parametrize("layout", [("--workers", 3), ("--machines", 3)])
@pytest.mark.parametrize(("fault", "when"), [("die", "2"), ("die", "end"), ("freeze", "5")])
@named_or_not
def test_a_worker_is_lost_in_the_middle(shell, layout, fault, when, naming):
    args = "--fault", fault, "--fault-at", when, *naming
    run = start(shell, "run", *layout, "--deadline", 1, args=args)
    assert outcome(shell, "run", run) == alone(shell)
    assert (shell.folder / "run-log" / "struck").exists()


@slow
@named_or_not
def test_a_new_leader_starts_over(shell, naming):
    run = start(shell, "run", "--machines", 2, args=["--fault", "hold", "--part-s", 0.05, *naming])
    shell.until((shell.folder / "run-log" / "struck").exists)
    status = shell.status_when(lambda status: True)
    os.kill(next(each.pid for each in status.coordinators if each.leader), signal.SIGKILL)
    (shell.folder / "run-log" / "go").touch()
    assert outcome(shell, "run", run) == alone(shell)


@slow
@pytest.mark.parametrize(
    ("mistake", "words"),
    [
        ("state", "changed the state's key 'weights'"),
        ("shape", "key 'extra' of the evaluation is float64[5] in one part and float64[3]"),
        ("size", "pass the limit of 262,144 bytes"),
        ("body", "not in a step function"),
    ],
)
@named_or_not
def test_a_mistake_stops_the_job(shell, mistake, words, naming):
    run = start(shell, "run", "--workers", 2, args=["--mistake", mistake, *naming]).ends_with(2)
    assert words in run.err


LAST_PASS_JOB = """
import samestep

with open("starts", "a+") as starts:
    starts.write("x")
    if starts.tell() > 2:
        raise samestep.UsageError("a worker was started without need")
data = samestep.Manifest.from_counts([16])
with samestep.join(data, seed=1, global_batch=8, state={"x": 0}) as job:
    for step, _ in job.map_reduce(lambda part: {"count": 1}):
        job.evaluate(data, lambda part: {"count": 1})
"""


@slow
def test_a_rank_that_evaluates_in_the_last_pass_of_a_replay_still_gives_its_state(shell):
    """It hears the request and the order to finish together, and waits for nothing after them."""
    (shell.folder / "job.py").write_text(LAST_PASS_JOB)
    command = "run", "--dir", "run", "--coordinators", 1, "job.py"
    shell.run(*command)
    (last,) = (shell.folder / "run").rglob("step-*2-*.safetensors")
    last.unlink()
    shell.run(*command)
    assert last.exists()


UNLIKE_JOB = """
import functools, json, os, pathlib, time, samestep

def count(part, weight=1):
    time.sleep(0.002)
    return {"count": weight * len(part.ids)}

def count_but_one(part):
    return count(part, weight=part.slot != 17)

data = samestep.Manifest.from_counts([40])
with samestep.join(data, seed=1, global_batch=8, steps=1, state=None) as job:
    list(job.map_reduce(count))
    weight = 1 + job.rank
    file = pathlib.Path(f"weight{job.rank}")
    file.write_text(str(weight))
    functions = [
        count_but_one if job.rank else count,
        functools.partial(count, weight=weight),
        (lambda held: lambda part: count(part, held))(weight),
        lambda part: count(part, weight),
        lambda part: count(part, int(file.read_text())),
        lambda part: count(part, 1 + int(os.environ["RANK"])),
        lambda part: count(part, weight) | {"seconds": time.perf_counter()},
    ]
    totals = [job.evaluate(data, function, batch=2)["count"] for function in functions]
    totals.append(job.evaluate(data, functions[1], batch=2, name=f"weight {weight}")["count"])
    pathlib.Path(f"totals{job.rank}").write_text(json.dumps([int(each) for each in totals]))
"""


def test_ranks_that_evaluate_different_things_each_get_their_own_sums(shell):
    (shell.folder / "job.py").write_text(UNLIKE_JOB)
    shell.run("run", "--dir", "run", "--workers", 2, "--coordinators", 1, "job.py")
    totals = [json.loads((shell.folder / f"totals{rank}").read_text()) for rank in (0, 1)]
    assert totals == [[40] * 8, [38] + [80] * 7]


UNEVEN_JOB = """
import time, samestep

def count(part):
    time.sleep(0.25 * job.rank)
    return {"count": len(part.ids)}

data = samestep.Manifest.from_counts([48])
with samestep.join(data, seed=1, global_batch=8, state=None) as job:
    for step, _ in job.map_reduce(lambda part: {"count": 1}):
        if step.number == 4:
            print("total", job.evaluate(data, count, batch=2)["count"])
"""


@slow
def test_a_rank_that_is_slow_to_make_its_own_pass_is_not_blamed(shell):
    (shell.folder / "job.py").write_text(UNEVEN_JOB)
    run = shell.run("run", "--dir", "run", "--workers", 2, "--deadline", 1, "job.py")
    assert run.out.count("total 48") == 2
    assert shell.run("status", "--dir", "run", "--json").json["faults"] == []


TORCH_JOB = """
import sys, torch, samestep

model = torch.nn.Sequential(torch.nn.Linear(1, 8), torch.nn.Dropout(0.5))

def measure(part):
    output = model(torch.from_numpy(part.ids).float()[:, None])
    return {"sums": output.sum(0).bfloat16(), "none": torch.zeros(0), "seen": torch.tensor(True)}

torch.nn.init.ones_(model[0].weight), torch.nn.init.zeros_(model[0].bias)
data = samestep.Manifest.from_counts([9001])
with samestep.join(data, seed=1, global_batch=8, steps=1, state={"model": model}) as job:
    list(job.map_reduce(lambda part: {"count": 1}))
    before = torch.get_rng_state()
    total = job.evaluate(data, measure, batch=2, name="dropout")
    assert torch.equal(total["sums"], job.evaluate(data, measure, batch=2)["sums"])
    assert torch.equal(before, torch.get_rng_state())
    assert total["sums"].dtype == torch.bfloat16 and total["seen"].item() == 4501
    print("sums", total["sums"].tolist())
"""


@slow
def test_tensors_dropout_and_more_parts_than_tasks(shell):
    pytest.importorskip("torch")
    (shell.folder / "job.py").write_text(TORCH_JOB)
    runs = [shell.start("run", "--dir", n, "--workers", n, "job.py") for n in (1, 3)]
    lines = [line for run in runs for line in run.ends_with(0).out.splitlines() if "sums" in line]
    assert len(lines) == 4 and len({line.partition("sums")[2] for line in lines}) == 1
