"""Counts the lines of Python that a call runs, which unlike its time is the same on a busy host."""

import sys


def lines_run_by(call, *arguments):
    lines, before = 0, sys.gettrace()

    def trace(*_):
        nonlocal lines
        lines += 1
        return trace

    sys.settrace(trace)
    try:
        call(*arguments)
    finally:
        sys.settrace(before)
    return lines
