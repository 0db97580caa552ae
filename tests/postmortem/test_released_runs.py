"""Runs that a release wrote (see `released/make.py`) end in the bits that it would give."""

import json
import re
import shutil
import tarfile
from pathlib import Path

import numpy as np
import pytest

import samestep
from samestep.storage.run_files import RunFiles

RELEASED = Path(__file__).with_name("released")
EXPECTED = json.loads((RELEASED / "expected.json").read_text())
slow = pytest.mark.slow
LATER = ["1f57569", "d97963f", "32862d7"]
since_1f57569 = pytest.mark.parametrize("release", LATER, indirect=True)


def only(name):
    return pytest.mark.parametrize("release", [name], indirect=True)


@pytest.fixture(autouse=True, params=[pytest.param("6cfad21", marks=slow), *LATER])
def release(request, shell):
    with tarfile.open(RELEASED / f"{request.param}.tar.xz") as archive:
        archive.extractall(shell.folder, filter="data")
    for script in RELEASED.glob("*_job.py"):
        shutil.copy(script, shell.folder)
    return request.param


def ends_as_expected(shell, kind, *words):
    out = shell.run("run", "--workers", 2, *words).out
    assert EXPECTED[kind]["model"] in out and out.split()[-1] == EXPECTED[kind]["digest"]


@pytest.mark.parametrize(
    "name", ["stopped", *(pytest.param(n, marks=slow) for n in ("finished", "killed", "fork"))]
)
def test_a_run_resumes(shell, name):
    shell.run("verify", "--dir", name)
    ends_as_expected(shell, "numpy", "--dir", name, "numpy_job.py")
    shell.run("verify", "--dir", name)
    assert samestep.load_state(shell.folder / name)["seen"] == 96


@slow
def test_new_machines_take_up_a_shared_folder(shell):
    ends_as_expected(shell, "numpy", "--dir", "new", "--checkpoint-dir", "shared", "numpy_job.py")
    assert "agree on their first 12" in shell.run("diff", "shared", "finished").out


@slow
def test_a_run_that_ended_by_break_gets_its_final_checkpoint(shell, release):
    if release == "6cfad21":
        with pytest.raises(samestep.DataError, match="no checkpoint of step 7"):
            samestep.load_state(shell.folder / "broke")
    ends_as_expected(shell, "break", "--dir", "broke", "numpy_job.py", "--break")
    assert samestep.load_state(shell.folder / "broke")["seen"] == 56


@slow
def test_a_torch_run_with_tied_weights_resumes(shell):
    pytest.importorskip("torch")
    model = samestep.load_state(shell.folder / "torch")["model"]
    assert model["0.weight"].tolist() == model["1.weight"].tolist() != [[1.0] * 4]
    ends_as_expected(shell, "torch", "--dir", "torch", "torch_job.py")
    shell.run("replay", "--dir", "torch", "--step", 4, "torch_job.py")


@slow
@pytest.mark.parametrize(("name", "step"), [("finished", 11), ("stopped", 4), ("killed", 2)])
def test_a_run_is_replayed_and_forked(shell, release, name, step):
    shell.run("replay", "--dir", name, "--step", step, "numpy_job.py")
    if release == "6cfad21":  # It recorded no states, so only its checkpoints can be forked.
        refused = shell.run("fork", name, "--at", step, "--dir", "new", code=2)
        step = re.findall(r"(\d+), whose state it has", refused.err)[0]
    shell.run("fork", name, "--at", step, "--dir", "new", "--", "numpy_job.py")
    ends_as_expected(shell, "numpy", "--dir", "new", "numpy_job.py")


@slow
@pytest.mark.parametrize(
    ("release", "name"),
    [
        ("d97963f", "unsaved"),
        ("32862d7", "unsaved"),
        *(("1f57569", x) for x in ("unsaved", "trial-last-rank", "trial-all", "trial-origin")),
    ],
    indirect=["release"],
)
def test_a_run_resumes_after_its_self_test_or_from_the_middle_of_it(shell, name):
    history = RunFiles(shell.folder / name).history()
    assert history.checks.unsaved == ["passes"] and (history.trial is None) == (name == "unsaved")
    shell.run("verify", "--dir", name)
    ends_as_expected(shell, "restarted", "--dir", name, "restarted_job.py")


