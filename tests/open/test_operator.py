"""Open bugs of the operator's tools. Each reason names the bug's file in journal/bugs."""

import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from samestep import load_state
from samestep.client import Target
from samestep.core.errors import DataError
from tests.launcher.test_launch import Launch
from tests.stores.server import s3_server

pytestmark = pytest.mark.slow
RUN = "run", "--coordinators", 1, "--dir"
PROGRAM = """
import os, sys, time
{top}
import numpy as np
import samestep

state = {{"steps": np.zeros(1, np.int64), "w": {weights}}}
data = samestep.Manifest.from_counts([10_000])
with samestep.join(data, seed=1, global_batch={batch}, steps={steps}, state=state) as job:
    for step, total in job.map_reduce(lambda part: {{"g": {result}}}):
        state["steps"] += 1
        state["w"] += total["g"]
        {body}
"""
USUAL = {
    "top": "",
    "weights": "np.zeros(4)",
    "batch": 12,
    "steps": 20,
    "result": "part.ids.mean()",
    "body": "",
}
UNSEEDED = "np.random.default_rng().normal(size=4)"


def open_bug(name, *, strict=True):
    return pytest.mark.xfail(reason=name, strict=strict, raises=(AssertionError, DataError))


def write_program(shell, **changes):
    (shell.folder / "job.py").write_text(PROGRAM.format_map(USUAL | changes))


def exit_code(command, patience_s=10):
    """None if it is still running after that time."""
    with suppress(subprocess.TimeoutExpired):
        return command.process.wait(patience_s)


def launch_alone(shell, address, *arguments):
    host, port = address.split(":")
    (shell.folder / "secret").write_text(shell.secret)
    shell.environment["SAMESTEP_SECRET_FILE"] = "secret"
    place = "--hosts", host, "--host", host, "--port", port, "--coordinators", 1
    return shell.start("launch", *place, "--dir", "run", *arguments)


@pytest.fixture
def shell(shell):
    """A failed assertion leaves jobs running, so they are ended before the check for strays."""
    yield shell
    for command in shell.commands:
        command.process.kill()
        command.process.wait()
    shell.until(lambda: not shell.processes())


@pytest.fixture
def user():
    """Runs samestep as root, but bound by file modes and owners as any other user is."""
    rights = "--bounding-set=-dac_override,-dac_read_search,-fowner,-chown"
    drop = "setpriv", rights, "--inh-caps=-all"
    if os.getuid() or not shutil.which(drop[0]) or subprocess.call([*drop, "true"]):
        pytest.skip("it needs a root that can give files away, and give up its rights")
    return *drop, sys.executable, "-m", "samestep"


def swap_owners(folder):
    """Gives root's files to another user, and that user's to root. The group stays."""
    for path in folder, *folder.rglob("*"):
        os.chown(path, 0 if path.stat().st_uid else 4243, -1)


# Copies, moves and backups.


@open_bug("shifted-host-takes-stale-ledger")
def test_a_run_copied_to_every_host_keeps_its_commits_when_a_host_is_dropped(shell):
    write_program(shell)
    shell.run("run", "--dir", "trial", "--until", 4, "job.py", code=75)
    for host in range(4):
        shutil.copytree(shell.folder / "trial", shell.folder / f"disk{host}")
    Launch(shell, 3, "--until", 12, "job.py").ends_with(75)
    before = shell.run("show", "--dir", "disk1", "--step", 8, "--json").json
    Launch(shell, 3, "job.py", first=1).ends_with(0)
    assert shell.run("show", "--dir", "disk1/coordinator-0", "--step", 8, "--json").json == before


@open_bug("second-copy-rolls-ledger-back")
def test_a_finished_run_copied_over_an_earlier_copy_gives_no_older_state(shell):
    run = shell.start(*RUN, "run", shell.script, "--gate", "open")
    shell.status_when(lambda now: now.committed_steps == 10)
    shutil.copytree(shell.folder / "run", shell.folder / "backup")
    (shell.folder / "open").touch()
    run.ends_with(0)
    shutil.copytree(shell.folder / "run", shell.folder / "backup", dirs_exist_ok=True)
    with suppress(DataError):
        assert load_state(shell.folder / "backup")["total"] == shell.total


@open_bug("later-shared-folder-lacks-checkpoints")
def test_a_shared_folder_added_at_a_resume_gets_the_kept_checkpoints(shell):
    write_program(shell, body="if step.number == 4: job.checkpoint('best')")
    shell.run(*RUN, "run", "--keep-every", 8, "--until", 10, "job.py", code=75)
    shell.run(*RUN, "run", "--checkpoint-dir", "shared", "--until", 15, "job.py", code=75)
    shutil.rmtree(shell.folder / "run")
    shell.run(*RUN, "moved", "--checkpoint-dir", "shared", "job.py")
    kept = [load_state(shell.folder / "moved", step)["steps"] for step in (0, "best", 8)]
    assert kept == [0, 5, 8]


