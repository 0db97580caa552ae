"""Stops a job in which training changes an object that the state does not reach.

A restarted worker would begin such an object afresh. Digests show that only once it affects a
result, which for a lowered learning rate or a patience counter may be never.

The rule covers each live object that has `state_dict` and `load_state_dict`, and each parameter of
the job's optimizers. It leaves out what does not feed back into training: metrics, data loaders,
and a model that is trained on its own, such as a probe.
"""

import gc
import traceback
import weakref
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from functools import cache
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds

from samestep.core.errors import UsageError
from samestep.state.contents import parts
from samestep.state.digest import array_digest
from samestep.state.tensors import is_module, is_optimizer, is_sparse, is_tensor, parameters_of
from samestep.state.tree import CONTAINERS, Flattener, array_of, is_array, is_stateful
from samestep.system.own_code import is_own

Leaf = tuple[Any, Any]  # The last key on the way to a value, and the value or its digest.


class Guard:
    def __init__(self, values: dict[Any, Any]) -> None:
        self._values = values
        # By id, each object's values when it was first seen. They become None once the object needs
        # no more watching, for example because the program copies its values into the state.
        self._seen: dict[int, tuple[weakref.ref[Any], Counter[Leaf] | None]] = {}
        self._begun = False
        self.check()
        self._begun = True

    def exempt_scratch_models(self) -> None:
        """Stops watching each model that the step's body has changed. Call after the first body.

        The body uses such a model as scratch space. If the results depended on what it held before,
        a restored worker's proof, which recomputes another rank's work, would show that at once.
        """
        watched = [ref() for ref, first in self._seen.values() if first is not None]
        if models := list(filter(is_module, watched)):
            saved = _Saved(self._values, [])
            for model in models:
                ref, first = self._seen[id(model)]
                if saved.leaves_outside(model) != first:
                    self._seen[id(model)] = ref, None

    def check(self) -> None:
        """Raises `UsageError` for an object that has changed since the first check that saw it."""
        if not (live := _live_objects()):
            return
        saved = _Saved(self._values, live)
        outside = [each for each in live if id(each) not in saved.objects]
        outside += [
            x for each in saved.optimizers for x in parameters_of(each) if not saved.holds(x)
        ]
        self._seen = {key: seen for key, seen in self._seen.items() if seen[0]() is not None}
        for each in outside:
            if saved.is_exempt(each):
                continue
            if id(each) not in self._seen:
                if self._begun and is_optimizer(each) and any(each.state.values()):
                    raise _left_out(each)  # It was made during training, and has changed already.
                # An object with `__slots__` may allow no weak reference. It is skipped, since a
                # later object could get the same id.
                with suppress(TypeError):
                    self._seen[id(each)] = weakref.ref(each), saved.leaves_outside(each)
                continue
            if saved.lacks_the_only_scheduler(each):
                raise _left_out(each)
            first = self._seen[id(each)][1]
            if first is not None and (changed := saved.leaves_outside(each) - first):
                if not saved.keeps(each, changed):
                    raise _left_out(each)
                self._seen[id(each)] = weakref.ref(each), None


