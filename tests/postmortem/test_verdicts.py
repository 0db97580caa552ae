"""A tool says what the record shows, and no more."""

import csv
import io
import json
import signal

import numpy as np
import pytest
from msgspec.structs import replace

from samestep.client import Target
from samestep.core import entries
from samestep.core.entries import Checkpoint, Commit, Policy, Resize, StateCheck, View
from samestep.postmortem.comparison import compare
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.postmortem.verification import verify_job
from samestep.protocol.commit_index import distinct
from samestep.storage.archive import Archive
from samestep.storage.checkpoints import Checkpoints
from tests.interface.small_jobs import run, write
from tests.postmortem.test_verify import store, story

slow = pytest.mark.slow


def rewrite(shell, old, new):
    script = shell.folder / "train.py"
    assert old in script.read_text()
    script.write_text(script.read_text().replace(old, new))


@slow
@pytest.mark.parametrize(("size", "turn", "last_agreed"), [(1, 11, 11), (3 << 20, 5, 2)])
def test_diff_compares_the_final_states(shell, size, turn, last_agreed):
    for folder, factor in ("a", 1), ("b", 2):
        loop = f"state['unread'][0] += {factor} if n >= {turn} else 0"
        write(shell, before=f"state['unread'] = np.zeros({size})", loop=loop)
        run(shell, workers=1, folder=folder)
    found = shell.run("diff", "a", "b", "--json", code=1).json
    assert (found["step"], found["state_differs"]) == (12, True)
    assert found["states_agree_at"] == last_agreed
    assert shell.run("diff", "a", "a").out == "the jobs agree on their first 12 steps\n"


def with_states(digest_at, *, tidy):
    return LedgerReader(
        [
            replace(each, state=StateCheck(digest_at(each.step), b"", (), tidy=tidy))
            if isinstance(each, Commit)
            else each
            for each in story()
        ]
    )


@pytest.mark.parametrize(("tidy", "step"), [(True, 3), (False, None)])
def test_diff_does_not_compare_digests_that_two_releases_took_differently(tidy, step):
    today, other = with_states(int, tidy=True), with_states(lambda at: min(at, 2), tidy=tidy)
    found = compare(today, other)
    assert (found.step, found.states_agree_at) == (step, 2)


@slow
@pytest.mark.parametrize("balance", [False, True])
def test_show_names_a_rank_only_if_the_ledger_knows_it(shell, balance):
    write(shell)
    rewrite(shell, "slots=4,", f"slots=4, balance={balance},")
    run(shell)
    (use,) = shell.run("show", "--dir", "run", "--record", 5, "--json").json["steps"]
    assert use["rank"] == (None if balance else use["slot"] // 2)


@slow
def test_show_lists_the_records_that_crashed_a_changed_resume(shell):
    write(shell, steps=100)
    rewrite(shell, "slots=4,", "slots=1, steps=12,")
    run(shell, "--until", 5, workers=1, code=75)
    rewrite(shell, "global_batch=4", "global_batch=[(0, 4), (5, 8)]")
    crash = "sys.exit(print('GIVEN', *part.ids, flush=True) or 1) if len(part.ids) == 8 else"
    rewrite(shell, "lambda part:", f"lambda part: {crash}")
    given = run(shell, workers=1, code=1).out.rpartition("GIVEN")[2].splitlines()[0].split()
    shown = shell.run("show", "--dir", "run", "--step", 5, "--json").json
    assert [str(each["id"]) for each in shown["records"]] == given and len(given) == 8
    (use,) = shell.run("show", "--dir", "run", "--record", given[-1], "--json").json["steps"]
    assert use["step"] == 5


@slow
def test_any_key_gets_a_column_of_its_own_in_the_csv(shell):
    write(shell, steps=2)
    rewrite(shell, '{"g":', '{"step": 1, "a\\rb": 2, "=1+1": 3, "g":')
    run(shell)
    listed = shell.run("steps", "--dir", "run", "--csv")._out.read_bytes().decode()
    header, *rows = csv.reader(io.StringIO(listed, newline=""))
    assert header == ["step", "'=1+1", "a\rb", "step (2)"]
    assert rows == [[str(step), "12", "8", "4"] for step in range(2)]


def test_names_that_are_spelled_alike_are_told_apart():
    assert distinct(["g/k", "g/k", "g/k (2)", "x"]) == ("g/k", "g/k (3)", "g/k (2)", "x")


@slow
@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL])
def test_verify_fails_an_interrupted_launch_that_has_lost_its_checkpoints(shell, how):
    (shell.folder / "secret").write_text(shell.secret)
    hosts = "--hosts", "127.0.0.1", "--port", shell.address().split(":")[1], "--coordinators", 1
    options = "--dir", "run", "--checkpoint-dir", "shared", "--checkpoint-every", 0.1
    job = shell.start("launch", "--secret-file", "secret", *hosts, *options, *shell.endless)
    shell.status_when(lambda now: len(now.checkpoints) > 1)
    shell.until(lambda: "shared" in (shell.folder / "run/run.json").read_text())
    shell.run("verify", "--dir", "run")
    job.signal(how)
    job.process.wait()
    shell.until(lambda: not shell.processes())
    asked = "--dir", "run", "--timeout", 3
    assert shell.run("status", *asked, "--json").json["state"] == "interrupted"
    shell.run("stop", *asked)
    shell.run("verify", "--dir", "run")
    for path in (shell.folder / "shared").glob("step-*"):
        path.unlink()
    found = shell.run("verify", "--dir", "run", "--json", code=1).json
    assert found["checks"]["checkpoints"]["result"] == "failed"


