"""The jumps of compiled code give the same loops as its source."""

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


@pytest.mark.parametrize("after", ["x = 1", "if x:\n    x = 1"])
@pytest.mark.parametrize("body", BODIES)
@pytest.mark.parametrize("header", ["for x in a():", "while a():", "while True:"])
def test_a_loop_ends_with_the_last_line_of_its_body(header, body, after):
    loop = [header, *(f"    {line}" for line in body.splitlines()), *after.splitlines()]
    exec("\n    ".join(["def f():", *loop]), scope := {})
    whole = max((each for each, body in loop_lines(scope["f"].__code__) if body), key=len)
    assert whole.start <= 3 and whole.stop == 3 + len(body.splitlines())


def test_a_comprehension_has_no_body():
    code = compile("[a(y) for x in b() for y in x]", "", "exec")
    codes = [code, *(each for each in code.co_consts if hasattr(each, "co_code"))]
    assert [len(body) for each in codes for _, body in loop_lines(each)] == [0, 0]
