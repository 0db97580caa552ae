"""A state that a replay rebuilds between two recorded ones counts only once it is compared."""

import csv
import re
import signal
from functools import partial

import pytest

import samestep
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.storage.run_files import RunFiles
from tests.interface import small_jobs
from tests.interface.small_jobs import status, write
from tests.interface.test_carried_data import edit

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore:--until has rebuilt")]

run = partial(small_jobs.run, workers=3)  # Two workers would record every state.
LARGE = "state['large'], state['average'] = np.zeros(3 << 20), 0.0"  # Recorded every 32 steps.


def program(shell, *, decay=0.9, steps=50, more=""):
    """The average feeds no result, so only the state can show its decay."""
    loop = f"state['average'] = {decay} * state['average'] + n\n{more}"
    write(shell, before=LARGE, loop=loop, steps=steps)


def average(shell, folder, step):
    return samestep.load_state(shell.folder / folder, step)["average"]


def true_average(steps):
    value = 0.0
    for n in range(steps):
        value = 0.9 * value + n
    return value


def advised_fork(shell, at, *script, folder="fork"):
    """Makes the fork that the refusal of this one names, and returns its step."""
    refused = shell.run("fork", "run", "--at", at, "--dir", folder, *script, code=2)
    assert "nothing can show" in refused.err and not (shell.folder / folder).exists()
    (earlier,) = re.findall(r"Fork --at (\d+)", refused.err)
    shell.run("fork", "run", "--at", earlier, "--dir", folder)
    return int(earlier)


def test_until_saves_only_the_state_that_the_job_had(shell):
    program(shell)
    run(shell, "--until", 30, code=75)
    program(shell, decay="(0.9 if n < 5 else 0.5)")
    assert "'average' is not what it was" in run(shell, "--until", 10, code=4).err
    assert 10 not in status(shell)["checkpoints"]
    program(shell, more="print('only more logging')")
    assert "stopped at step 10," in run(shell, "--until", 10, code=75).err
    assert average(shell, "run", 10) == true_average(10)


@pytest.mark.parametrize(("at", "more"), [(21, ""), (40, ""), (40, "if n == 44: break")])
def test_replay_compares_the_next_state_that_the_ledger_has(shell, at, more):
    program(shell, more=more)
    run(shell)
    program(shell, decay=f"(0.9 if n < {at - 1} else 0.5)", more=more)
    replay = "replay", "--dir", "run", "--step", at - 1, "train.py"
    assert "'average' is not what it was" in shell.run(*replay, code=4).err
    program(shell, more=f"print('only more logging')\n{more}")
    assert "unchecked" not in shell.run(*replay).out


def test_a_fork_compares_the_state_that_it_rebuilds(shell):
    program(shell)
    run(shell)
    fork = "fork", "run", "--at", 32, "--dir", "fork", "train.py"
    program(shell, decay="(0.9 if n < 31 else 0.5)")
    assert "'average' is not what it was" in shell.run(*fork, code=4).err
    program(shell, more="print('only more logging')")
    shell.run(*fork)
    assert average(shell, "fork", 32) == true_average(32)


def test_past_the_last_recorded_state_only_the_jobs_own_program_is_trusted(shell):
    hold = "while n == 20 and not os.path.exists('go'): time.sleep(0.05)"
    program(shell, more=hold)
    job = shell.start("run", "--dir", "run", "train.py")
    shell.status_when(lambda now: now.committed_steps == 21)
    job.signal(signal.SIGINT)
    job.ends_with(130)
    (shell.folder / "go").touch()
    program(shell, decay="(0.9 if n < 5 else 0.5)", more=hold)
    for at in 10, 21:
        earlier = advised_fork(shell, at, "train.py", folder=f"fork-{at}")
        assert average(shell, f"fork-{at}", earlier) == true_average(earlier)
    assert "unchecked" in shell.run("replay", "--dir", "run", "--step", 9).out
    refused = shell.run("run", "--dir", "run", "--until", 10, "train.py", code=2)
    assert "nothing can show" in refused.err and status(shell)["checkpoints"] == [0]


