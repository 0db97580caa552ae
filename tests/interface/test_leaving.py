"""Only a pass that the program left on purpose ends a job, and it ends it at that place."""

import os
import signal
import sys
import textwrap

import pytest

import samestep

from .small_jobs import PROGRAM, result, run, status

slow = pytest.mark.slow
HEAD = PROGRAM.partition("{before}")[0].format() + textwrap.dedent("""
    import contextlib, itertools
    state["v"] = np.zeros(2)
    data = samestep.Manifest.from_counts([48])
    join = lambda: samestep.join(data, seed=1, global_batch=4, slots=4, state=state)

    def update(step, midway=lambda: None):
        state["w"] += 1
        if step.number == 6:
            midway()
        state["v"] += 1
        return step.number

    def fail():
        if once("failed"):
            raise OSError("away for a moment")

    def wait_for_signal():
        if once(f"waits-{os.environ['RANK']}"):
            while not os.path.exists("signalled"):
                time.sleep(0.01)

    class Bar:
        def __init__(self, iterable):
            self.iterable = iterable
        def __iter__(self):
            try:
                for each in self.iterable:
                    yield each
            finally:
                self.closed = True
""")
# Ways to hold the loop, each with the target of its `for`.
FORMS = {
    "plain": ("", "step, _ in job.map_reduce(gradient)"),
    "counted": ("", "_, (step, _) in enumerate(job.map_reduce(gradient))"),
    "wrapped": ("", "step, _ in Bar(job.map_reduce(gradient))"),
    "held": ("bar = Bar(enumerate(job.map_reduce(gradient)))", "_, (step, _) in bar"),
}


def write(shell, text):
    (shell.folder / "train.py").write_text(HEAD + textwrap.dedent(text))


def saved(shell, which=None):
    state = samestep.load_state(shell.folder / "run", which)
    return state["w"][0], state["v"][0]


def python(shell):
    return shell.start("train.py", program=[sys.executable], env={"SAMESTEP_DIR": "run"})


@slow
@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(
    "blocks",
    [
        ("try:", "with join() as job:", "", "except OSError: sys.exit(0)"),
        ("with join() as job:", "try:", "except OSError: pass", ""),
        ("with join() as job:", "with contextlib.suppress(OSError):", "sys.exit(0)", ""),
    ],
    ids=["outside", "inside", "suppressed"],
)
def test_a_pass_whose_exception_is_caught_runs_again(shell, form, blocks):
    write(
        shell,
        f"""
        {blocks[0]}
            {blocks[1]}
                {FORMS[form][0]}
                for {FORMS[form][1]}:
                    update(step, fail)
            {blocks[2]}
        {blocks[3]}
        """,
    )
    run(shell, workers=1)
    assert saved(shell) == (12, 12)


@slow
def test_a_program_that_begins_its_loop_again_after_an_exception_is_restarted(shell):
    write(
        shell,
        """
        with join() as job:
            while state["v"][0] < 12:
                with contextlib.suppress(Exception):
                    for step, _ in job.map_reduce(gradient):
                        update(step, fail)
        """,
    )
    run(shell, workers=1)
    assert saved(shell) == (12, 12)


@slow
@pytest.mark.parametrize("leave", ["break", "return", "sys.exit(0)"])
@pytest.mark.parametrize("form", FORMS)
def test_the_job_ends_where_the_program_leaves_its_loop(shell, form, leave):
    write(
        shell,
        f"""
        def train(job):
            {FORMS[form][0]}
            for {FORMS[form][1]}:
                with contextlib.suppress(OSError):
                    fail()
                if update(step) in (3, 6):
                    job.checkpoint("best")
                if step.number == 6:
                    {leave}
            state["w"] *= 10

        os.environ.clear()
        with join() as job:
            try:
                train(job)
            finally:
                state["v"] *= 10
                print("RESULT", samestep.load_state("run", "best")["w"][0])
        """,
    )
    assert (result(run(shell)), saved(shell)) == (7, (7, 7))


@slow
@pytest.mark.parametrize(
    "loop",
    [
        "steps = job.map_reduce(gradient)\nwhile state['w'][0] < 7: update(next(steps)[0])",
        "steps = itertools.islice(job.map_reduce(gradient), 7)\nfor step, _ in steps: update(step)",
        "steps = iter(job.map_reduce(gradient))\n"
        "for size in 3, 4:\n    for step, _ in itertools.islice(steps, size): update(step)",
        "def updates():\n    for step, _ in job.map_reduce(gradient): yield update(step)\n"
        "numbers = updates()\nfor number in numbers:\n    if number == 6: break",
    ],
    ids=["next", "islice", "nested", "generator"],
)
def test_a_loop_that_asks_for_no_more_steps_ends_there(shell, loop):
    write(shell, f"job = join()\n{loop}\nstate['w'] *= 10")
    run(shell)
    assert saved(shell) == (7, 7)