class _Saved:
    """What a snapshot of the state reaches, through the program's own wrappers too."""

    def __init__(self, values: dict[Any, Any], live: list[Any]) -> None:
        self._values, self._live = values, live
        flattener = Flattener()
        self.objects: set[int] = set()
        with ExitStack() as undo:
            for each in live:
                self._note_next_call(each, undo)
            flattener.flatten(values, "")
        self._arrays = flattener.arrays  # This keeps their addresses from being reused.
        self._spans = [byte_bounds(array) for array in flattener.arrays.values()]
        self._starts = {start for start, _ in self._spans}
        optimizers = list(filter(is_optimizer, live))
        kept = [each for each in optimizers if id(each) in self.objects]
        self.objects |= {id(x) for x in optimizers for each in kept if _is_part_of(x, each)}
        self.optimizers = [
            each
            for each in optimizers
            if id(each) in self.objects or any(map(self.holds, parameters_of(each)))
        ]
        self._trained = {id(x) for each in self.optimizers for x in parameters_of(each)}
        self._optimized = {id(x) for each in optimizers for x in parameters_of(each)}

    def _note_next_call(self, watched: Any, undo: ExitStack) -> None:
        """Wraps the object's `state_dict` for one call, to learn whether a snapshot reaches it."""
        own = getattr(watched, "__dict__", {})

        def state_dict(*arguments: Any, **keywords: Any) -> Any:
            self.objects.add(id(watched))
            # Remove the wrapper first, or a scheduler's `state_dict` would include it.
            own.pop("state_dict", None)
            return watched.state_dict(*arguments, **keywords)

        if "state_dict" not in own:
            own["state_dict"] = state_dict
            undo.callback(own.pop, "state_dict", None)

    def holds(self, value: Any) -> bool:
        """Whether this array or tensor begins in memory that a snapshot saves."""
        if is_sparse(value):
            value = value._values()
        address = value.data_ptr() if is_tensor(value) else value.ctypes.data
        return address in self._starts or any(low <= address < high for low, high in self._spans)

    def is_exempt(self, value: Any) -> bool:
        """Whether the object may change outside the state, since training does not depend on it."""
        if is_tensor(value):
            return False
        if getattr(value, "samestep_scratch", False) or _is_metric(value):
            return True
        if is_optimizer(value):
            # An SGD with no state and no scheduler is exempt, since the program may compute its
            # learning rate from the step. If it does not, a restored worker fails its proof.
            scheduled = any(
                vars(x).get("optimizer") is value for x in self._live if hasattr(x, "last_epoch")
            )
            return value not in self.optimizers or not (scheduled or any(value.state.values()))
        if is_module(value):
            own = list(value.parameters())
            trains = any(x.grad is not None or id(x) in self._optimized for x in own)
            return trains and not any(id(x) in self._trained for x in own)
        inner = [x for part in parts(value) if is_optimizer(x := part.get()) or is_module(x)]
        apart = [id(each) not in self.objects and self.is_exempt(each) for each in inner]
        return hasattr(value, "__iter__") or (bool(apart) and all(apart))

    def lacks_the_only_scheduler(self, value: Any) -> bool:
        """Whether this is a learning-rate scheduler, and the state holds no scheduler at all.

        It is refused without waiting for a change, which may come only after the first epoch.
        """
        step = getattr(getattr(value, "optimizer", None), "step", None)
        is_scheduler = hasattr(value, "last_epoch") and hasattr(step, "_wrapped_by_lr_sched")
        return is_scheduler and not any("last_epoch" in str(key) for key, _ in self._all_leaves())

    def leaves_outside(self, value: Any) -> Counter[Leaf]:
        """The object's values, less the arrays that the state holds too."""
        return Counter(self._leaves(value, None, skip_held=True))

    def keeps(self, value: Any, changed: Counter[Leaf]) -> bool:
        """Whether the program copies into the state, by hand, something that has changed."""
        copies = Counter(self._all_leaves())
        for each in self._live:
            if id(each) in self.objects and _is_from_torch(each):
                copies -= Counter(self._leaves(each, None, skip_held=False))
        rates = {found for _, found in copies if type(found) is float}
        return any(
            leaf in copies or (type(leaf[1]) is float and leaf[1] in rates) for leaf in changed
        )

    def _all_leaves(self) -> Iterator[Leaf]:
        return self._leaves(self._values, None, skip_held=False)

    def _leaves(self, value: Any, key: Any, *, skip_held: bool) -> Iterator[Leaf]:
        if is_stateful(value):
            try:
                value = value.state_dict()
            except Exception:  # An object outside the state need not be ready to be saved.
                return
        if type(value) in CONTAINERS:
            items = value.items() if isinstance(value, dict) else ((key, item) for item in value)
            for inner, item in items:
                yield from self._leaves(item, inner, skip_held=skip_held)
        elif is_array(value):
            with suppress(UsageError):
                array = array_of(value, "")
                if not (skip_held and self.holds(array)):
                    yield key, array_digest(array)
        elif isinstance(value, int | float | str | np.generic):
            yield key, value if value == value else "nan"


def _live_objects() -> list[Any]:
    """All live objects that have a `state_dict`, except modules inside other modules."""
    everything = gc.get_objects()
    kinds = {kind for kind in set(map(type, everything)) if _is_stateful_class(kind)}
    found = [each for each in everything if type(each) in kinds] if kinds else []
    inner = {
        id(x) for each in filter(is_module, found) for x in vars(each).get("_modules", {}).values()
    }
    return [each for each in found if id(each) not in inner]


@cache
def _is_stateful_class(kind: type) -> bool:
    names = ("state_dict", "load_state_dict")
    return all(any(name in vars(base) for base in kind.__mro__) for name in names)


def _is_metric(value: Any) -> bool:
    """Whether it looks like a metric, by its class's name or the methods that metrics have."""
    kind = type(value)
    named = any(word in base.__name__ for base in kind.__mro__ for word in ("Metric", "Meter"))
    return named or hasattr(kind, "compute") or (hasattr(kind, "update") and hasattr(kind, "reset"))


def _is_from_torch(value: Any) -> bool:
    return any(base.__module__.startswith("torch.") for base in type(value).__mro__)


def _is_part_of(inner: Any, outer: Any) -> bool:
    """Whether saving the optimizer `outer` also saves `inner`, whose groups and state it shares."""
    no_state_apart = inner.state is outer.state or not any(inner.state.values())
    return inner.param_groups is outer.param_groups and no_state_apart


def _variable_of(value: Any) -> str | None:
    """The name of a variable that holds the value in the program's running code, if any does."""
    frames = (frame for frame, _ in traceback.walk_stack(None) if is_own(frame.f_code))
    scopes = (scope for frame in frames for scope in (frame.f_locals, frame.f_globals))
    return next((name for scope in scopes for name, x in scope.items() if x is value), None)


def _left_out(value: Any) -> UsageError:
    if is_tensor(value):
        what, key = f"a parameter of shape {list(value.shape)}", "parameter"
    elif is_optimizer(value):
        what, key = f"the {type(value).__name__} optimizer", "optimizer"
    else:
        what, key = f"the {type(value).__name__}", "model" if is_module(value) else "name"
        if hasattr(value, "last_epoch"):
            key = "scheduler"
    key = _variable_of(value) or key
    hint = (
        ""
        if is_tensor(value)
        else (
            ". If training never depends on what it held at an earlier step, set its attribute "
            "samestep_scratch = True instead"
        )
    )
    return UsageError(
        f"{what} is not in the job's state, but changes during training, so a restarted worker "
        f'would begin it afresh; add it, as in join(..., state={{..., "{key}": {key}}}){hint}'
    )