@slow
@since_1f57569
def test_a_run_under_train_resumes_with_its_evaluations_and_named_checkpoints(shell):
    pytest.importorskip("torch")
    named = samestep.load_state(shell.folder / "train", "after-3")
    ends_as_expected(shell, "train", "--dir", "train", "--keep-every", 3, "train_job.py")
    assert samestep.load_state(shell.folder / "train")["scores"][:1] == named["scores"]
    assert samestep.load_state(shell.folder / "train", 3)["scores"] == []
    shell.run("replay", "--dir", "train", "--step", 4, "train_job.py")


@slow
@since_1f57569
def test_a_run_whose_optimizer_had_empty_entries_replays_from_any_step(shell):
    pytest.importorskip("torch")
    for options in ("--until", 8), ("--until", 10, "--recover", "origin"):
        shell.run("run", "--workers", 2, "--dir", "lookups", *options, "lookup_job.py", code=75)
    ends_as_expected(shell, "lookups", "--dir", "lookups", "--recover", "origin", "lookup_job.py")
    for step in 5, 6:
        shell.run("replay", "--dir", "lookups", "--step", step, "lookup_job.py")
    shell.run("fork", "lookups", "--at", 4, "--dir", "new", "--", "lookup_job.py")
    ends_as_expected(shell, "lookups", "--dir", "new", "lookup_job.py")


@slow
@only("1f57569")
def test_a_run_that_one_rank_s_look_up_had_stopped_goes_on(shell):
    pytest.importorskip("torch")
    ends_as_expected(shell, "lookups", "--dir", "lookups-halted", "lookup_job.py", "--rank-0")


@slow
@only("d97963f")
@pytest.mark.parametrize("folder", ["both", "new"])
def test_a_run_with_a_shared_folder_is_verified_replayed_forked_and_resumed(shell, folder):
    shell.run("verify", "--dir", "both-shared")
    shell.run("replay", "--dir", "both-shared", "--step", 4, "numpy_job.py")
    shell.run("fork", "both-shared", "--at", 5, "--dir", "forked", "--", "numpy_job.py")
    ends_as_expected(shell, "numpy", "--dir", "forked", "numpy_job.py")
    options = "--dir", folder, "--checkpoint-dir", "both-shared"
    ends_as_expected(shell, "numpy", *options, "numpy_job.py")
    for name in folder, "both-shared":
        shell.run("verify", "--dir", name)
        assert samestep.load_state(shell.folder / name, 3)["seen"] == 24


@slow
@only("6cfad21-frozen")
def test_a_run_whose_snapshots_lack_a_layers_mode_forks_and_resumes_to_its_model(shell):
    pytest.importorskip("torch")
    shell.run("replay", "--dir", "frozen", "--step", 7, "frozen_job.py")
    fork = "fork", "frozen", "--dir", "new", "--at"
    assert "Fork --at 0, " in shell.run(*fork, 8, "--", "frozen_job.py", code=2).err
    shell.run(*fork, 0, "--", "frozen_job.py")
    for folder in "new", "frozen":
        ends_as_expected(shell, "frozen", "--dir", folder, "frozen_job.py")


@only("1c1192f-sharded")
def test_diff_does_not_take_sharded_states_with_no_digest_for_equal(shell):
    one, other = (samestep.load_sharded(shell.folder / x)["w"]["mean"] for x in ("0.5", "0.25"))
    assert (one != other).all()
    assert "sharded states cannot be compared" in shell.run("diff", "0.5", "0.25", code=2).err


def fork_goes_on(shell, name, *script, code=0):
    """Forks a run at its end, which is step 12, and runs the fork to step 14."""
    pytest.importorskip("torch")
    longer = (shell.folder / "frozen_job.py").read_text().replace("steps=12", "steps=14")
    (shell.folder / "longer.py").write_text(longer)
    shell.run("fork", name, "--at", 12, "--dir", "new", "--workers", 2, *script)
    return shell.run("run", "--workers", 2, "--dir", "new", "longer.py", code=code)