@open_bug("run-folder-as-shared-blocks-resume")
def test_a_runs_folder_is_refused_as_another_jobs_shared_folder(shell):
    shell.run(*RUN, "old", "--until", 10, shell.script, code=75)
    second = exit_code(shell.start(*RUN, "new", "--checkpoint-dir", "old", shell.script), 20)
    shell.run(*RUN, "old", shell.script)
    assert second == 2


@open_bug("lost-host-gives-old-model", strict=False)
def test_a_lost_leaders_folder_gives_no_older_state(shell):
    write_program(shell, steps=8, body="while step.number == 3 and not os.path.exists('go'): pass")
    options = "--checkpoint-dir", "shared", "--min-machines", 2, "--machine-timeout", 2
    job = Launch(shell, 3, *options, "job.py")
    places = shell.status_when(lambda now: now.committed_steps == 4, job.target).coordinators
    (lost,) = (at for at, each in enumerate(places) if each.leader)
    followers = [psutil.Process(each.pid) for each in places if not each.leader]
    for follower in followers:
        follower.suspend()
    (shell.folder / "go").touch()
    time.sleep(0.3)  # The leader appends step 4, and has yet to give up its lead.
    job.machines.pop(lost).signal(signal.SIGKILL)
    for follower in followers:
        follower.kill()
    job.ends_with(0)
    with suppress(DataError):
        assert load_state(shell.folder / f"disk{lost}")["steps"] == 8
    shell.run("verify", "--dir", f"disk{lost}")


# Other users.


@open_bug("others-cannot-read-run")
def test_another_user_can_read_a_finished_run(shell, user):
    shell.run(*RUN, "run", shell.script, umask=0o022)
    swap_owners(shell.folder / "run")
    for tool in "status", "steps", "verify":
        shell.run(tool, "--dir", "run", program=user)


@open_bug("reader-blocks-resume")
def test_a_run_resumes_after_another_user_has_read_it(shell, user):
    shell.run(*RUN, "run", "--until", 5, shell.script, code=75, umask=0o002)
    swap_owners(shell.folder / "run")
    shell.run("steps", "--dir", "run/coordinator-0", program=user, umask=0o002)
    swap_owners(shell.folder / "run")
    shell.run(*RUN, "run", shell.script, program=user)


# `stop` and `status`.


@open_bug("refused-run-hides-launched-job")
def test_a_refused_run_leaves_a_launched_job_within_reach(shell):
    job = launch_alone(shell, shell.address(), *shell.endless)
    shell.status_when(lambda now: now.committed_steps)
    shell.run(*RUN, "run", *shell.endless, code=2)
    shell.run("stop", "--dir", "run")
    assert exit_code(job) == 75


@open_bug("stop-misses-resuming-job", strict=False)
def test_a_stop_that_awaits_a_resumed_job_stops_it(shell):
    address = shell.address()
    launch_alone(shell, address, "--until", 5, *shell.endless).ends_with(75)
    stop = shell.start("stop", "--coordinators", address, "--timeout", 15)
    job = launch_alone(shell, address, *shell.endless)
    assert exit_code(stop, 20) != 0 or exit_code(job) == 75


@open_bug("stop-on-shared-folder-exits-0")
def test_a_stop_by_the_shared_folder_stops_the_job_or_fails(shell):
    job = shell.start(*RUN, "run", "--checkpoint-dir", "shared", *shell.endless)
    shell.status_when(lambda now: now.committed_steps > 5)
    assert exit_code(shell.start("stop", "--dir", "shared")) != 0 or exit_code(job) == 75


# `verify`, `steps` and `diff`.


@open_bug("verify-fails-running-shared-folder")
def test_verify_passes_the_shared_folder_of_a_running_job(shell):
    write_program(shell, steps=10**6, body="job.checkpoint('best')")
    shell.start(*RUN, "run", "--checkpoint-dir", "shared", "job.py")
    shell.status_when(lambda now: now.committed_steps > 5)
    # A pipe stands in for a first checkpoint that takes long to read.
    (first,) = (shell.folder / "shared").glob("step-000000000-*")
    content = first.read_bytes()
    first.unlink()
    os.mkfifo(first)
    verify = shell.start("verify", "--dir", "shared")

    def opened():
        with suppress(OSError):
            return os.open(first, os.O_WRONLY | os.O_NONBLOCK)

    with open(shell.until(opened), "wb") as pipe:
        listed = set(first.parent.glob("step-*.safetensors")) - {first}
        shell.until(lambda: not any(path.exists() for path in listed))
        pipe.write(content)
    assert exit_code(verify) == 0, verify.out