def test_a_fork_has_the_metrics_that_its_parent_had_no_time_to_record(shell):
    hold = "while n == 10 and not os.path.exists('go'): time.sleep(0.05)"
    write(shell, loop=f"step.metrics['half'] = n + 0.5\n{hold}")
    job = shell.start("run", "--dir", "run", "train.py")
    shell.status_when(lambda now: now.committed_steps == 11)
    job.signal(signal.SIGINT)
    job.ends_with(130)
    (shell.folder / "go").touch()
    assert advised_fork(shell, 11) == 10
    run(shell, folder="fork")
    rows = csv.DictReader(shell.run("steps", "--csv", "--dir", "fork").out.splitlines())
    assert [row["half"] for row in rows] == [str(n + 0.5) for n in range(12)]


def test_a_fork_has_no_name_that_its_step_has_lost(shell):
    write(shell, loop="if n + 1 in (3, 8): job.checkpoint('best')")
    run(shell)
    for at, named in (3, {}), (8, {"best": 8}):
        shell.run("fork", "run", "--at", at, "--dir", at)
        assert shell.run("status", "--dir", at, "--json").json["named"] == named


RATE = "int(os.environ.get('RATE', 0))"


@pytest.mark.parametrize(
    ("loop", "code"),
    [
        (f"state['w'] += {RATE} * (n >= 9)", 0),
        (f"state['w'] += {RATE} * (n >= 9); assert n < 10", 1),
        ("state['w'] += n >= 9 and os.path.exists('boost'); assert n < 10", 1),
        (f"state['average'] = float({RATE} * (n == 9))", 0),
    ],
    ids=["before a recorded state", "after the last", "by a file", "overwritten by the next pass"],
)
def test_no_fork_begins_with_a_state_that_the_job_never_had(shell, loop, code):
    write(shell, before=LARGE, loop=loop)
    shell.environment["RATE"] = "1"
    (shell.folder / "boost").touch()
    run(shell, workers=1, code=code)
    del shell.environment["RATE"]
    (shell.folder / "boost").unlink()
    earlier = advised_fork(shell, 10)
    assert earlier < 10 and samestep.load_state(shell.folder / "fork")["w"][0] == earlier


@pytest.mark.parametrize("crash", [15, 20])
@pytest.mark.parametrize("at", [9, 11])
def test_a_fork_near_an_edit_begins_at_a_state_that_the_job_had(shell, at, crash):
    """The edit commits step 11 first, and has made the state of that step by a replay."""
    loop = "state['average'] = {} * state['average'] + n\nassert n < {}"
    write(shell, before=LARGE, loop=loop.format(0.9, 10), steps=20)
    run(shell, code=1)
    write(shell, before=LARGE, loop=loop.format("(0.9 if n < 7 else 0.5)", crash), steps=20)
    run(shell, code=int(crash < 20))
    (shell.folder / "train.py").write_text("raise SystemExit(1)")
    earlier = advised_fork(shell, at)
    assert average(shell, "fork", earlier) == true_average(earlier)


def test_the_advised_fork_gets_past_a_crash_and_may_give_a_variable_another_value(shell):
    own = "import uuid; os.environ['RUN_ID'] = uuid.uuid4().hex; name = os.environ['RUN_ID']"
    loop = "state['average'] = 0.9 * state['average'] + n; assert n != 40"
    write(shell, before=f"{LARGE}\n{own}", loop=loop, steps=42)
    run(shell, code=1)
    refused = shell.run("fork", "run", "--at", 40, "--dir", "fork", code=2)
    assert "Fork --at 32, whose" in refused.err
    shell.run("fork", "run", "--at", 32, "--skip", "40:41", "--dir", "fork")
    run(shell, folder="fork")
    assert average(shell, "fork", 42) == 0.9 * true_average(40) + 41


def test_the_ledgers_start_tells_nothing_of_a_variable_that_the_program_reads(shell):
    write(shell, before="password = os.environ['DB_PASS']")
    starts = []
    for password in "summer", "winter":
        shell.environment["DB_PASS"] = password
        run(shell, workers=1, folder=password)
        starts.append(LedgerReader.read(shell.folder / password).start)
    assert starts[0] == starts[1]


@pytest.mark.parametrize("at", [20, 25])
def test_a_later_step_that_cannot_be_repeated_does_not_keep_the_job_from_a_fork(shell, at):
    glitch = "os.path.exists('glitch') and state['w'][0] == 25"
    gradient = f"gradient = lambda part: {{'g': np.ones(2) * (len(part.ids) + ({glitch}))}}"
    loop = "state['average'] = 0.9 * state['average'] + n"
    write(shell, before=f"{LARGE}\n{gradient}", loop=loop, steps=50)
    (shell.folder / "glitch").touch()
    run(shell)
    (shell.folder / "glitch").unlink()
    earlier = advised_fork(shell, at)
    assert average(shell, "fork", earlier) == true_average(earlier)
    run(shell, "--until", at, folder="fork", code=75)
    assert average(shell, "fork", at) == true_average(at)
    assert "unchecked" in shell.run("replay", "--dir", "run", "--step", at - 1).out
    assert "cannot be" not in shell.run("replay", "--dir", "run", "--step", 25, code=4).err


