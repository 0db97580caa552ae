"""Stamps the calls that make a step, in every process of a job. See timeline.py."""

import itertools
import mmap
import os
import struct
import sys
from contextlib import suppress
from pathlib import Path
from pkgutil import resolve_name
from time import monotonic_ns

STAMP = struct.Struct("qqq")
CALLS = [line.split() for line in Path(__file__).with_name("calls.txt").read_text().splitlines()]


def stamp_calls(role):
    stamps = offsets = None

    def open_own_file():
        nonlocal stamps, offsets
        with open(f"{os.environ['STAMPS']}/{role}-{os.getpid()}", "w+b") as file:
            file.truncate(STAMP.size << 20)
            stamps, offsets = mmap.mmap(file.fileno(), 0), itertools.count(0, STAMP.size)

    open_own_file()
    os.register_at_fork(after_in_child=open_own_file)

    def stamped(number, function):
        def call(*args, **kwargs):
            began = monotonic_ns()
            try:
                return function(*args, **kwargs)
            finally:
                STAMP.pack_into(stamps, next(offsets), number, began, monotonic_ns())

        return call

    for number, (roles, path) in enumerate(CALLS):
        if role[0] in roles:
            owner, name = path.rsplit(".", 1)
            with suppress(AttributeError, ImportError):  # So that older commits can be stamped too.
                setattr(resolve_name(owner), name, stamped(number, resolve_name(path)))


if "STAMPS" in os.environ:
    for role in {"agent", "coordinator"}.intersection(sys.orig_argv):
        stamp_calls(role)
    if any(word.endswith("boot.py") for word in sys.orig_argv):
        stamp_calls("worker")
