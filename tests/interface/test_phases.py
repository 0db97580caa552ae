"""A job changes its mixture, by plan, at a resume or in a fork."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

pytestmark = pytest.mark.slow

PROGRAM = """
import json, os, signal, sys
import samestep

arguments = json.loads(sys.argv[1])
dies_at = arguments.pop("dies_at", None)
state = {"seen": []}

def body(step):
    for part in step.parts:
        if step.number == dies_at and part.slot == 3 and not os.path.exists("died"):
            open("died", "w").close()
            os.kill(os.getpid(), signal.SIGKILL)
        rows = [each if isinstance(each, dict) else json.loads(each) for each in part.records]
        part.gather("n", [row["n"] for row in rows] + [-1] * (8 - len(rows)))
    return [n for n in step.result("n").ravel().tolist() if n >= 0]

with samestep.join(seed=5, slots=4, state=state, **{"global_batch": 8} | arguments) as job:
    for step, numbers in job.steps(body):
        state["seen"] = [*state["seen"], numbers]
if job.rank == 0:
    print(json.dumps(state["seen"]))
"""
ANNEALED = [(0, "mix.json"), (10, "anneal.json")]


@pytest.fixture(params=["jsonl", "parquet"])
def train(shell, request):
    """`web` holds the numbers 0 to 119, and `maths` 1,000 to 1,059."""
    (shell.folder / "train.py").write_text(PROGRAM)
    for name, numbers in {"web": range(120), "maths": range(1000, 1060)}.items():
        path = shell.folder / f"{name}.{request.param}"
        if request.param == "jsonl":
            path.write_text("".join(json.dumps({"n": n}) + "\n" for n in numbers))
        else:
            pq.write_table(pa.table({"n": list(numbers)}), path, row_group_size=5)
        shell.run("index", path, "-o", f"{name}.json")
    shell.run("index", "--mix", "web.json=2", "--mix", "maths.json=1", "-o", "mix.json")
    shell.run("index", "--mix", "maths.json=1", "--mix", "web.json=2", "-o", "anneal.json")

    def train(folder, *options, code=0, **arguments):
        line = "run", "--dir", folder, "--coordinators", 1, *options, "train.py"
        done = shell.run(*line, json.dumps(arguments), code=code)
        return done.err if code else json.loads(done.out.splitlines()[0].removeprefix("[rank 0] "))

    train.in_blocks = request.param == "parquet"
    return train


def test_a_phase_added_at_a_resume_or_in_a_fork_reads_as_one_that_was_planned(shell, train):
    planned = train("planned", manifest=ANNEALED, steps=33)
    numbers = [n for step in planned for n in step]
    assert set(numbers) == {*range(120), *range(1000, 1060)}
    assert len({n for step in planned[:10] for n in step}) == 80
    assert len(set(numbers[:175])) == 175

    train("resumed", "--until", 8, manifest="mix.json", code=75)
    assert train("resumed", "--workers", 3, manifest=ANNEALED, steps=33, dies_at=11) == planned
    assert (shell.folder / "died").exists()

    train("parent", manifest="mix.json")
    shell.run("fork", "parent", "--at", 10, "--dir", "child")
    assert train("child", manifest=ANNEALED, steps=33) == planned
    for folder in ("resumed", "child"):
        assert (
            shell.run("verify", "--dir", folder, "--json").json["checks"]["coverage"]["result"]
            == "ok"
        )
        shell.run("diff", "planned", folder)
    shown = shell.run("show", "--dir", "child", "--step", 12, "--json").json["records"]
    assert [row["index"] + 1000 * ("maths" in row["file"]) for row in shown] == planned[12]


def test_only_the_steps_to_come_may_change(train):
    train("run", "--until", 12, manifest="mix.json", steps=20, code=75)
    refusal = train("run", manifest=ANNEALED, steps=20, code=2)
    assert "manifest was" in refusal and "only from step 12 on" in refusal
    assert "global_batch was" in train(
        "run", manifest="mix.json", global_batch=[(0, 8), (11, 4)], code=2
    )

    ramp = {"global_batch": [(0, 8), (12, 4)], "steps": 16}
    steps = train("run", manifest="mix.json", **ramp)
    assert [len(step) for step in steps] == [8] * 12 + [4] * 4
    assert steps == train("twin", manifest="mix.json", **ramp)


def test_one_source_changes_its_batch_in_mid_epoch_and_reads_each_record_once(train):
    train("run", "--until", 12, manifest="web.json", code=75)
    ramp, manifest = {"global_batch": [(0, 8), (12, 4)], "steps": 18}, "web.json"
    if train.in_blocks:
        assert "begin a phase" in train("run", manifest=manifest, **ramp, code=2)
        manifest = [(0, "web.json"), (12, "web.json")]
    steps = train("run", manifest=manifest, **ramp)
    assert [len(step) for step in steps] == [8] * 12 + [4] * 6
    assert sorted(n for step in steps for n in step) == list(range(120))
    assert steps == train("twin", manifest=manifest, **ramp)
