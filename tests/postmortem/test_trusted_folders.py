"""A folder from someone else runs nothing of theirs unless the user says so."""

import json
import re
import socket
import sys
from select import select

import pytest

from tests.interface.small_jobs import write

pytestmark = pytest.mark.slow
RUN = "run", "--dir", "run", "--coordinators", 1
LINES = ["replay --dir run --step 5", "fork run --at 6 --dir fork"]
MARKS = "open('ran', 'w').close()"


def as_another_user(shell, *arguments, code):
    shell.run(*arguments, code=code, env={"XDG_STATE_HOME": str(shell.folder / "their home")})
    (shell.folder / "ran").unlink(missing_ok=True)


def has_run(shell):
    return (shell.folder / "ran").exists()


def their_checkpoint_carries_a_call(shell):
    """Their loop puts a call into a variable. The script that is left never does."""
    before = "from functools import partial; report = int"
    loop = "if n == 4: report()"
    plant = "if n == 1: report = partial(os.mknod, 'ran')"
    write(shell, before=before, loop=f"{loop}\n{plant}")
    as_another_user(shell, *RUN, "--until", 8, "--keep-every", 4, "train.py", code=75)
    write(shell, before=before, loop=loop)


@pytest.mark.parametrize("line", LINES)
@pytest.mark.parametrize("is_on_disk", [False, True], ids=["stored", "beside the folder"])
def test_their_program_runs_only_with_trust(shell, line, is_on_disk):
    write(shell, before=MARKS)
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    if not is_on_disk:
        (shell.folder / "train.py").unlink()
    told = shell.run(*line.split(), code=2).err
    assert "train.py" in told and "--trust" in told and not has_run(shell)
    shell.run(*line.split(), "--trust")
    assert has_run(shell)


def test_an_edit_of_theirs_to_my_job_runs_only_with_trust(shell):
    write(shell)
    shell.run(*RUN, "--until", 4, "train.py", code=75)
    write(shell, before=MARKS)
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    write(shell)
    shell.run("replay", "--dir", "run", "--step", 2)
    assert "--trust" in shell.run("replay", "--dir", "run", "--step", 5, code=2).err
    shell.run("replay", "--dir", "run", "--step", 5, "train.py")
    assert not has_run(shell)


@pytest.mark.parametrize("line", LINES)
def test_their_carried_data_enters_my_script_only_with_trust(shell, line):
    their_checkpoint_carries_a_call(shell)
    shell.run("run", "--dir", "mine", "--coordinators", 1, "train.py")
    told = shell.run(*line.split(), "train.py", code=2).err
    assert "`report`" in told and "--trust" in told and not has_run(shell)
    shell.run(*line.split(), "--trust", "train.py")
    assert has_run(shell)


def test_a_home_that_cannot_be_written_stops_no_job(shell):
    write(shell)
    env = {"XDG_STATE_HOME": str(shell.folder / "train.py")}
    shell.run(*RUN, "train.py", env=env)
    shell.run(*LINES[0].split(), env=env, code=2)
    shell.run(*LINES[0].split(), "--trust", env=env)


def test_a_resume_with_my_script_calls_nothing_of_theirs(shell):
    their_checkpoint_carries_a_call(shell)
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace("n == 4", "n == 9"))
    shell.run("fork", "run", "--at", 8, "--dir", "fork")
    for folder in "run", "run", "fork":  # A refused resume does not make the job mine.
        told = shell.run("run", "--dir", folder, "--coordinators", 1, "train.py", code=2).err
        assert "`report`" in told and "--trust" in told and not has_run(shell)
    plain = shell.start("train.py", program=[sys.executable], env={"SAMESTEP_DIR": "run"})
    assert plain.process.wait() and "`report`" in plain.err and not has_run(shell)
    shell.run(*RUN, "--trust", "train.py")
    assert has_run(shell)


def test_a_replay_from_the_origin_needs_none_of_their_data(shell):
    their_checkpoint_carries_a_call(shell)
    assert "RESULT 12.0" in shell.run(*RUN, "--recover", "origin", "train.py").out
    assert not has_run(shell)


SETTINGS = """
import argparse, collections, string
out, hook, hooks, config = "mine", None, [], {"out": "mine", "rate": 1}
args, report, shelf = argparse.Namespace(out="mine"), int, lambda: 0
losses, best, means = [], None, collections.defaultdict(list)
rng, draws = np.random.default_rng(0), 0

def log(table, n): table[n].append(n)
"""
HABITS = """
losses.append({"step": n, "loss": np.float32(n)}); log(means, n)
best, config["rate"] = (n, state["w"].copy()), n
draws += rng.integers(99)
if n == 99: report = late = MARK = shelf
"""
PLANTED = {
    "out": "out = 'ran'",
    "hook": "hook = 'ran'",
    "hooks": "hooks.append(losses)",
    "config": "config['out'] = np.frombuffer(b'ran', 'u1').copy()",
    "args.out": "args.out = 'ran'",
    "os.environ.MARK": "os.environ['MARK'] = 'ran'",
    "report": "report = shelf",
    "late": "late = string.Template('ran')",
}


