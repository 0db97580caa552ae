"""A loop's end, or the signal that caused it, is seen also where that is hard."""

import signal
import textwrap

import pytest

from .small_jobs import run
from .test_leaving import SETS_FLAG, python, saved, write

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    "loop",
    [
        "for _, steps in itertools.groupby(loop, lambda _: 0): [update(x, fail) for x, _ in steps]",
        "any(update(step, fail) < 0 for step, _ in loop)",
        "held = map(lambda pair: update(pair[0], fail), loop); list(held)",
    ],
    ids=["groupby", "any", "map"],
)
def test_a_caught_exception_is_seen_whatever_drives_the_loop(shell, loop):
    text = f"""
        with join() as job:
            loop = job.map_reduce(gradient)
            try:
                {loop}
            except OSError:
                pass
    """
    write(shell, text)
    run(shell, workers=1)
    assert saved(shell) == (12, 12)


def test_a_signal_before_join_is_a_stop_too(shell):
    text = f"""
        asked = []
        signal.signal(signal.SIGTERM, {SETS_FLAG})
        if once("sent"):
            signal.raise_signal({int(signal.SIGTERM)})
        for step, _ in join().map_reduce(gradient):
            update(step)
            if asked:
                break
    """
    write(shell, text)
    python(shell).ends_with(75)
    python(shell).ends_with(0)
    assert saved(shell) == (12, 12)


@pytest.mark.parametrize(
    "epochs",
    ["[epoch() for _ in range(4)]\nstate['w'] *= 10", "timeit.Timer(epoch).repeat(4, 1)"],
    ids=["comprehension", "library"],
)
def test_the_end_of_an_inner_loop_is_not_the_jobs(shell, epochs):
    text = """
        import timeit
        steps = iter(join().map_reduce(gradient))
        def epoch():
            for step, _ in itertools.islice(steps, 3):
                update(step)
    """
    write(shell, textwrap.dedent(text) + epochs)
    run(shell)
    assert saved(shell) == (12, 12)


def test_a_rank_that_blocks_after_its_body_has_failed_is_replaced(shell):
    text = """
        def gradient(part):
            if state["w"][0] == 6 and job.rank == 1:
                fail()
            return {"g": 1}

        with join() as job:
            try:
                for step, _ in job.map_reduce(gradient):
                    update(step)
            except OSError:
                time.sleep(999)
    """
    write(shell, text)
    run(shell, "--deadline", 1)
    assert saved(shell) == (12, 12)


HELD = """
def ends(step):
    return update(step) == 5

def generator(loop):
    for step in loop:
        yield step

lines = set()
def tracer(frame, event, _):
    if event == "line" and frame.f_code.co_filename.endswith("train.py"):
        lines.add(frame.f_code.co_name)
    return tracer

with join() as job:
    held = (step for step, _ in job.map_reduce(gradient))
    {}
    state["w"] += {}
"""
BREAKS = """
    for step in held:
        lines.clear()
        if ends(step):
            assert lines >= {{"<module>", "ends"}}
            {}
            break
"""
TRACES = "sys.settrace(tracer); sys._getframe().f_trace = tracer"


def test_a_break_is_seen_under_another_tracer_which_misses_nothing(shell):
    write(shell, HELD.format(TRACES + BREAKS.format(""), 100) + "assert sys.gettrace() is tracer")
    run(shell, workers=1)
    assert saved(shell) == (6, 6)


@pytest.mark.parametrize(
    "loop",
    [
        "any(map(ends, held))",
        "any(ends(step) for step in held)",
        "[update(step) for step in itertools.islice(held, 6)]",
        "held = generator(held); any(map(ends, held))",
        TRACES + BREAKS.format("sys.settrace(None)"),  # As a debugger's `continue` does.
    ],
    ids=["map", "generator", "comprehension", "wrapper", "detached"],
)
def test_a_change_that_may_have_come_after_the_loop_is_not_saved(shell, loop):
    write(shell, HELD.format(loop, 100))
    assert "cannot tell where" in run(shell, workers=1, code=2).err
    write(shell, HELD.format(TRACES + BREAKS.format(""), 100))
    run(shell, workers=1)
    assert saved(shell) == (6, 6)


@pytest.mark.parametrize(
    "loop",
    [
        "any(map(ends, held))",
        "[update(step) for step in itertools.islice(held, 5)]\n    update(next(held))",
        "(first,) = itertools.islice(held, 1); update(first); any(map(ends, held))",
    ],
    ids=["alone", "before next", "twice"],
)
def test_a_call_may_drive_the_loop(shell, loop):
    write(shell, HELD.format(loop, 0))
    run(shell, workers=1)
    assert saved(shell) == (6, 6)


def test_an_exit_after_an_alarm_is_a_stop_that_says_how_to_end_the_job(shell):
    text = """
        signal.signal(signal.SIGALRM, lambda *_: None)
        for step, _ in join().map_reduce(gradient):
            signal.raise_signal(signal.SIGALRM)
            if update(step) == 5:
                {}
    """
    write(shell, text.format("sys.exit(0)"))
    assert "leave by `break`" in run(shell, workers=1, code=75).err
    write(shell, text.format("break"))
    run(shell, workers=1)
    assert saved(shell) == (6, 6)
