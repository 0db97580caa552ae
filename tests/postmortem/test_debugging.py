import json
import re
import shutil

import pytest

import samestep

slow = pytest.mark.slow


def ran(command):
    return [int(number) for number in re.findall(r"ran (\d+)", command.out)]


def edit(shell, old, new):
    script = shell.folder / "job.py"
    assert old in script.read_text()
    script.write_text(script.read_text().replace(old, new))


def contents(folder):
    """SQLite's readers leave an empty log and its index beside a database."""
    files = (path for path in folder.rglob("*") if path.is_file() and path.stat().st_size)
    return {path: path.read_bytes() for path in files if not path.name.endswith("-shm")}


@pytest.mark.slow
def test_a_fork_skips_steps_under_a_new_program(shell, train):
    train("run")
    shell.run("fork", "run", "--at", 5, "--dir", "fork", "--skip", "7:9")
    edit(shell, "RATE = 0.1", "RATE = 0.2")
    assert ran(train("fork")) == [5, 6, 9, 10, 11]
    found = shell.run("verify", "--dir", "fork", "--json").json
    assert found["forks"] == [{"parent": str(shell.folder / "run"), "step": 5, "skips": [[7, 9]]}]
    assert found["skipped_steps"] == [[7, 9]]
    parting = shell.run("diff", "run", "fork", "--json", code=1).json
    assert (parting["step"], parting["keys"], parting["state_differs"]) == (6, ["grad"], True)


@slow
@pytest.mark.parametrize("args", [[], ["--stateless"], ["--unsaved"]])
@pytest.mark.parametrize("at", [0, 4, 7, 12])
def test_an_unchanged_fork_ends_like_its_parent(shell, train, digest, at, args):
    train("run", "--until", 4, args=args, code=75)
    train("run", args=args)
    expected = digest("run")
    shell.run("fork", "run", "--at", at, "--dir", "made")
    assert "agree" in shell.run("diff", "run", "made").out
    shutil.rmtree(shell.folder / "run")
    (shell.folder / "made").rename(shell.folder / "fork")
    assert ran(train("fork", "--workers", 3, args=args)) == list(range(at, 12))
    assert digest("fork") == expected
    shell.run("verify", "--dir", "fork")


@slow
@pytest.mark.parametrize("step", [0, 3])
def test_the_way_past_a_poisonous_record(shell, train, step):
    order = samestep.Order(samestep.Manifest.from_counts([61]), seed=3, global_batch=8)
    poison = int(order.ids(step, 0, 1)[5])
    args = "--poison", poison, "--steps", 8
    train("run", args=args, code=1)
    (use,) = shell.run("show", "--dir", "run", "--record", poison, "--json").json["steps"]
    assert (use["step"], use["state"]) == (step, "not committed")
    shown = shell.run("show", "--dir", "run", "--step", step, "--slot", use["slot"], "--json").json
    assert poison in [record["id"] for record in shown["records"]]
    fork = "fork", "run", "--dir", "fork", "--skip", f"{step}:{step + 1}", "--at"
    if at := max(step - 1, 0):  # No commit has the state with which the step crashed.
        assert f"Fork --at {at}, " in shell.run(*fork, step, code=2).err
    shell.run(*fork, at)
    assert ran(train("fork", args=args)) == [each for each in range(at, 8) if each != step]
    assert "skipped" in shell.run("show", "--dir", "fork", "--record", poison).out
    assert "was skipped" in shell.run("replay", "--dir", "fork", "--step", step).out


@slow
def test_a_fork_never_replays_its_parents_steps(shell, train, digest):
    train("run")
    shell.run("fork", "run", "--at", 5, "--dir", "fork")
    edit(shell, "RATE = 0.1", "RATE = 0.2")
    for until in 6, 7, 8, 9:
        train("fork", "--until", until, code=75)
    for path in (shell.folder / "fork").glob("step-*"):
        if not path.name.startswith("step-000000005-"):
            path.unlink()
    assert ran(train("fork")) == list(range(5, 12))
    assert "its parent's" in shell.run("replay", "--dir", "fork", "--step", 4, code=2).err
    assert "it is the job's" in train("fork", "--checkpoint-dir", "other", code=2).err
    shell.run("fork", "fork", "--at", 7, "--dir", "grandchild")
    train("grandchild")
    assert digest("grandchild") == digest("fork")
    for path in (shell.folder / "fork").glob("step-*"):
        path.unlink()
    lost = train("fork", code=1)
    assert "was forked at step 5" in lost.err and ran(lost) == []


@slow
def test_a_fork_is_not_rebuilt_with_a_changed_program(shell, train, digest):
    train("run")
    shutil.copy(shell.folder / "job.py", shell.folder / "old.py")
    edit(shell, "RATE = 0.1", "RATE = 0.2")
    refused = shell.run("fork", "run", "--at", 1, "--dir", "fork", "job.py", code=4)
    assert (
        "step 1: the state's key 'weights'" in refused.err
        and "job.py has been edited" in refused.err
    )
    assert not (shell.folder / "fork").exists()
    shell.run("fork", "run", "--at", 1, "--dir", "fork", "--", "old.py", "--steps", 12)
    shell.run("run", "--dir", "fork", "old.py")
    assert digest("fork") == digest("run")