def test_their_data_goes_only_where_my_loop_writes(shell):
    after, plants = "print(out, hook, report, late)", "; ".join(PLANTED.values())
    write(shell, before=SETTINGS, loop=f"{HABITS}if n == 1: {plants}", after=after)
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    write(shell, before=SETTINGS, loop=HABITS, after=after)
    names = re.search("would set (.*), outside", shell.run(*RUN, "train.py", code=2).err)[1]
    assert set(re.findall(r"`([\w.]+)", names)) == set(PLANTED)


def test_ordinary_data_resumes_unasked_in_a_new_home(shell):
    after = "print(losses, best, means, config, draws)"
    write(shell, before=SETTINGS, loop=HABITS, after=after)
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    unbroken = shell.run("run", "--dir", "unbroken", "--coordinators", 1, "train.py")
    assert shell.run(*RUN, "train.py").out == unbroken.out


def write_a_carried_call(shell, loop=""):
    before = "from functools import partial; report = int; assert 'SEAL' not in str(os.environ)"
    plant = "if n == 1: report = partial(os.mknod, 'ran')"
    write(shell, before=before, loop=f"{plant}\n{loop}", after="report()")


@pytest.mark.parametrize(
    ("changed", "code"), [("XDG_STATE_HOME", 0), ("SAMESTEP_SECRET", 0), ("both", 2)]
)
@pytest.mark.parametrize("command", ["run", "launch"])
def test_the_secret_or_the_home_shows_that_a_job_is_mine(shell, command, changed, code):
    write_a_carried_call(shell)
    host, port = shell.address().split(":")
    line = RUN if command == "run" else ("launch", *RUN[1:], "--hosts", host, "--port", port)
    env = {"XDG_STATE_HOME": str(shell.folder / "home"), "SAMESTEP_SECRET": "a secret of this test"}
    shell.run(*line, "--until", 8, "train.py", env=env, code=75)
    env = {name: value + "2" * (changed in (name, "both")) for name, value in env.items()}
    shell.run(*line, "train.py", env=env, code=code)
    assert has_run(shell) == (code == 0)


def test_with_no_home_a_run_still_trusts_its_own_checkpoints(shell):
    write_a_carried_call(shell, "if n == 9: die_once()")
    env = {"XDG_STATE_HOME": str(shell.folder / "train.py")}
    shell.run(*RUN, "--keep-every", 4, "train.py", env=env)
    assert has_run(shell)


MOVE = "run --dir run --coordinators 1 --checkpoint-dir mine train.py"


@pytest.mark.parametrize(
    "line", ["status --dir run", "stop --dir run", "export run -o x", *LINES, MOVE]
)
def test_no_command_calls_the_store_that_their_note_names(shell, line):
    write(shell)
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    with socket.create_server(("127.0.0.1", 0)) as server:
        note, url = shell.folder / "run/run.json", f"http://127.0.0.1:{server.getsockname()[1]}/x"
        note.write_text(json.dumps(json.loads(note.read_text()) | {"checkpoint_dir": url}))
        command = shell.start(*line.split(), env={"no_proxy": "127.0.0.1"})
        shell.until(lambda: command.process.poll() is not None or select([server], [], [], 0)[0])
        assert not select([server], [], [], 0)[0]
    assert url in command.ends_with(2).err


@pytest.mark.parametrize(("theirs", "code"), [("mine", 0), ("ran", 2)])
def test_their_ledger_chooses_no_key_of_an_evaluation(shell, theirs, code):
    sums = "job.evaluate(samestep.Manifest.from_counts([4]), lambda _: {key: 1}, batch=2)"
    loop = f"for name in {sums}: open(name, 'w').close()"
    write(shell, before="key = os.environ['KEY']", loop=loop)
    home = {"XDG_STATE_HOME": str(shell.folder / "their home"), "KEY": theirs}
    shell.run(*RUN, "--until", 4, "train.py", code=75, env=home)
    (shell.folder / theirs).unlink()
    told = shell.run(*RUN, "train.py", code=code, env={"KEY": "mine"}).err
    assert not has_run(shell) and ("the key 'ran'" in told) == bool(code)


@pytest.mark.parametrize(("theirs", "code"), [(0.5, 0), ("ran", 2)])
def test_their_random_generator_draws_no_text(shell, theirs, code):
    before, after = "import random; rng = random.Random(0)", "open(str(rng.gauss_next), 'w')"
    write(shell, before=before, loop=f"rng.random(); rng.gauss_next = {theirs!r}")
    as_another_user(shell, *RUN, "--until", 8, "train.py", code=75)
    write(shell, before=before, loop="rng.random()", after=after)
    told = shell.run(*RUN, "train.py", code=code).err
    assert not has_run(shell) and ("`rng`" in told) == bool(code)
