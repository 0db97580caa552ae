"""Names the data that the program carries from one pass of its loop to the next, outside the state.

A *scope* is a set of named values: a running function's variables, a module's globals, or the
attributes of an object or a class. The scopes that the program's own code can reach are sampled now
and then, and a name whose data has changed is reported. Nothing judges what the data is for.
"""

import gc
from collections import deque
from contextlib import suppress
from itertools import islice
from types import GeneratorType
from typing import Any

from samestep.state.outside.frames import running_frames, temporaries, variables_of
from samestep.state.outside.samples import Sample, Sampler, Scope
from samestep.state.outside.saved import Saved
from samestep.system.own_code import is_own

_MOST_NAMED = 8
_MOST_NAMES_IN_A_SCOPE = 1000
_MOST_VALUES = 20_000  # A look begins no further scope once it has sampled so many.


class Carried:
    """Make it while the program's loop waits for its first step."""

    def __init__(self, values: dict[Any, Any]) -> None:
        self._values, self._names = values, _counters_around_the_loop()
        # By scope, the first sample under each name. It is None for a value that was not sampled.
        self._first: dict[int, dict[str, Sample | None]] = {}
        self._chances = 0
        self.look(surely=True)

    @property
    def names(self) -> tuple[str, ...]:
        return tuple(sorted(self._names[:_MOST_NAMED]))

    def look(self, *, surely: bool) -> None:
        """Call while the loop waits for a step. It looks at once, or ever more seldom.

        That is four times while the number of calls doubles, so ranks look in the same steps.
        """
        self._chances += 1
        gap = 1 << (self._chances // 8).bit_length()
        if len(self._names) < _MOST_NAMED and (surely or self._chances % gap == 0):
            self._look()

    def _look(self) -> None:
        saved, scopes, seen = Saved(self._values), deque(_running_scopes()), set()
        sampler = Sampler(saved, scopes)
        scopes.append(Scope(id(self._values), "", saved.code.copy))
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
        for key, value in list(islice(scope.read().items(), _MOST_NAMES_IN_A_SCOPE)):
            name = scope.prefix + key
            if not (key in now or key.startswith("__") or name in self._names):
                now[key] = None
                with suppress(Exception):
                    now[key] = sampler.sample(value, name)
        first = self._first.setdefault(scope.id, now)
        for key, sample in now.items():
            if (old := first.get(key, Sample(set(), set()))) is None:
                first[key] = sample
            elif sample and sample.differs_from(old):
                self._names.append(scope.prefix + key)


def _running_scopes() -> list[Scope]:
    frames = [frame for frame in running_frames() if is_own(frame.f_code)]
    scopes = []
    for frame in frames:
        code, variables = frame.f_code, variables_of(frame) or {}
        owner = frame.f_globals if code.co_name == "<module>" else code
        scopes.append(Scope(id(owner), "", variables.copy, temporaries(code, frame.f_lasti)))
    return scopes + [Scope(id(frame.f_globals), "", frame.f_globals.copy) for frame in frames]


def _counters_around_the_loop() -> list[str]:
    """No variable holds the count of an `enumerate` that the `for` itself has made."""

    def wraps_the_loop(counter: Any) -> bool:
        inner = gc.get_referents(counter)
        inner += gc.get_referents(*(each for each in inner if type(each) is tuple))
        return any(type(each) is GeneratorType and each.gi_running for each in inner)

    kinds = enumerate, islice, zip
    found = {type(x) for x in gc.get_objects() if type(x) in kinds and wraps_the_loop(x)}
    return [f"the count in {kind.__name__}()" for kind in kinds if kind in found]
