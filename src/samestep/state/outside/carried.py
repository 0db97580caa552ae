"""Names the data that the program carries from one pass of its loop to the next, outside the state.

A *scope* is a set of named values: a running function's variables, a module's globals, or the
attributes of an object or a class. The scopes that the program's own code can reach are sampled now
and then, and a name whose data has changed is reported. A job does not go on without such
data, unless `harmless.py`, `timers.py` or `caches.py` shows that it cannot change the state.
"""

import gc
from collections import deque
from contextlib import suppress
from datetime import datetime, timedelta
from itertools import islice
from types import FrameType, GeneratorType
from typing import Any

from samestep.core.carried import as_harmless, is_needed
from samestep.state.outside.caches import is_cache
from samestep.state.outside.frames import running_frames, temporaries, variables_of
from samestep.state.outside.harmless import Source
from samestep.state.outside.hooks import global_hooks, hooks_on
from samestep.state.outside.kinds import living
from samestep.state.outside.samples import HOOKS, Sample, Sampler, Scope
from samestep.state.outside.saved import Saved
from samestep.state.outside.timers import is_timer
from samestep.state.tensors import is_module, is_tensor
from samestep.system.own_code import is_own

_MOST_NAMED, _MOST_HARMLESS, _MOST_LISTED = 8, 4, 32
_MOST_NAMES_IN_A_SCOPE = 1000
_MOST_WRAPPED = 200  # The objects between a counter and the loop, with all that they hold.
_MOST_VALUES = 20_000  # A look begins no further scope once it has sampled so many.


class Carried:
    """Make it while the program's loop waits for its first step."""

    def __init__(self, values: dict[Any, Any]) -> None:
        self._values, self._names = values, _counters_around_the_loop()
        # By scope, the first sample under each name. It is None for a value that was not sampled.
        self._first: dict[int, dict[str, Sample | None]] = {}
        self._harmless: set[tuple[int, str]] = set()  # Each with its scope's id.
        self._chances = 0
        self.look(surely=True)

    @property
    def names(self) -> tuple[str, ...]:
        harmless = [name for name in self._names if not is_needed(name)][:_MOST_HARMLESS]
        return tuple(sorted([*filter(is_needed, self._names), *harmless][:_MOST_NAMED]))

    def look(self, *, surely: bool) -> bool:
        """Call while the loop waits for a step. It looks at once, or ever more seldom.

        That is four times while the number of calls doubles, so ranks look in the same steps.
        Returns whether it has looked.
        """
        self._chances += 1
        gap = 1 << (self._chances // 8).bit_length()
        is_full = sum(map(is_needed, self._names)) >= _MOST_NAMED
        if looks := not is_full and (surely or self._chances % gap == 0):
            self._look()
        return looks

    def _look(self) -> None:
        saved, scopes, seen = Saved(self._values), deque(_running_scopes()), set()
        sampler = Sampler(saved, scopes)
        scopes.append(Scope(id(self._values), "", saved.code.copy))
        scopes.append(Scope(id(self), "", lambda: _hooks_on_no_layer(saved)))
        while scopes and sampler.count < _MOST_VALUES:
            if (scope := scopes.popleft()).id not in seen:
                seen.add(scope.id)
                # The program's data may be in any condition, and its threads may be changing it.
                with suppress(Exception):
                    self._compare(scope, sampler)
        scopes.clear()  # They refer to the sampler, and a cycle would keep the program's values.
        self._first = {key: first for key, first in self._first.items() if key in seen}

    def _compare(self, scope: Scope, sampler: Sampler) -> None:
        now: dict[str, Sample | None] = dict.fromkeys(scope.temporary)
        values = dict(islice(scope.read().items(), _MOST_NAMES_IN_A_SCOPE))
        for key, value in values.items():
            name = scope.prefix + key
            is_named = name in self._names or (scope.id, key) in self._harmless
            if not (key in now or key.startswith("__") or is_named):
                now[key] = None
                with suppress(Exception):
                    now[key] = sampler.sample(value, name)
        first = self._first.setdefault(scope.id, now)
        for key, sample in now.items():
            if (old := first.get(key, Sample(set(), set()))) is None:
                first[key] = sample
            elif sample and sample.differs_from(old):
                name = scope.prefix + key
                if _is_harmless(scope, key, values[key]):
                    self._harmless.add((scope.id, key))
                    name = as_harmless(name)
                self._names.append(name)


def harmless_variables() -> tuple[str, ...]:
    """Those of the running code that a loop changes, and that cannot change the state."""
    sources = [Source(frame, {}) for frame in _own_frames()]  # No rank's settings may count.
    named = [(name, source) for source in sources for name in source.names_in_loops()]
    needed = {name for name, source in named if not source.is_harmless(name)}
    return tuple(sorted({name for name, _ in named} - needed)[:_MOST_LISTED])


def _is_harmless(scope: Scope, variable: str, value: object) -> bool:
    if scope.owner is not None:
        is_time = isinstance(value, int | float | datetime | timedelta) and is_timer(variable)
        return is_time or (is_module(scope.owner) and is_cache(type(scope.owner), variable))
    sources = [_source(frame) for frame in _own_frames() if _scope_id(frame) == scope.id]
    return bool(sources) and all(source.is_harmless(variable) for source in sources)


def _source(frame: FrameType) -> Source:
    return Source(frame, variables_of(frame) or {})


def _own_frames() -> list[FrameType]:
    return [frame for frame in running_frames() if is_own(frame.f_code)]


def _scope_id(frame: FrameType) -> int:
    return id(frame.f_globals if frame.f_code.co_name == "<module>" else frame.f_code)


def _hooks_on_no_layer(saved: Saved) -> dict[str, Any]:
    bare = {k: x for k, x in saved.sources.items() if k not in saved.owners and is_tensor(x)}
    return {f"torch.{HOOKS}": global_hooks()} | {
        f"{name}.{HOOKS}": hooks_on(tensor) for name, tensor in bare.items()
    }


def _running_scopes() -> list[Scope]:
    frames, scopes = _own_frames(), []
    for frame in frames:
        code, variables = frame.f_code, variables_of(frame) or {}
        flags = frozenset(name for name, value in variables.items() if type(value) is bool)
        temporary = temporaries(code, frame.f_lasti, flags)
        scopes.append(Scope(_scope_id(frame), "", variables.copy, temporary))
    return scopes + [Scope(id(frame.f_globals), "", frame.f_globals.copy) for frame in frames]


def _counters_around_the_loop() -> list[str]:
    """No variable holds the count of an `enumerate` that the `for` itself has made."""

    def wraps_the_loop(counter: Any) -> bool:
        inner = [counter]
        for each in islice(inner, _MOST_WRAPPED):
            if type(each) is GeneratorType:
                if each.gi_frame in frames:
                    return True
            elif type(each) in (tuple, dict) or hasattr(type(each), "__next__"):
                inner += gc.get_referents(each)[:_MOST_WRAPPED]
        return False

    kinds, frames = (enumerate, islice, zip), running_frames()
    found = [type(x) for x in living(kinds.__contains__) if wraps_the_loop(x)]
    names = {kind: f"the count in {kind.__name__}()" for kind in kinds if kind in found}
    if found.count(enumerate) == 1 and any(_source(x).count_is_harmless() for x in _own_frames()):
        names[enumerate] = as_harmless(names[enumerate])
    return list(names.values())