UNREAD = {
    "for": "for step, _ in held:\n        if update(step) == 6: state['v'] += 1; break",
    "while": "while True:\n        if update(next(held)[0]) < 6: continue\n"
    "        state['v'] += 1\n        break",
    "while, with a last block": "while True:\n        if update(next(held)[0]) == 6:\n"
    "            state['v'] += 1\n            break",
}


@slow
@pytest.mark.parametrize("loop", UNREAD)
def test_a_held_loop_with_no_source_ends_where_it_is_left(shell, loop):
    text = "with join() as job:\n    held = (each for each in job.map_reduce(gradient))\n"
    text += f"    {UNREAD[loop]}\n    state['w'] *= 10"
    write(shell, f"exec({text!r})")
    if loop == "while" and sys.version_info >= (3, 12):  # No jump marks the body's end.
        assert "cannot tell where the program left its loop" in run(shell, code=2).err
    else:
        run(shell)
        assert saved(shell) == (7, 8)


@slow
@pytest.mark.parametrize("leave", ["== 6:\n            break", "< 6: continue\n        break"])
def test_a_change_just_after_a_while_with_no_source_is_never_saved(shell, leave):
    text = "with join() as job:\n    held = (each for each in job.map_reduce(gradient))\n"
    text += f"    while True:\n        if update(next(held)[0]) {leave}\n"
    write(shell, "exec(%r)" % (text + "    if not (job.rank == 9 and held): state['w'] *= 10"))
    if "continue" in leave and sys.version_info >= (3, 12):  # No jump marks the body's end.
        assert "cannot tell where the program left its loop" in run(shell, code=2).err
        write(shell, f"exec({text!r})")
    run(shell)
    assert saved(shell) == (7, 7)


@slow
@pytest.mark.parametrize("then", ["for step, _ in held: update(step)", "state['w'] *= 10"])
def test_a_loop_at_a_prompt_may_be_followed_by_more_steps_but_by_no_change(shell, then):
    typed = ["held = iter(Bar(job.map_reduce(gradient)))", "while update(next(held)[0]) < 6: pass"]
    write(shell, "with join() as job:" + "".join(f"\n    exec({x!r})" for x in [*typed, then]))
    if "held" in then:
        run(shell)
        assert saved(shell) == (12, 12)
    else:
        assert "cannot tell where the program left its loop" in run(shell, code=2).err


@slow
def test_sums_from_after_a_held_loop_are_computed_at_each_launch(shell):
    write(
        shell,
        f"""
        with join() as job:
            {FORMS["held"][0]}
            for {FORMS["held"][1]}:
                if update(step) == 6:
                    break
            task = lambda part: {{"x": len(part.ids) * int(os.environ["TASK"])}}
            print("RESULT", job.evaluate(data, task)["x"])
        """,
    )
    for task in 1, 7:
        shell.environment["TASK"] = str(task)
        assert result(run(shell)) == 48 * task


@slow
@pytest.mark.parametrize("leave", ["break", "sys.exit(0)", "sys.exit(3)"])
def test_plain_python_needs_no_with_to_end_a_job(shell, leave):
    loop = "for step, _ in join().map_reduce(gradient):"
    write(shell, f"{loop}\n    if update(step) == 6:\n        {leave}")
    fails = leave == "sys.exit(3)"
    python(shell).ends_with(3 if fails else 0)
    assert (saved(shell), status(shell)["state"] == "finished") == (
        (7 * (not fails),) * 2,
        not fails,
    )


@slow
def test_an_exit_in_the_loop_reads_no_iterator_that_it_has_freed(shell):
    shell.environment["PYTHONMALLOC"] = "debug"  # It spoils freed memory at once.
    write(
        shell, "for step, _ in join().map_reduce(gradient):\n    update(step) == 6 and sys.exit(0)"
    )
    python(shell).ends_with(0)
    assert saved(shell) == (7, 7)


SIGNALLED = """
asked = []
signal.signal(signal.{name}, {handler})
with join() as job:
    try:
        for step, _ in job.map_reduce(gradient):
            update(step, wait_for_signal)
            if asked:
                break
    except KeyboardInterrupt:
        print("interrupted")
open("exported", "w").close()
"""
EXITS = "lambda *_: (once('handled'), sys.exit(0))"
SETS_FLAG = "lambda *_: asked.append(once('handled'))"


