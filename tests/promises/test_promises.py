"""The product keeps its promises under faults, and the checker can tell when it does not."""

import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import samestep

from . import kept, observer, records, reference, workload
from .check import History, check, check_same_size, check_survivors
from .records import Answered, Began, Ended, Got, Read, Returning, Sent, Twin, Yielded

HERE = Path(__file__).parent
STEPS = 56  # Into the second epoch.
KEEP_EVERY, NAME_EVERY = 20, 9
search = pytest.mark.search


@pytest.fixture(scope="module")
def honest(tmp_path_factory, cached):
    return cached(lambda: record_a_run(tmp_path_factory.mktemp("honest")))()


def record_a_run(folder):
    run = [
        "run",
        "--machines",
        2,
        "--workers",
        2,
        "--keep-every",
        KEEP_EVERY,
        "--dir",
        folder / "run",
    ]
    program = [HERE / "worker.py", "--records", folder / "records", "--seed", 1, "--slots", 7]
    program += ["--steps", STEPS, "--large", 9000, "--name-every", NAME_EVERY, "--end", "break"]
    program += ["--metrics", "--prepare"]
    subprocess.run([*observer.SAMESTEP, *map(str, run + program)], check=True)
    kept.record(folder / "records", folder / "run", STEPS, KEEP_EVERY, NAME_EVERY)
    kept.record_metrics(folder / "records", folder / "run", STEPS)
    observer.ask(records.Recorder(folder / "records", "status"), ["--dir", folder / "run"])
    return records.load(folder / "records")


def broken_rules(files):
    return {rule for rule, _ in check(files, calm=True)}


