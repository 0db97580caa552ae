"""What the loop leaves in `step.metrics` reaches the ledger, `status`, Prometheus and `steps`."""

import csv
import io

import pytest

PROGRAM = """
import os, pathlib, samestep

data, state = samestep.Manifest.from_counts([40]), {{"total": 0}}
with samestep.join(data, seed=0, global_batch=4, state={state}) as job:
    for step, sums in job.map_reduce(lambda part: {{"records": len(part.ids)}}):
        step.metrics["half"] = step.number / 2
        {more}
"""


def run(shell, more="pass", *options, state="state", code=0):
    (shell.folder / "train.py").write_text(PROGRAM.format(more=more, state=state))
    return shell.run("run", "--workers", 2, "--dir", "run", *options, "train.py", code=code)


def listed(shell, *options):
    return list(csv.reader(io.StringIO(shell.run("steps", "--dir", "run", "--csv", *options).out)))


def halves(steps):
    return [["step", "half"], *([str(step), str(step / 2)] for step in range(steps))]


@pytest.mark.slow
def test_metrics_reach_every_reader(shell):
    more = """step.metrics["rank"] = job.rank
        if (job.rank, step.number % 4) == (1, 3): step.metrics['a "rare", one'] = float("nan")"""
    run(shell, more)
    rows = listed(shell)
    assert rows[0] == ["step", "records", "half", "rank", 'a "rare", one']
    assert rows[3:5] == [["2", "4", "1.0", "1.0", ""], ["3", "4", "1.5", "1.0", "nan"]]
    assert listed(shell, "half") == halves(10)
    means = listed(shell, "half", "--every", 4, "--from", 2, "--to", 8)
    assert means[1:] == [["3", "1.25"], ["7", "2.75"], ["8", "4.0"]]
    table = shell.run("steps", "--dir", "run", "half", "records", "--from", 9).out
    assert table == "step  half  records\n   9   4.5        4\n"
    plot = shell.run("steps", "--dir", "run", "--plot").out
    assert all(x in plot for x in ("4.5 |", "  0 |*", "one (not finite in 2 steps, from 3)"))
    assert "it has ['records'" in shell.run("steps", "--dir", "run", "loss", code=2).err
    assert shell.run("status", "--dir", "run", "--json").json["scalars"]["half"] == 4.5
    assert 'samestep_result{key="half"} 4.5' in shell.run("metrics", "--dir", "run").out


@pytest.mark.slow
@pytest.mark.parametrize("state", ["state", "None"])
def test_no_step_loses_its_metrics_to_a_kill_a_stop_or_a_break(shell, state):
    more = """if (step.number, job.rank) == (2, 0) and not os.path.exists("died"):
            pathlib.Path("died").touch()
            os.kill(os.getpid(), 9)
        if step.number == 7: break"""
    run(shell, more, "--until", 5, state=state, code=75)
    assert listed(shell, "half") == halves(5)
    run(shell, more, state=state)
    assert listed(shell, "half") == halves(8)


@pytest.mark.slow
def test_a_replay_leaves_recorded_metrics_alone(shell):
    more = "step.metrics['run'] = float(os.environ['RUN'])"
    for number, until in enumerate([("--until", 6), (), ("--until", 3)]):
        shell.environment["RUN"] = str(number)
        run(shell, more, *until, code=75 if until else 0)
    assert [value for _, value in listed(shell, "run")[1:]] == ["0.0"] * 6 + ["1.0"] * 4


@pytest.mark.slow
@pytest.mark.parametrize(
    ("more", "message"),
    [
        ("step.metrics['text'] = '3'", "'text' in step.metrics must be one real number"),
        ("step.metrics[1] = 3; break", "a name in step.metrics is 1 to 100"),
        ("step.metrics |= {str(n): n for n in range(256)}", "at most 256 numbers"),
    ],
)
def test_a_metric_that_cannot_be_recorded_is_named(shell, more, message):
    assert message in run(shell, more, code=2).err


def test_tensorboard_gets_one_run_with_each_step_once(shell):
    reader = pytest.importorskip("tensorboard.backend.event_processing.event_accumulator")

    def written(*options):
        shell.run("steps", "--dir", "run", "--tensorboard", "curves", *options)
        (file,) = (shell.folder / "curves").iterdir()
        points = reader.EventAccumulator(str(file.parent)).Reload().Scalars("half")
        return file.read_bytes(), [(each.step, each.value) for each in points]

    run(shell, "pass", "--until", 4, code=75)
    first, _ = written()
    run(shell, "pass", "--recover", "origin")
    whole, points = written()
    assert whole.startswith(first) and points == [(step, step / 2) for step in range(10)]
    assert written("half", "--from", 9)[1] == [(9, 4.5)]
    refused = shell.run("steps", "--dir", "run", "--tensorboard", "train.py", code=1)
    assert "cannot write to train.py" in refused.err
