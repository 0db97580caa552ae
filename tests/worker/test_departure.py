"""Whatever shape a loop has, its end is seen before the next statement, with the right cause."""

import contextlib
import itertools
import sys

import pytest

from samestep.worker.leaving.departure import Departure

OUTSIDE = {
    "try": "try:\n{}\nexcept OSError:\n    log.append('after')",
    "finally": "try:\n    try:\n{1}\n    finally: log.append('after')\nexcept OSError: pass",
    "suppress": "with contextlib.suppress(OSError):\n{}",
    "handler": "try: 1 / 0\nexcept Exception:\n    try:\n{1}\n    except OSError: pass",
    "function": "def inner():\n{}\ntry: inner()\nexcept OSError: pass",
}
LOOPS = {
    "plain": "for x in steps(True):",
    "wrapped": "for x in bar(steps()):",
    "held": "held = bar(enumerate(steps()))\nfor _, x in held:",
    "while": "held = steps()\nwhile True:\n    x = next(held)",
}


def bar(iterable):
    with contextlib.ExitStack():
        try:
            yield from iterable
        finally:
            iterable = None


class Steps:
    def __init__(self, departure, will_drop):
        self._departure, self._will_drop, self._count = departure, will_drop, itertools.count()

    def __iter__(self):
        return self

    def __next__(self):
        self._departure.stop()
        self._departure.pass_begins(sys._getframe(1), will_drop=self._will_drop)
        return next(self._count)

    def __del__(self):
        if not self._departure.done:
            self._departure.dropped(sys._getframe(1))


def tracer(*_):
    return tracer


def indented(text, levels):
    return "\n".join("    " * levels + line for line in text.splitlines())


@pytest.mark.skipif(sys.gettrace() is not None, reason="a debugger has the trace function")
@pytest.mark.parametrize("leave", ["break", "raise OSError", "open('/')"])
@pytest.mark.parametrize("loop", LOOPS)
@pytest.mark.parametrize("outside", OUTSIDE)
@pytest.mark.parametrize("other", [None, tracer])
def test_the_end_is_seen_at_once_with_its_cause(tmp_path, other, outside, loop, leave):
    text = (
        f"{LOOPS[loop]}\n"
        "    try: int('caught')\n"
        "    except ValueError: pass\n"
        "    with contextlib.ExitStack():\n"
        "        if x == 2:\n"
        "            log.append('last')\n"
        f"            {leave}\n"
        "log.append('after')"
    )
    text = OUTSIDE[outside].format(indented(text, 1), indented(text, 2)) + "\nlog.append('after')\n"
    (path := tmp_path / "program.py").write_text(text)
    log = []

    def on_left(error):
        departure.done = True
        log.append("on purpose" if error is None else isinstance(error, OSError))

    departure = Departure(on_left, pytest.fail)
    departure.done = False
    names = {"contextlib": contextlib, "log": log, "bar": bar}
    names["steps"] = lambda will_drop=False: Steps(departure, will_drop)
    sys.settrace(other)
    try:
        exec(compile(text, path, "exec"), names)
        assert sys.gettrace() is other
    finally:
        sys.settrace(None)
    assert log[:3] == ["last", "on purpose" if leave == "break" else True, "after"]