@slow
@pytest.mark.parametrize(
    ("step", "args", "expected"),
    [(0, [], [0]), (2, [], [0, 1, 2]), (4, [], [4]), (11, [], range(4, 12))]
    + [(step, ["--stateless"], [step]) for step in (0, 3, 11)]
    + [(2, ["--unsaved"], range(3)), (3, ["--unsaved"], [3])],
)
def test_replay_reruns_the_step_and_changes_nothing(shell, train, step, args, expected):
    train("run", "--machines", 2, "--until", 4, args=args, code=75)
    train("run", "--workers", 3, args=args)
    before = contents(shell.folder / "run")
    replay = shell.run("replay", "--dir", "run", "--step", step)
    assert ran(replay) == list(expected) and "exported" not in replay.out
    edit(shell, "SCALE = 1.0", "SCALE = 1.5")
    edited = shell.run("replay", "--dir", "run", "--step", step, "job.py", *args, code=4)
    assert "for key 'grad'" in edited.err
    assert contents(shell.folder / "run") == before


@slow
def test_show_finds_records_in_their_files(shell, train):
    (shell.folder / "data").mkdir()
    for name, count in ("a", 30), ("[b] c", 7):
        lines = (json.dumps({"text": name * n}) + "\n" for n in range(count))
        (shell.folder / "data" / f"{name}.jsonl").write_text("".join(lines))
    shell.run("index", "data", "-o", "corpus.json")
    train("run", "--workers", 3, args=["--manifest", "corpus.json"])
    manifest = samestep.Manifest.load(shell.folder / "corpus.json")
    order = samestep.Order(manifest, seed=3, global_batch=8, slots=4)
    shown = shell.run("show", "--dir", "run", "--step", 6, "--json").json
    assert (shown["epoch"], shown["world_size"], shown["scalars"]) == (1, 3, {"count": 8})
    assert [record["id"] for record in shown["records"]] == order.ids(6, 0, 1).tolist()
    for record in shown["records"]:
        with open(record["file"], "rb") as file:
            assert len(b"".join(file.readlines()[: record["index"]])) == record["offset"]
    uses = shell.run("show", "--dir", "run", "--record", 33, "--json").json["steps"]
    assert [use["epoch"] for use in uses] == [0, 1, 2]
    for use in uses[:2]:
        assert 33 in order.ids(use["step"], use["rank"], 3)
    (shell.folder / "corpus.json").rename(shell.folder / "moved.json")
    assert "record ids alone" in shell.run("show", "--dir", "run", "--step", 6).err
    moved = shell.run("show", "--dir", "run", "--step", 6, "--manifest", "moved.json", "--json")
    assert moved.json == shown


@slow
def test_the_timeline_nests_and_has_every_step(shell, train):
    train("run", "--until", 4, code=75)
    train("run", "--workers", 2)
    shell.run("timeline", "--dir", "run")
    events = json.loads((shell.folder / "timeline.json").read_text())["traceEvents"]
    steps, step_end, phase_end = [], 0, 0
    for event in (each for each in events if each["ph"] == "X"):
        if event["name"] == "step":
            assert event["ts"] >= step_end
            steps.append(event["args"]["step"])
            phase_end, step_end = event["ts"], event["ts"] + event["dur"]
        else:
            assert phase_end <= event["ts"] <= (phase_end := event["ts"] + event["dur"]) <= step_end
    assert steps == list(range(12))
    names = {event["name"] for event in events}
    assert {"view 2: the job resumed", "checkpoint of step 4", "compute", "count"} <= names


@slow
def test_bad_input_is_refused_and_loses_nothing(shell, train):
    train("run")
    before = contents(shell.folder / "run"), (shell.folder / "job.py").read_text()
    for line, words in {
        "show --dir run": "either --step",
        "show --dir run --step 12": "not committed",
        "show --dir run --step 1 --slot 4": "slot must be less",
        "show --dir run --record 61": "record ids run from 0 to 60",
        "show --dir job.py --step 0": "holds no run",
        "verify --dir nowhere": "holds no run",
        "diff run nowhere": "holds no run",
        "replay --dir run --step 12": "not committed",
        "fork run --at 13 --dir new": "at most 12",
        "fork run --at 5 --dir run": "not empty",
        "fork run --at 5 --dir new --skip 4:6": "5 <= A < B",
        "fork run --at 5 --dir new --skip 6": "must be A:B",
        "timeline --dir run -o job.py": "not a timeline",
        "timeline --dir run --from 5 --to 4": "no steps",
    }.items():
        assert words in shell.run(*line.split(), code=2).err
    assert (contents(shell.folder / "run"), (shell.folder / "job.py").read_text()) == before


@slow
def test_a_live_job_is_inspected_and_forked_to_a_lower_limit(shell):
    run = shell.start("run", "--dir", "run", "--checkpoint-every", 0.5, *shell.endless)
    shell.status_when(lambda status: status.committed_steps > 30)
    assert shell.run("verify", "--dir", "run", "--json").json["committed_steps"] > 30
    shell.run("replay", "--dir", "run", "--step", 25)
    shell.run("fork", "run", "--at", 15, "--dir", "fork")
    shell.run("stop", "--dir", "run")
    run.ends_with(75)
    assert f"total {shell.total}" in shell.run("run", "--dir", "fork", shell.script).out
    assert "agree on their first 20 steps" in shell.run("diff", "run", "fork").out
    shell.run("verify", "--dir", "fork")
