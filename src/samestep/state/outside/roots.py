"""Where the search begins: the program's running code, the counters around its loop, its state."""

from collections import Counter
from collections.abc import Mapping
from itertools import takewhile
from types import CodeType, FrameType
from typing import Any, NamedTuple

from samestep.state.outside import modules
from samestep.state.outside.frames import open_loops, running_frames
from samestep.state.outside.hooks import global_hooks
from samestep.state.outside.interpreter import IS_KNOWN
from samestep.state.outside.parts import handlers, held, iterators, objects, process, running
from samestep.state.outside.parts.base import HOOKS, Kind, Parts
from samestep.state.outside.saved import Saved
from samestep.state.tensors import is_tensor
from samestep.system.own_code import is_own

Relative = Mapping[CodeType, frozenset[str]]  # See `running.Frame`.
_LOOP = "samestep.worker.loop"
_GLOBALS = objects.Globals()


class Root(NamedTuple):
    value: Any
    kind: Kind
    name: str = ""


class _OfState(Kind):
    deletes = True

    def read(self, value: Any, saved: Saved) -> Parts:
        sources = saved.sources.items()
        bare = {f"{key}.": x for key, x in sources if key not in saved.owners and is_tensor(x)}
        hooks = objects.hooks_as_parts(bare) | {f"torch.{HOOKS}": global_hooks()}
        return Parts(hooks, dict(saved.code))


def find_roots(
    relative: Relative, named: Mapping[str, held.Named] = {}
) -> tuple[dict[str, Root], set[int]]:
    """The roots, by keys that are the same in each process, and the ids that they stand for."""
    roots: dict[str, Root] = {}
    covered, counts = set[int](), Counter[str]()

    def add(label: str, root: Root) -> None:
        counts[label] += 1
        roots[f"{label} {counts[label]}"] = root

    # A checkpoint may be asked for while the step function waits for a result.
    stack = running_frames()
    frames = waiting_frames(stack)
    own = [frame for frame in frames if is_own(frame.f_code)]
    for frame in own:
        code = frame.f_code
        add(code.co_qualname, Root(frame, running.Frame(relative.get(code, ()))))
        covered.update(map(id, running.cells_of(frame).values()))
        covered.update([id(frame.f_globals)] * (code.co_name == "<module>"))
    for frame in own:
        if id(frame.f_globals) not in covered:
            covered.add(id(frame.f_globals))
            add(f"globals of {frame.f_globals.get('__name__')}", Root(frame.f_globals, _GLOBALS))
    for counter, is_unpacked in _counters(frames, relative):
        name = f"the count in {type(counter).__name__}()"
        add(name, Root(counter, iterators.Wrapper(is_unpacked=is_unpacked), name))
        covered.add(id(counter))
    is_in_body = any(is_own(frame.f_code) for frame in stack[len(frames) :])
    add("process", Root(code_stack := process.Stack(own, is_in_body), process.Process()))
    roots |= {key: Root(code_stack, kind, ".".join(kind.name)) for key, kind in named.items()}
    add("state", Root(None, _OfState()))
    add("loggers", Root(None, handlers.OfLoggers()))
    roots[modules.ROOT] = Root(None, modules.Modules())
    return roots, covered


def waiting_frames(stack: list[FrameType]) -> list[FrameType]:
    return list(takewhile(lambda x: x.f_globals.get("__name__") != _LOOP, stack))


def stack_of(roots: dict[str, Root]) -> process.Stack:
    return next(root.value for root in roots.values() if type(root.value) is process.Stack)


def _counters(frames: list[FrameType], relative: Relative) -> list[tuple[Any, bool]]:
    """No variable holds the count of an `enumerate` that the `for` itself has made."""
    found = [
        (each, loop.unpacks and not at)
        for frame in (frames if IS_KNOWN else ())
        for loop in open_loops(frame.f_code, frame.f_lasti)
        if loop.waits and relative.get(frame.f_code, frozenset()).isdisjoint(loop.targets)
        for at, each in enumerate(iterators.wrapped_by(running.iterator_of(frame, loop).held))
    ]
    return [x for x in found if type(x[0]) in iterators.COUNTERS and iterators.wraps_the_loop(x[0])]