def test_until_keeps_its_checkpoint_when_it_checks_it_at_a_step_that_is_to_be_kept(shell):
    program(shell, steps=100)
    run(shell)
    run(shell, "--until", 10, "--keep-every", 32, code=75)
    assert 10 in RunFiles(shell.folder / "run").history().retention.kept
    assert average(shell, "run", 10) == true_average(10)


def test_an_edited_settings_file_is_no_more_trusted_than_an_edited_script(shell):
    settings, script = shell.folder / "decay.txt", shell.folder / "train.py"
    settings.write_text("0.9")
    program(shell, decay="decay", more="while n == 20 and not os.path.exists('go'): time.sleep(1)")
    script.write_text(f"decay = float(open('decay.txt').read())\n{script.read_text()}")
    job = shell.start("run", "--dir", "run", "train.py")
    shell.status_when(lambda now: now.committed_steps == 21)
    job.signal(signal.SIGINT)
    job.ends_with(130)
    (shell.folder / "go").touch()
    settings.write_text("0.5")
    until = "run", "--dir", "run", "--until", 10, "train.py"
    assert "nothing can show" in shell.run(*until, code=2).err
    settings.write_text("0.9")
    shell.run(*until, code=75)
    assert average(shell, "run", 10) == true_average(10)


def test_an_edit_whose_trace_is_gone_by_the_next_recorded_state_saves_nothing(shell):
    program(shell, more="state['last'] = n")
    run(shell, "--until", 40, code=75)
    program(shell, more="state['last'] = -1 if n == 9 else n")
    fork = "fork", "run", "--at", 10, "--dir", "fork", "train.py"
    assert "nothing can show" in shell.run(*fork, code=2).err
    assert not (shell.folder / "fork").exists()
    for _ in "as an edit", "once the job has accepted it":
        assert "step 10: the state is not" in run(shell, "--until", 10, code=4).err
        assert 10 not in status(shell)["checkpoints"]
        run(shell)


def test_a_state_that_only_until_has_rebuilt_never_passes_for_the_jobs(shell):
    loop = f"state['average'] = float({RATE} * (n == 9)); assert n < 11 or not {RATE}"
    write(shell, before=LARGE, loop=loop, steps=20)
    shell.environment["RATE"] = "1"
    run(shell, workers=1, code=1)
    del shell.environment["RATE"]
    run(shell, "--until", 10, workers=1, code=75)
    assert "nothing could check" in shell.run("export", "run", "-o", "out", code=2).err
    with pytest.warns(UserWarning, match="nothing could check"):
        average(shell, "run", 10)
    refused = shell.run("fork", "run", "--at", 10, "--dir", "fork", code=2)
    assert forked_as_told(shell, refused.err) == advised_fork(shell, 12, folder="other") < 10


def forked_as_told(shell, message):
    at = re.findall(r"[Ff]ork (?:it |RUN )?--at (\d+)", message)[-1]
    shell.run("fork", "run", "--at", at, "--dir", "fork")
    return int(at)


def test_the_fork_that_a_missing_checkpoint_names_leads_to_its_step(shell):
    program(shell)
    run(shell)
    missing = shell.run("export", "run", "--step", 40, "-o", "out", code=1)
    assert forked_as_told(shell, missing.err) == 32 and "--until 40" in missing.err
    run(shell, "--until", 40, folder="fork", code=75)
    assert average(shell, "fork", 40) == true_average(40)


def test_the_fork_that_the_modes_of_a_last_pass_call_for_is_accepted(shell):
    pytest.importorskip("torch")
    model = "import torch; state['model'] = model = torch.nn.Dropout()"
    write(shell, before=f"{LARGE}\n{model}", loop="model.train(n < 11)")
    run(shell, workers=1)
    shell.run("fork", "run", "--at", 12, "--dir", "late")
    edit(shell, "slots=4", "slots=4, steps=14")
    assert forked_as_told(shell, run(shell, workers=1, folder="late", code=2).err) < 12