@slow
@only("d97963f-ended")
def test_a_finished_run_that_froze_a_layer_early_is_forked_at_its_end(shell):
    out = fork_goes_on(shell, "frozen", "--", "frozen_job.py").out
    straight = shell.run("run", "--workers", 2, "--dir", "straight", "longer.py").out
    assert re.findall(r"model \w+", out) == re.findall(r"model \w+", straight) != []
    shell.run("verify", "--dir", "new")


@slow
@only("d97963f-ended")
@pytest.mark.parametrize("script", [("--", "ends.py"), ()], ids=["rerun", "script gone"])
def test_its_fork_does_not_train_in_a_mode_that_the_last_pass_may_have_set(shell, script):
    assert "Fork it --at 11" in fork_goes_on(shell, "ends", *script, code=2).err


@slow
@only("1d03edf")
def test_a_torch_run_of_the_first_release_resumes_unless_its_gradients_differ(shell):
    pytest.importorskip("torch")
    script = (shell.folder / "torch_job.py").read_text()
    (shell.folder / "other.py").write_text(script.replace("return terms", "return 2 * terms"))
    shell.run("run", "--workers", 2, "--dir", "first", "other.py", code=4)
    out = shell.run("run", "--workers", 2, "--dir", "first", "torch_job.py").out
    assert EXPECTED["torch"]["model"] in out


@slow
@only("d97963f")
def test_an_old_runs_checkpoints_follow_it_to_another_shared_folder(shell):
    record = shell.folder / "both/run.json"  # It names the place where the archive was made.
    here = {"checkpoint_dir": str(shell.folder / "both-shared")}
    record.write_text(json.dumps(json.loads(record.read_text()) | here))
    ends_as_expected(shell, "numpy", "--dir", "both", "--checkpoint-dir", "new", "numpy_job.py")
    shutil.rmtree(shell.folder / "both-shared")
    shell.run("verify", "--dir", "both")
    assert samestep.load_state(shell.folder / "new", 3)["seen"] == 24


@slow
@only("32862d7")
@pytest.mark.parametrize("lost", ["agent-0", "agent-1"])
def test_either_of_two_writers_files_resumes_a_run_that_had_replaced_its_first_values(shell, lost):
    assert RunFiles(shell.folder / "replacing").history().checkpoints[4].other_digests
    shutil.rmtree(shell.folder / "replacing" / lost)
    options = "--dir", "replacing", "--machines", 2
    shell.run("run", "--workers", 2, *options, "--until", 8, "replacing_job.py", code=75)
    ends_as_expected(shell, "replacing", *options, "replacing_job.py")


@slow
@pytest.mark.parametrize("release", ["d97963f-versioned", "32862d7"], indirect=True)
@pytest.mark.parametrize("files", ["kept", "lost"])
def test_a_run_whose_first_snapshot_has_other_bytes_now_resumes(shell, capsys, files):
    pytest.importorskip("torch")
    samestep.load_state(shell.folder / "versioned", 0)
    assert "versions of ['model', 'best']" in capsys.readouterr().err
    for each in shell.folder.glob("versioned/**/*.safetensors") if files == "lost" else ():
        each.unlink()
    ends_as_expected(shell, "versioned", "--dir", "versioned", "versioned_job.py")


@slow
@only("32862d7-carrying")
def test_a_fault_after_an_upgrade_passes_over_the_checkpoint_that_has_no_carried_data(shell):
    (shell.folder / "KILL").touch()
    line = "run", "--dir", "collecting", "--checkpoint-every", 1e11, "collecting_job.py"
    shell.run(*line, env={"SLEEP": "6:4"})
    assert not (shell.folder / "KILL").exists()
    assert np.load(shell.folder / "totals.npy").tolist() == list(range(4, 49, 4))


@slow
@only("32862d7-carrying")
def test_a_short_run_rebuilds_a_count_that_it_only_prints(shell):
    assert "48 records" in shell.run("run", "--dir", "counting", "counting_job.py").out