def falsified(files, kind, change):
    """A copy with one event, from the middle of those of its kind, changed or dropped."""
    events = [event for events in files.values() for event in events if type(event) is kind]
    target = sorted(events, key=lambda event: event.time)[len(events) // 2]
    return {
        who: [e for event in events if (e := change(event) if event is target else event)]
        for who, events in files.items()
    }


def test_an_honest_record_passes(honest):
    assert check(honest, calm=True) == []


@pytest.mark.parametrize(
    ("rule", "kind", "change"),
    [
        ("once", Read, lambda e: replace(e, ids=e.ids[1:])),
        ("once", Read, lambda e: replace(e, ids=[e.ids[1], *e.ids[1:]])),
        ("once", Read, lambda e: None),
        ("slices", Read, lambda e: replace(e, ids=e.ids[::-1], records=e.ids[::-1])),
        ("slices", Read, lambda e: replace(e, records=e.records[::-1])),
        ("slices", Began, lambda e: replace(e, rank=(e.rank + 1) % e.world_size)),
        ("slices", Began, lambda e: replace(e, rank=0, held=[0], world_size=2)),
        ("slices", Began, lambda e: replace(e, rank=0, held=[*range(e.slots)], world_size=2)),
        ("slots", Began, lambda e: replace(e, slots=8)),
        ("sums", Got, lambda e: replace(e, value="0")),
        ("sums", Got, lambda e: replace(e, step=e.step + 1, name="all/grad")),
        ("sums", Yielded, lambda e: replace(e, value="0")),
        ("sums", records.Evaluated, lambda e: replace(e, value="0")),
        ("model", Sent, lambda e: replace(e, value="0")),
        ("model", Began, lambda e: replace(e, state="0")),
        ("model", Ended, lambda e: replace(e, state="0")),
        ("seeds", Yielded, lambda e: replace(e, draws=[0.5, 0.5])),
        ("not early", Returning, lambda e: None),
        ("not early", Returning, lambda e: replace(e, time=e.time + 60)),
        ("not early", Returning, lambda e: replace(e, rank=e.rank + 1)),
        ("not early", Answered, lambda e: replace(e, committed_steps=STEPS + 1)),
        ("not lost", Answered, lambda e: replace(e, committed_steps=STEPS - 1)),
        ("not lost", Yielded, lambda e: replace(e, step=e.step - 1)),
        ("replayed", Yielded, lambda e: replace(e, replayed=True, step=e.step + 2)),
        ("replayed", Yielded, lambda e: replace(e, step=1)),
        ("kept", records.Loaded, lambda e: replace(e, state=None)),
        ("kept", records.Loaded, lambda e: replace(e, step=e.step - 1)),
        ("passes", records.Passed, lambda e: None),
        ("passes", records.Passed, lambda e: replace(e, step=e.step - 1)),
        ("metrics", records.Listed, lambda e: replace(e, value=None)),
        ("metrics", records.Listed, lambda e: replace(e, step=e.step - 1)),
        ("calm", Read, lambda e: replace(e, slot=(e.slot + 1) % 7)),
        ("calm", Began, lambda e: replace(e, rank=4, world_size=5)),
        ("complete", Yielded, lambda e: replace(e, step=STEPS + 1)),
    ],
)
def test_one_falsified_event_is_noticed(honest, rule, kind, change):
    assert rule in broken_rules(falsified(honest, kind, change))


@pytest.mark.parametrize(
    ("disks", "left", "by_fault", "is_broken"),
    [(3, 2, False, True), (2, 1, False, True), (3, 1, True, False), (4, 3, False, False)],
)
def test_only_a_fault_may_take_copies_of_a_kept_step(honest, disks, left, by_fault, is_broken):
    loaded = next(event for _, event in History(honest).of(records.Loaded))
    copies = [(f"agent-{each}", loaded.step, loaded.digests[0]) for each in range(disks)]
    changes = [records.Held(copies, [], False), records.Held([], copies[left:], by_fault)]
    assert broken_rules(honest | {"disks": changes}) == ({"kept"} if is_broken else set())


def test_balance_excuses_no_pass_that_every_rank_has_ended(honest):
    def balancing(event):
        is_start = isinstance(event, records.Joining)
        return replace(event, spec=replace(event.spec, balance=True)) if is_start else event

    files = {who: list(map(balancing, events)) for who, events in honest.items()}
    assert check(files) == []
    assert "replayed" in broken_rules(falsified(files, Yielded, lambda e: replace(e, step=1)))


def replay_for(*, survivors, waits=True):
    """After step 5, a new rank 0 replays from step 2 with rank 1's share too, and goes on."""

    def passes(rank, held, steps, start, replayed=False):
        for when, step in enumerate(steps, start):
            yield Began(step, 0, 3, rank, 3, held, replayed, "", time=when)
            yield Yielded(step, 3, replayed, "", "", [], rank, time=when + 0.5)

    files = {f"old-{rank}": [*passes(rank, [rank], range(6), 0)] for rank in range(3)}
    files["new"] = [*passes(0, [0, 1], range(2, 6), 10, True), *passes(0, [0], range(6, 9), 20)]
    for rank in survivors:
        files[f"old-{rank}"] += passes(rank, [rank], range(6, 9), 20 if waits else 10)
    return [why for _, why in check_survivors(History(files), workload.Spec(0, 3, 0))]


def test_a_neighbours_share_needs_a_lone_survivor_that_waits():
    assert replay_for(survivors=[1]) == []
    assert "no worker was left" in replay_for(survivors=[])[0]
    assert "2 were left" in replay_for(survivors=[1, 2])[0]
    assert "did not wait" in replay_for(survivors=[1], waits=False)[0]


def test_another_world_size_is_noticed(honest):
    def grown(event):
        return replace(event, slots=8) if type(event) is Yielded and event.step > 30 else event

    files = {who: list(map(grown, events)) for who, events in honest.items()}
    assert not list(check_same_size(History(honest)))
    assert [rule for rule, _ in check_same_size(History(files))] == ["size"]


@pytest.mark.parametrize("change", [{"run_is_open": True}, {"committed_steps": STEPS + 1}])
def test_a_run_that_goes_on_after_its_end_is_noticed(honest, change):
    ((_, end),) = History(honest).of(Answered)
    later = replace(end, asked=end.time + 1, time=end.time + 2, **change)
    assert "runs" in broken_rules(honest | {"later": [later]})
    assert "runs" not in broken_rules(honest | {"later": [replace(later, run=end.run + 1)]})


def test_another_digest_is_noticed(honest):
    assert broken_rules(honest | {"twin": [Twin(STEPS, "0")]}) == {"digest"}


def test_a_destroyed_checkpoint_may_be_missing_but_not_wrong(honest):
    copies = [("agent-0", x.step, x.digests[0]) for _, x in History(honest).of(records.Loaded)]
    destroyed = honest | {
        "disks": [records.Held(copies, [], False), records.Held([], copies, True)]
    }
    assert check(falsified(destroyed, records.Loaded, lambda e: replace(e, state=None))) == []
    wrong = falsified(destroyed, records.Loaded, lambda e: replace(e, state="0"))
    assert broken_rules(wrong) == {"kept"}


def test_a_sum_from_left_to_right_is_noticed(honest, monkeypatch):
    monkeypatch.setattr(reference, "pairwise", lambda values, op: op.accumulate(values)[-1])
    with np.errstate(all="ignore"):
        assert {"sums", "model"} <= broken_rules(honest)


def test_a_torn_last_line_is_left_out(tmp_path):
    event = Twin(1, "0")
    records.Recorder(tmp_path, "twin")(event)
    (path,) = tmp_path.iterdir()
    path.write_bytes(path.read_bytes() + path.read_bytes()[:-5])
    assert records.load(tmp_path) == {path.stem: [event]}


def run_module(name, *arguments):
    command = [sys.executable, "-m", name, *map(str, arguments)]
    return subprocess.run(command, cwd=HERE.parents[1], capture_output=True, text=True)


@pytest.fixture
def namespaces():
    if subprocess.run(["sh", "-c", "unshare -Urn nft list ruleset"]).returncode:
        pytest.skip("needs user namespaces and nftables")


@pytest.mark.slow
@pytest.mark.usefixtures("namespaces")
@pytest.mark.parametrize(
    ("seed", "mix"),
    [
        (4, "layers"),
        (7, "varied"),
        *(pytest.param(*x, marks=search) for x in [(2, "varied"), (3, "varied"), (5, "brief")]),
    ],
)
def test_promises_hold_under_random_faults(seed, mix):
    done = run_module("tests.promises", "--seed", seed, "--mix", mix, "--seconds", 40)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.slow
@pytest.mark.usefixtures("namespaces")
@pytest.mark.parametrize(
    "line",
    [
        pytest.param("--seed 11 --followers --seconds 20", marks=search),
        "--seed 9 --wide --mix buckets --calm",
    ],
)
def test_promises_hold_with_followers_and_through_changes_of_schedule(line):
    done = run_module("tests.promises", *line.split())
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.slow
@pytest.mark.usefixtures("namespaces")
def test_promises_hold_while_coordinators_are_replaced():
    done = run_module("tests.promises", "--seed", 13, "--replace", "--seconds", 20)
    assert done.returncode == 0, done.stdout + done.stderr
    assert re.search(r"replace_coordinator: \S+ by ", done.stdout)


@pytest.mark.slow
@pytest.mark.usefixtures("namespaces")
def test_a_state_spreads_through_faults_and_only_what_is_lacking_travels(tmp_path):
    done = run_module("tests.promises.spread", tmp_path)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.slow
@pytest.mark.usefixtures("namespaces")
def test_commits_that_are_really_lost_are_noticed(tmp_path):
    faults = ["--faults", "roll_back_every_disk"]
    done = run_module("tests.promises", "--seconds", 10, *faults, "--dir", tmp_path / "run")
    assert done.returncode == 1
    assert "BROKEN: not lost" in done.stdout


def test_the_observer_needs_no_executable_beside_the_interpreter(tmp_path):
    (tmp_path / "python").symlink_to(sys.executable)
    code = "from tests.promises.observer import *; subprocess.check_call([*SAMESTEP, '--help'])"
    paths = {"PYTHONPATH": os.pathsep.join([str(Path(samestep.__file__).parents[1]), *sys.path])}
    command = [tmp_path / "python", "-c", code]
    subprocess.run(command, cwd=HERE.parents[1], env=os.environ | paths, check=True)
