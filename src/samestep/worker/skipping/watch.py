"""Follows a program from `join` to its loop, and says when no way leads there any more.

If the source hides the loop, it says nothing at all. See journal/skipping-the-loop.md.
"""

import dis
import os
import re
import sys
from bisect import bisect_right
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from traceback import walk_stack
from types import CodeType, FrameType
from typing import Any

from samestep.worker.leaving.cycles import edges_of, jumps_in, reached
from samestep.worker.leaving.tracing import Tracing
from samestep.worker.skipping.files import File, Files, Hidden
from samestep.worker.skipping.sites import Sites

_MOST_EVENTS = 1_000_000  # Traced code is slow, so a preamble that computes in Python is let go.
_CALLS = re.compile("CALL(_KW|_FUNCTION_EX)?$")


class _Ways:
    """Where some code can go from each instruction, which is known by its offset."""

    def __init__(self, code: CodeType, file: File, functions: set[str]) -> None:
        listing = list(dis.get_instructions(code))
        self.names = {x.offset: x.opname for x in listing}
        self._offsets = list(self.names)
        places = {x.offset: x.positions or dis.Positions() for x in listing}
        ends = {
            at: (places[at].end_lineno, places[at].end_col_offset)
            for at, name in self.names.items()
            if _CALLS.match(name) or name == "RAISE_VARARGS"
        }
        heads = (at for at, name in self.names.items() if name == "FOR_ITER")
        self.asks = {at for at in heads if places[at].lineno in file.for_lines}
        self.asks |= {at for at in ends if ends[at] in file.asks}
        runs = {at for at in ends if ends[at] in file.runs}
        self.enters = runs | {at for at in ends if file.calls.get(ends[at]) in functions}
        sites = self.asks | runs
        exits = {at: file.exits[ends[at]] for at in ends if ends[at] in file.exits}
        self.decides = bool(sites or exits)
        usual, raising = jumps_in(code)
        usual = [(at, to) for at, to in usual if at not in exits]
        self.next, self.handlers = edges_of(usual), edges_of(raising)
        before = edges_of((to, at) for at, to in usual)
        ever_before = edges_of((to, at) for at, to in usual + raising)
        returns = [at for at, name in self.names.items() if re.match("RETURN_[VC]|YIELD_", name)]
        self.to_loop, self.may_return = reached(ever_before, sites), reached(ever_before, returns)
        self.to_return = reached(before, returns)  # These two are with no exception.
        self.to_success = reached(before, filter(exits.get, exits))

    def at(self, frame: FrameType) -> int:
        """A frame that waits for a call may point past that instruction's start."""
        return self._offsets[bisect_right(self._offsets, frame.f_lasti) - 1]


class Watch:
    """Calls `on_skip` with a file and line, before the first instruction that is past the loop."""

    def __init__(self, on_skip: Callable[[str], None]) -> None:
        self._on_skip, self._tracing = on_skip, Tracing(self._event)
        self._ways: dict[tuple[str, CodeType], _Ways | None] = {}
        self._events_left = 0

    def start(self, texts: Mapping[str, bytes], directory: str) -> None:
        """Call it inside `join`. `texts` are by path, and Python began in `directory`."""
        self._directory, self._pid, self._files = directory, os.getpid(), Files(texts)
        frames = [frame for frame, _ in walk_stack(sys._getframe(1))]
        with suppress(Hidden):
            running = {(self._path(x), x.f_code.co_name) for x in frames}
            self._functions = Sites(self._files, running).functions
            if self._may_loop(frames):
                self._events_left = _MOST_EVENTS
                for frame in filter(self._ways_of, frames):
                    self._trace(frame)

    def stop(self) -> None:
        self._events_left = 0
        self._tracing.stop()
        self._expect_no_call()

    def _expect_no_call(self) -> None:
        if sys.getprofile() == self._called:
            sys.setprofile(None)

    def _path(self, frame: FrameType) -> str:
        return os.path.normpath(os.path.join(self._directory, frame.f_code.co_filename))

    def _ways_of(self, frame: FrameType) -> _Ways | None:
        code, files = frame.f_code, self._files
        if (key := (code.co_filename, code)) not in self._ways:
            is_own = (path := self._path(frame)) in files.texts
            self._ways[key] = _Ways(code, files.at(path), self._functions) if is_own else None
        return self._ways[key]

    def _trace(self, frame: FrameType) -> None:
        """Before Python 3.13, a trace fills `locals()` anew, and may undo a thread's `nonlocal`."""
        code, text = frame.f_code, self._files.texts[self._path(frame)]
        shares = (code.co_cellvars or code.co_freevars) and b"nonlocal" in text
        if sys.version_info >= (3, 13) or not (shares or "locals" in code.co_names):
            self._tracing.add(frame, opcodes=True)

    def _may_loop(self, frames: Iterable[FrameType]) -> bool:
        """The first is about to run an instruction, and its callers are in the middle of theirs."""
        returns = True  # Whether the frame below may.
        for depth, frame in enumerate(frames):
            if (ways := self._ways_of(frame)) is None:
                returns = True
                continue
            at = ways.at(frame)
            starts = ways.handlers[at].union(ways.next[at] if returns else ()) if depth else {at}
            if at in ways.asks or starts & ways.to_loop:
                return True
            returns = bool(starts & ways.may_return)
        return False

    def _may_succeed(self, frames: list[FrameType]) -> bool:
        """A program that is on its way to an error is left to report that."""
        for frame in frames:
            if (ways := self._ways_of(frame)) and ways.at(frame) not in ways.to_return:
                return ways.at(frame) in ways.to_success
        return True

    def _event(self, frame: FrameType, event: str, _argument: Any) -> None:
        self._events_left -= 1
        if self._events_left < 0 or os.getpid() != self._pid:
            return self.stop()
        self._expect_no_call()  # While that listens, a later Python tells only of lines.
        if event not in ("opcode", "line"):
            return None
        ways = self._ways_of(frame)
        assert ways is not None
        is_handler = sys.exception() or ways.names[ways.at(frame)] == "PUSH_EXC_INFO"
        if not (is_handler or ways.at(frame) in ways.to_loop):
            frames = [each for each, _ in walk_stack(frame)]
            is_past = False
            with suppress(Hidden):
                is_past = not self._may_loop(frames) and self._may_succeed(frames)
            if is_past:
                self.stop()
                name = os.path.basename(frame.f_code.co_filename)
                return self._on_skip(f"{name}:{frame.f_lineno}")
        if ways.at(frame) in ways.enters and sys.getprofile() is None:
            sys.setprofile(self._called)
        return None

    def _called(self, frame: FrameType, event: str, _argument: Any) -> None:
        """It listens only until the call has begun, or else `torch.compile` would see it."""
        if event == "call":
            sys.setprofile(None)
            with suppress(Hidden):
                if (ways := self._ways_of(frame)) and ways.decides:
                    self._trace(frame)