@open_bug("verify-misreads-secret-in-dir")
def test_verify_passes_a_launched_job_whose_secret_is_in_its_folder(shell):
    (shell.folder / "disk0").mkdir()
    (shell.folder / "disk0/secret").write_text(shell.secret)
    Launch(shell, 2, "--secret-file", "disk0/secret", shell.script).ends_with(0)
    shell.run("verify", "--dir", "disk0")


@open_bug("replay-rewrites-metrics")
def test_a_replay_leaves_recorded_metrics_alone(shell):
    write_program(shell, body="step.metrics['time'] = time.time()")
    listing = "steps", "--dir", "run", "--csv", "--to", 9
    shell.run(*RUN, "run", "--until", 10, "job.py", code=75)
    before = shell.run(*listing).out
    shell.run(*RUN, "run", "job.py")
    shell.run(*RUN, "run", "--until", 5, "job.py", code=75)
    assert shell.run(*listing).out == before


@open_bug("diff-omits-differences")
def test_diff_names_a_changed_key_and_a_file_that_only_the_second_job_has(shell):
    write_program(shell)
    shell.run(*RUN, "a", "job.py")
    (shell.folder / "tweak.py").write_text("scale = 2")
    write_program(shell, top="import tweak", result="tweak.scale * part.ids.mean(), 'count': 1")
    shell.run(*RUN, "b", "job.py")
    found = shell.run("diff", "a", "b", "--json", code=1).json
    assert (found["keys"], "file tweak.py" in found["differences"]) == (["count", "g"], True)


# `replay` and `fork`.


@open_bug("baseline-eval-blocks-forks")
def test_a_job_is_forked_though_rank_0_evaluated_before_the_loop(shell):
    pytest.importorskip("torch")
    (shell.folder / "work").mkdir()  # The program writes beside its working folder.
    script = Path(__file__).parents[1] / "programs/validates_on_rank_zero.py"
    line = *RUN, shell.folder / "run", "--workers", 2, "--until", 2, script
    shell.run(*line, code=75, cwd=shell.folder / "work")
    shell.run("fork", "run", "--at", 2, "--dir", "fork")


@open_bug("no-fork-where-plan-changed")
def test_a_job_is_replayed_and_forked_where_a_resume_changed_its_batch(shell):
    write_program(shell)
    shell.run(*RUN, "run", "--until", 10, "job.py", code=75)
    write_program(shell, batch=[(0, 12), (10, 24)], body="time.sleep(0.2 * (step.number > 12))")
    shell.run(*RUN, "run", "--checkpoint-every", 0, "job.py")
    shell.run("replay", "--dir", "run", "--step", 9)
    assert 10 not in Target.of_run(shell.folder / "run").status().checkpoints
    shell.run("fork", "run", "--at", 10, "--dir", "fork")


@open_bug("replay-takes-scripts-threads")
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="it needs two cores")
def test_a_replay_has_the_threads_that_the_job_had(shell):
    top = "os.environ['OMP_NUM_THREADS'] = '1'"
    write_program(shell, top=top, result="int(os.environ['OPENBLAS_NUM_THREADS'])")
    shell.run(*RUN, "run", "--threads", 2, "job.py")
    shell.run("replay", "--dir", "run", "--step", 3)


@open_bug("plain-python-records-changed-argv")
def test_a_job_with_no_launcher_is_replayed_with_the_arguments_that_were_typed(shell):
    write_program(shell, top="scale = int(sys.argv.pop()) if sys.argv[1:] else 1", result="scale")
    shell.run("job.py", 2, program=[sys.executable], env={"SAMESTEP_DIR": "run"})
    shell.run("replay", "--dir", "run", "--step", 3)


@open_bug("replay-from-store-lacks-checkpoint")
@pytest.mark.skipif(not shutil.which("weed"), reason="it needs SeaweedFS")
def test_a_replay_from_a_store_gets_the_checkpoint_that_it_starts_from(shell, tmp_path_factory):
    write_program(shell, weights=UNSEEDED)
    options = "--checkpoint-dir", "s3://bucket/job", "--recover", "origin", "--keep-every", 10
    with s3_server(tmp_path_factory.mktemp("s3")) as (_, _, environment):
        shell.environment |= environment
        shell.run(*RUN, "run", *options, "job.py")
        shell.run("replay", "--dir", "s3://bucket/job", "--step", 15)