@slow
@pytest.mark.parametrize("state", ["state", "None"])
def test_forks_list_the_metrics_that_their_parents_list(shell, state):
    def rows(folder, steps):
        return shell.run("steps", "--dir", folder, "--csv", "--to", steps - 1).out

    write(shell, loop="if not step.replayed: step.metrics['pid'] = os.getpid()")
    rewrite(shell, "state=state", f"state={state}")
    if state == "None":
        rewrite(shell, 'state["w"] += total["g"] / 4', "")
    run(shell, workers=1)
    shell.run("fork", "run", "--at", 5, "--dir", "b")
    run(shell, workers=1, folder="b")
    shell.run("fork", "b", "--at", 9, "--dir", "c")
    assert rows("b", 5) == rows("run", 5) and rows("c", 9) == rows("b", 9)
    assert len(rows("c", 9).splitlines()) == 1 + 9


def test_a_secret_in_a_hosts_folder_does_not_make_it_the_whole_job(tmp_path):
    store(tmp_path / "coordinator-0", story())
    (tmp_path / "secret").touch()
    hosts = [f"host{number}:29400" for number in range(3)]
    (tmp_path / "run.json").write_text(json.dumps({"coordinators": hosts}))
    assert verify_job(Target.of_run(tmp_path), None, [], 1).ok


def test_a_checkpoint_that_is_released_while_verify_reads_is_not_lost(tmp_path, monkeypatch):
    told = [replace(x, policy=Policy(1)) if isinstance(x, View) else x for x in story()]

    def save(step):
        digest = Checkpoints([tmp_path]).save(step, np.zeros(8, np.uint8), job=1)
        told.append(Checkpoint(step, digest, 0.0, names=("best",)))
        Archive(tmp_path).create([entries.encode(each) for each in told])

    def go_on_and_list(self):
        monkeypatch.undo()
        for step in 18, 19, 20:
            save(step)
        next(tmp_path.glob("step-000000017-*")).unlink()
        return self.paths()

    save(17)
    monkeypatch.setattr(Checkpoints, "paths", go_on_and_list)
    assert verify_job(Target.of_run(tmp_path), None, [], 1).ok


def test_a_lost_leaders_last_entry_gives_way_to_the_shared_history(tmp_path):
    told = story()
    store(tmp_path / "coordinator-0", [*told[:8], Resize(2, 1)])
    Archive(tmp_path / "shared").create([entries.encode(each) for each in told])
    (tmp_path / "run.json").write_text(json.dumps({"checkpoint_dir": "shared"}))
    assert LedgerReader.read(tmp_path).history.cursor == LedgerReader(told).history.cursor
    assert verify_job(Target.of_run(tmp_path), None, [], 1).ok


def test_a_checkpoint_whose_metric_is_nan_is_recorded_once(shell):
    write(shell, loop="step.metrics['loss'] = float('nan')", steps=2)
    run(shell, workers=1)
    recorded = LedgerReader.read(shell.folder / "run").entries
    assert [each.step for each in recorded if isinstance(each, Checkpoint)] == [0, 2]


@slow
def test_diff_names_what_only_the_second_job_has_and_the_keys_that_both_have(shell):
    write(shell, steps=2)
    run(shell, workers=1, folder="a")
    (shell.folder / "extra.py").write_text("FACTOR = 2")
    write(shell, before="import extra", steps=2)
    rewrite(shell, '{"g": np.ones(2)', '{"count": 1, "g": np.ones(2) * extra.FACTOR')
    run(shell, workers=1, folder="b")
    found = shell.run("diff", "a", "b", "--json", code=1).json
    assert found["keys"] == ["count", "g"]
    assert found["differences"]["file extra.py"][0] == "none"
