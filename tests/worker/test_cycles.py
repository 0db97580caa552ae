"""The jumps of compiled code give the same loops as its source."""

import ast
import random
import sys

import pytest

from samestep.worker.leaving.cycles import loop_lines

BODIES = [
    "a()",
    "a()\nif b():\n    c()\n    break",
    "if a():\n    continue\nb()\nbreak",
    "try:\n    a()\nexcept OSError:\n    b()\n    break",
    "with a():\n    if b():\n        c()\n        return",
    "for y in a():\n    b()\nif [z for z in c()]:\n    break",
]


@pytest.mark.parametrize("after", ["x = 1", "if x:\n    x = 1", "if not (x == 1 and y):\n    a()"])
@pytest.mark.parametrize("body", BODIES)
@pytest.mark.parametrize("header", ["for x in a():", "while a():", "while True:"])
def test_a_loop_ends_with_the_last_line_of_its_body(header, body, after):
    loop = [header, *(f"    {line}" for line in body.splitlines()), *after.splitlines()]
    exec("\n    ".join(["def f():", *loop]), scope := {})
    found = (each for each in loop_lines(scope["f"].__code__) if each.body)
    whole, _, doubtful = max(found, key=lambda each: len(each.whole))
    assert whole.start == 2
    assert whole.stop - len(doubtful) <= 3 + len(body.splitlines()) <= whole.stop
    assert not doubtful or (header == "while True:" and sys.version_info >= (3, 12))


def block(rng, depth, in_loop=False):
    shapes = [("if a():",), ("if not (x and y):", "else:"), ("try:", "except E:"), ("with a():",)]
    shapes += [("for x in a():",), ("while x < 3 or y:", "else:"), *[("while True:",)] * 3]
    for _ in range(rng.randint(1, 2)):
        yield from rng.choice([[], ["a()"]]) if depth else [rng.choice(["a()", "x = 1", "pass"])]
        for header in rng.choice(shapes) if depth else ():
            inner = block(rng, rng.randrange(depth), in_loop or header.startswith(("for", "while")))
            yield from (header, *(f"    {line}" for line in inner))
    if rng.random() < 0.4:
        yield rng.choice(["break", "break", "continue"] * in_loop + ["return a(x)"])


def test_no_line_of_a_random_program_is_surely_put_on_the_wrong_side():
    checked = 0
    for seed in range(300):
        lines = ["def f(x):", *(f"    {line}" for line in block(random.Random(seed), 3))]
        exec(text := "\n".join(lines), scope := {})
        code, nodes = scope["f"].__code__, ast.walk(ast.parse(text))
        loops = {each.lineno: each for each in nodes if isinstance(each, ast.For | ast.While)}
        acting = {n for *_, n in code.co_lines() if n and lines[n - 1].strip() != "break"}
        for whole, _, doubtful in loop_lines(code):
            true = range(whole.start, loops[whole.start].body[-1].end_lineno + 1)
            assert acting & (set(whole) ^ set(true)) <= set(doubtful), text
            checked += 1
    assert checked > 300


def test_a_comprehension_has_no_body():
    code = compile("[a(y) for x in b() for y in x]", "", "exec")
    codes = [code, *(each for each in code.co_consts if hasattr(each, "co_code"))]
    assert [len(loop.body) for each in codes for loop in loop_lines(each)] == [0, 0]
