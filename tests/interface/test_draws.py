"""A part's random numbers depend on the seed, the step and the slot alone."""

import textwrap

import pytest

from .small_jobs import result, run, write

slow = pytest.mark.slow
JOIN = """
import random, sys
import numpy as np
import samestep
state = {"w": np.zeros(1)}
data = samestep.Manifest.from_counts([48])
job = samestep.join(data, seed=1, global_batch=8, slots=4, state=state)
"""
REPORT = "if job.rank == 0: print('RESULT', state['w'][0])"


def program(shell, text):
    (shell.folder / "train.py").write_text(JOIN + textwrap.dedent(text) + REPORT)


@slow
def test_listed_parts_draw_the_same_on_any_number_of_workers(shell):
    program(
        shell,
        """
        def body(step):
            parts, drawn = list(step.parts), set()
            for key in "abc":
                for part in parts if key != "b" else parts[::-1]:
                    value = len(part.ids) * np.random.rand() + random.random()
                    assert value not in drawn
                    drawn.add(value)
                    part.contribute(key, value)
                step.result(key)
            return sum(map(step.result, "abc"))

        for step, total in job.steps(body):
            state["w"] += total
        """,
    )
    assert len({result(run(shell, workers=each, folder=f"run{each}")) for each in (1, 2, 4)}) == 1


@slow
def test_a_part_that_is_read_in_the_pass_changes_no_draw(shell):
    results = set()
    for index, log in enumerate(["step.number", "step.parts[0].ids, [*step.parts]"]):
        write(shell, loop=f"if job.rank == 0: print({log})\nstate['w'] += np.random.rand()")
        results.add(result(run(shell, folder=f"run{index}")))
    assert len(results) == 1


@slow
@pytest.mark.parametrize("where", ["prepare", "function", "pass", "evaluation"])
def test_torch_is_seeded_whenever_it_is_imported(shell, where):
    pytest.importorskip("torch")
    program(
        shell,
        f"""
        if sys.argv[1] == "early":
            import torch

        def draw(here):
            if here != {where!r} and (here, {where!r}) != ("pass", "evaluation"):
                return 0.0
            before = random.random()
            import torch
            return before + torch.rand(()).item() + np.random.rand() + random.random()

        function = lambda part: {{"x": part.prepared + draw("function")}}
        for step, total in job.map_reduce(function, prepare=lambda _: draw("prepare"), preparers=1):
            scores = job.evaluate(data, lambda _: {{"x": draw("evaluation")}})
            state["w"] += total["x"] + scores["x"] + draw("pass")
        """,
    )
    runs = [run(shell, workers=1, folder=each, arguments=[each]) for each in ("early", "late")]
    assert result(runs[0]) == result(runs[1])


@slow
def test_a_generator_that_was_made_unseeded_and_then_set_is_the_same_on_all_ranks(shell):
    loop = """
        if n % 3 == 0:
            state["rng"] = np.random.Generator(state["rng"].bit_generator.jumped())
        state["w"] += state["rng"].random()
    """
    write(shell, before="state['rng'] = np.random.default_rng(1)", loop=loop)
    run(shell, "--until", 8, code=75)
    assert result(run(shell)) == result(run(shell, workers=1, folder="alone"))


@slow
def test_a_draw_may_follow_a_named_checkpoint(shell):
    before = "state |= {'a': np.random.RandomState(0), 'b': b'ab'}"
    loop = "job.checkpoint('latest'); state['a'].random(700); state['b'] = bytes([n, n])"
    write(shell, before=before, loop=loop)
    assert result(run(shell)) == 12
