"""However a program leaves its loop, the ledger knows, and no fault changes the outcome."""

import pytest

import samestep

from .small_jobs import result, run, status, write

slow = pytest.mark.slow
GUARDED_BREAK = "if n == 6 and not step.replayed: break"


def saved(shell, which=None):
    return samestep.load_state(shell.folder / "run", which)["w"][0]


@slow
@pytest.mark.parametrize("last", [6, 11])
def test_a_break_saves_the_state_and_ends_the_job_for_good(shell, last):
    write(shell, loop=f"if n == {last} and not step.replayed: break")
    assert [result(run(shell)), result(run(shell)), saved(shell)] == [last + 1] * 3
    assert status(shell)["committed_steps"] == last + 1


@slow
@pytest.mark.parametrize("workers", [1, 3])
@pytest.mark.parametrize("where", ["loop", "inside", "after"])
def test_a_kill_around_a_break_changes_nothing(shell, where, workers):
    kill = "if n == 6 and job.rank == 0: die_once()\n".replace("n == 6", "state['w'][0] in (7, 70)")
    parts = {"loop": "", "inside": "", "after": ""} | {where: kill}
    inside = "state['w'] *= 10\n" + parts["inside"]  # A replacement must not apply this twice.
    write(shell, loop=parts["loop"] + GUARDED_BREAK, inside=inside, after=parts["after"])
    assert (result(run(shell, workers=workers)), saved(shell)) == (70, 7)
    assert (shell.folder / "died").exists()


@slow
@pytest.mark.parametrize("workers", [1, 3])
def test_a_restarted_worker_takes_the_break_itself(shell, workers):
    loop = "if n == 6 and not step.replayed: early = True; break"
    after = "if job.rank == 0: die_once()\nstate['w'] *= 10 if early else 0"
    write(shell, before="early = False", loop=loop, after=after)
    assert [result(run(shell, workers=workers)) for _ in range(2)] == [70, 70]


@slow
def test_a_replay_that_breaks_earlier_is_stopped(shell):
    write(shell, loop="if n == 6 or (n == 3 and os.path.exists('STOP')): break")
    run(shell)
    (shell.folder / "STOP").touch()
    assert "step 4: the replay left the loop" in run(shell, code=4).err
    assert saved(shell) == 7


def test_an_exit_with_success_is_a_break(shell):
    write(shell, loop="if n == 6: sys.exit()")
    run(shell)
    assert saved(shell) == 7


@slow
def test_a_break_on_one_rank_is_refused(shell):
    write(shell, loop="if (n, job.rank) == (6, 1): break")
    assert "rank 1 left the loop, while the others went on" in run(shell, code=3).err


@slow
def test_a_break_on_one_rank_is_refused_although_the_other_died_in_that_pass(shell):
    write(shell, loop="if (n, job.rank) == (6, 1): break\nif n == 6: die_once()")
    assert "rank 1 left the loop, while the others went on" in run(shell, code=3, workers=2).err


def test_an_exit_with_an_error_ends_the_job_at_once(shell):
    write(shell, loop="if (n, job.rank) == (6, 0): print('leaving'); sys.exit('diverged')")
    done = run(shell, code=1)
    assert ("diverged" in done.err, done.out.count("leaving")) == (True, 1)


@slow
@pytest.mark.parametrize("failure", ["raise OSError('no disk')", "os._exit(3)"])
def test_a_pass_that_fails_runs_again_or_stops_the_job(shell, failure):
    export = "if (n, job.rank) == (6, 0) and not step.replayed:\n    if {}: {}\n    print('sent')"
    write(shell, loop=export.format("once('failed')", failure))
    done = run(shell, workers=3)
    assert (result(done), done.out.count("sent")) == (12, 1)
    write(shell, loop=export.format("True", failure))
    assert " step 6, 3 times" in run(shell, workers=3, code=1, folder="other").err


@slow
def test_passing_failures_at_different_steps_do_not_add_up(shell):
    write(shell, loop="if n % 2 and job.rank == 1 and once(f'failed-{n}'): raise OSError")
    assert result(run(shell)) == 12


@slow
def test_a_silent_exit_in_the_loop_is_no_success(shell):
    write(shell, loop="if n == 6: os._exit(0)")
    assert "os._exit(0)" in run(shell, code=1).err


def hold_the_iterator(shell):
    script = shell.folder / "train.py"
    loop = "    for step, total in job.map_reduce(gradient):"
    held = "    steps = job.map_reduce(gradient)\n    for step, total in steps:"
    script.write_text(script.read_text().replace(loop, held))


