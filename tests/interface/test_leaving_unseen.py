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