@slow
@pytest.mark.parametrize("handler", [EXITS, SETS_FLAG], ids=["exit", "flag"])
def test_a_handler_of_sigterm_runs_after_the_checkpoint(shell, handler):
    text = SIGNALLED.format(name="SIGTERM", handler=handler)
    write(shell, f"data = samestep.Manifest.from_counts([10**7]){text}")
    command = shell.start("run", "--dir", "run", "--workers", 2, "train.py")
    shell.until(lambda: len(list(shell.folder.glob("waits-*"))) == 2)
    for pid in shell.processes():  # As a scheduler does, but the coordinators may stay.
        with open(f"/proc/{pid}/cmdline") as line:
            if "train.py" in line.read():
                os.kill(pid, signal.SIGTERM)
    (shell.folder / "signalled").touch()
    command.ends_with(75)
    steps = status(shell)["committed_steps"]
    assert saved(shell) == (steps, steps)
    assert ((shell.folder / "handled").exists(), (shell.folder / "exported").exists()) == (1, 0)
    shell.run("run", "--dir", "run", "--until", steps + 2, "train.py", code=75)
    assert saved(shell) == (steps + 2, steps + 2)


@slow
@pytest.mark.parametrize(
    ("name", "handler", "code"),
    [
        ("SIGINT", "signal.default_int_handler", 130),
        ("SIGINT", SETS_FLAG, 130),
        ("SIGTERM", EXITS, 75),
        ("SIGALRM", EXITS, 75),
    ],
    ids=["caught", "flag", "exit", "alarm"],
)
def test_a_signal_under_plain_python_leaves_a_job_that_resumes(shell, name, handler, code):
    write(shell, SIGNALLED.format(name=name, handler=handler))
    command = python(shell)
    shell.until((shell.folder / "waits-0").exists)
    command.signal(getattr(signal, name))
    if handler == SETS_FLAG:
        shell.until((shell.folder / "handled").exists)
        (shell.folder / "signalled").touch()
    command.ends_with(code)
    assert not (shell.folder / "exported").exists()
    python(shell).ends_with(0)
    assert saved(shell) == (12, 12)


@slow
def test_a_break_after_a_signal_to_the_workers_is_a_stop(shell):
    text = SIGNALLED.format(name="SIGUSR1", handler=SETS_FLAG)
    own = "lambda: once(f'sent-{job.rank}') and signal.raise_signal(signal.SIGUSR1))"
    write(shell, text.replace("wait_for_signal)", own))
    assert "after SIGUSR1" in run(shell, workers=1, code=75).err
    run(shell, workers=1)
    assert saved(shell) == (12, 12)


EXPORTS = """
with join() as job:
    for step, _ in job.map_reduce(gradient):
        if str(step.number) in sys.argv:
            break
        update(step)
    open("exported", "w").close()
"""


@slow
def test_a_replay_does_not_run_the_code_after_a_break(shell):
    write(shell, EXPORTS)
    run(shell, arguments=[6])
    (shell.folder / "exported").unlink()
    shell.run("replay", "--dir", "run", "--step", 6)
    assert not (shell.folder / "exported").exists()


@slow
@pytest.mark.parametrize("ranks", ["(0, 1)", "(0,)"])
def test_a_break_while_a_stop_is_asked_for_is_that_stop(shell, ranks):
    write(
        shell,
        f"""
        from samestep.client import StopRequest, Target
        with join() as job:
            for step, _ in job.map_reduce(gradient):
                if update(step) == 6 and job.rank in {ranks} and once(f"asked-{{job.rank}}"):
                    Target.of_run("run").request(StopRequest())
                    break
        """,
    )
    run(shell, code=75)
    run(shell)
    assert saved(shell) == (12, 12)


@slow
def test_a_refused_resume_that_breaks_changes_nothing(shell):
    write(shell, EXPORTS)
    run(shell, "--until", 7, code=75)
    run(shell, arguments=[6], code=4)
    assert (status(shell)["state"], (shell.folder / "exported").exists()) == ("stopped", False)
    run(shell)
    assert saved(shell) == (12, 12)


@slow
def test_a_second_loop_after_a_break_does_not_end_the_job(shell):
    second = "for _ in job.map_reduce(gradient): pass"
    loop = "for step, _ in job.map_reduce(gradient):\n    if update(step) == 6: {}\n"
    write(shell, "job = join()\n" + loop.format("break") + second)
    assert "a job has one loop" in run(shell, code=2).err
    write(shell, "job = join()\n" + loop.format("pass"))
    run(shell)
    assert saved(shell) == (12, 12)