@slow
def test_a_break_is_noticed_while_the_program_holds_the_iterator(shell):
    write(shell, loop=GUARDED_BREAK, inside="state['w'] *= 10")
    hold_the_iterator(shell)
    assert (result(run(shell)), saved(shell)) == (70, 7)


@slow
def test_one_iterator_serves_one_loop(shell):
    write(shell, inside="for _ in steps: pass")
    hold_the_iterator(shell)
    assert "a job has one loop" in run(shell, code=2).err


def test_a_pass_that_a_kill_cuts_short_is_reported(shell):
    write(shell, loop="if (n, job.rank) == (6, 0): die_once()")
    assert "rank 0 may not have finished the loop's pass for step 6" in run(shell, workers=3).err


@slow
def test_a_swallowed_failure_of_the_body_is_no_success(shell):
    write(shell, before="gradient = lambda part: {'g': 1 / (5 - int(state['w'][0]))}")
    script = shell.folder / "train.py"
    loop = "job.map_reduce(gradient)"
    swallowing = "def quietly(steps):\n    try: yield from steps\n    except Exception: pass\n"
    text = script.read_text().replace(loop, f"quietly({loop})").replace('total["g"] / 4', "1")
    script.write_text(swallowing + text)
    assert "ZeroDivisionError" in run(shell, code=1).err


@slow
@pytest.mark.parametrize("first", ["", "if n == 6: break"])
def test_a_second_loop_is_refused(shell, first):
    write(shell, loop=first, inside="for _ in job.map_reduce(gradient): pass")
    assert "a job has one loop" in run(shell, code=2).err


@slow
def test_a_program_with_no_loop_does_not_end_the_job(shell):
    write(shell)
    script = shell.folder / "train.py"
    text = script.read_text()
    script.write_text(text.replace("job.map_reduce(gradient)", "[]"))
    assert result(run(shell)) == 0
    script.write_text(text)
    run(shell, "--until", 6, code=75)
    script.write_text(text.replace("job.map_reduce(gradient)", "[]"))
    assert "use `samestep.load_state`" in run(shell, code=2).err


BEST = "if n in (3, 5) and not step.replayed: job.checkpoint('best')\n"


@slow
@pytest.mark.parametrize("workers", [1, 3])
@pytest.mark.parametrize("loop", [BEST + "{}", "{}" + BEST], ids=["after", "before"])
def test_a_named_checkpoint_outlasts_a_kill_and_pruning(shell, loop, workers):
    kill = "if (n, job.rank) == (5, 0): die_once()\n"
    write(shell, before="import time", loop=loop.format(kill) + "time.sleep(0.03)", steps=30)
    run(shell, "--checkpoint-every", 0, "--keep-every", 8, workers=workers)
    assert [saved(shell, which) for which in ("best", 8, 16, 24, None)] == [6, 8, 16, 24, 30]
    with pytest.raises(samestep.DataError):
        saved(shell, 4)


@slow
@pytest.mark.parametrize(
    ("loop", "inside", "words"),
    [
        ("if job.rank == 0: job.checkpoint('best')", "", "Make the same calls on every rank"),
        ("job.checkpoint('best'); state['w'] += 1", "", "'w' changed after job.checkpoint"),
        ("job.checkpoint('')", "", "a checkpoint's name is"),
        ("", "job.checkpoint('best')", "belongs in the loop"),
    ],
)
def test_a_checkpoint_that_could_be_wrong_is_refused(shell, loop, inside, words):
    write(shell, loop=loop, inside=inside)
    assert words in run(shell, code=2).err


def test_the_checkpoint_before_a_nan_is_kept(shell):
    loop = "time.sleep(0.03)\nif n == 20: state['w'] *= np.nan"
    write(shell, before="import time; state['unset'] = float('nan')", loop=loop, steps=50)
    error = run(shell, "--checkpoint-every", 0).err
    assert error.count("the state's key 'w' turned NaN in the update of step 20.") == 2
    sound = max(step for step in status(shell)["checkpoints"] if step <= 20)
    assert saved(shell, sound) == sound > 0


def test_a_function_keeps_its_variables_after_a_break(shell):
    inside = """
        def train():
            kept = 10
            for step, total in job.map_reduce(gradient):
                state["w"] += 1
                if step.number == 6:
                    break
            return kept + step.number
        state["w"][0] = train()
    """
    write(shell, inside=inside)
    script = shell.folder / "train.py"
    script.write_text(script.read_text().replace("job.map_reduce(gradient)", "[]", 1))
    assert (result(run(shell)), saved(shell)) == (16, 7)
