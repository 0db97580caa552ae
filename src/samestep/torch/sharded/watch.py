"""Shows, in every update, that a `step` gives a tensor alone what it would give it among all.

A replica has one parameter of many. Its code can tell that only from its lists of parameters and
from its `state`. So those may be gone through only by one of torch's own steps, or by a plain `for`
loop whose round leaves all else as it was. Each holder checks that for its own tensors. Among all,
every round would then begin as it does here. See journal/other-optimizers.md.
"""

import inspect
import sys
from collections.abc import Callable, Iterator
from functools import cache
from types import FrameType
from typing import Any, NoReturn

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from samestep.core.errors import UsageError
from samestep.torch.sharded.known import WHOLE
from samestep.torch.sharded.loops import carried
from samestep.torch.sharded.replica import BY_PARAMETER, Replica, StandIn, cannot_divide, difference
from samestep.torch.sharded.variables import named_by
from samestep.torch.shared.rules import ELEMENTWISE, torchs_step

# What may be asked of any parameter, since a step does not change it.
_FORM = {"shape", "size", "ndim", "dim", "numel", "dtype", "requires_grad", "__hash__", "__len__"}
_TORCHAOS = "torchao.optim.adam"
_BASES = torch.optim.Optimizer.__module__, "builtins"


def is_vetted(kind: type) -> bool:
    """One of torchao's Adams, with nothing changed but its constructor."""
    added = (vars(x) for x in kind.__mro__ if x.__module__ not in (_TORCHAOS, *_BASES))
    methods = [x for each in added for name, x in each.items() if name != "__init__"]
    wrappers = (inspect.unwrap(x).__module__ for x in methods if inspect.isroutine(x))
    return _TORCHAOS in (x.__module__ for x in kind.__mro__) and {*wrappers} <= {_TORCHAOS}


class Watch(TorchFunctionMode):
    def __init__(self, replica: Replica, *, is_one_of_many: bool) -> None:
        super().__init__()
        self._replica, self._is_one_of_many = replica, is_one_of_many
        self._refusal: UsageError | None = None
        self._is_in_round = False
        twins = (x for group in replica.optimizer.param_groups for x in group["params"])
        self.twin = next(twins, None)
        # A holder skips a tensor that has no gradient, so `step` must leave that alone too.
        self.idle = self.twin if self.twin is not None and self.twin.grad is None else None

    def step(self) -> None:
        own: Any = self._replica.optimizer
        before = self._outside()
        lists = [(x, key, x[key]) for x in own.param_groups for key in x.keys() & BY_PARAMETER]
        state = own.state
        if self._is_one_of_many:
            for group, key, members in lists:
                group[key] = _Members(self, members)
        own.state = _State(self, state) if self._is_one_of_many or self.idle is not None else state
        try:
            with self:
                self._replica.step()
        finally:
            own.state = state
            for group, key, members in lists:
                group[key] = members
            if self._refusal:  # Even if `step` has caught it.
                raise self._refusal
        if self._is_in_round:
            self.refuse("its step leaves a loop over its parameters early")
        if changed := difference(before, self._outside()):
            self.refuse(f"its step changes {changed}", is_coupling=False)
        if self.idle is not None and self.idle.grad is not None:
            self.refuse_idle()

    def refuse(self, why: str, *, is_coupling: bool = True) -> NoReturn:
        own, has_many = self._replica.optimizer, self._is_one_of_many and is_coupling
        self._refusal = self._refusal or cannot_divide(own, why, has_many=has_many)
        raise self._refusal

    def refuse_idle(self) -> NoReturn:
        name = self._replica.name_of(self.idle)
        why = f"{name!r} has no gradient in this step, and would still be updated"
        self.refuse(why, is_coupling=False)

    def __torch_function__(
        self, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None
    ) -> Any:
        if not torch.compiler.is_compiling():
            for each in _arguments(args, kwargs):
                if id(each) in self._replica.names or (each is self.idle and each is not None):
                    self._check_use(each, func)
        return func(*args, **kwargs or {})

    def _check_use(self, parameter: Tensor, func: Any) -> None:
        name = getattr(func, "__name__", None)
        name = func.__self__.__name__ if name in ("__get__", "__set__") else name
        if name in _FORM:
            return
        if parameter is not self.idle:
            name = self._replica.name_of(parameter)
            self.refuse(f"its step uses {name!r} while it updates another tensor")
        if name != "grad":
            self.refuse_idle()

    def rounds(self, members: list[Any], frame: FrameType) -> Iterator[Any]:
        """For the code in `frame`, which asks for an iterator."""
        if self._is_in_round:
            self.refuse("its step goes through its parameters inside a loop over them")
        if _is_torchs(frame):
            return iter(members)
        if (names := carried(frame.f_code, frame.f_lasti)) is None:
            self.refuse_list(frame)
        return self._rounds(members, frame, names)

    def refuse_list(self, frame: FrameType) -> NoReturn:
        what = "its step uses all its parameters at once"
        self.refuse(f"{what} ({frame.f_code.co_filename}, line {frame.f_lineno})")

    def _rounds(self, members: list[Any], frame: FrameType, names: frozenset[str]) -> Iterator[Any]:
        def values() -> dict[str, object]:
            plain, variables = self._replica.plain, frame.f_locals
            found = {f"variable {x!r}": plain(variables[x]) for x in names if x in variables}
            return found | self._replica.settings() | self._outside()

        for each in members:
            before, self._is_in_round = values(), True
            yield each
            self._is_in_round = False
            if changed := difference(before, values()):
                self.refuse(f"updating {self._replica.name_of(self.twin)!r} changes its {changed}")

    def _outside(self) -> dict[str, object]:
        own = self._replica.optimizer
        found = named_by(type(own), vars(own)).items()
        return {f"variable {x}": self._replica.plain(y, outside=x) for x, y in found}


class _Members(StandIn):
    """Stands for a group's list."""

    def __init__(self, watch: Watch, members: list[Any]) -> None:
        self._watch, self._members = watch, members

    def __iter__(self) -> Iterator[Any]:
        return self._watch.rounds(self._members, sys._getframe(1))

    def _whole(self, *_: object) -> NoReturn:
        self._watch.refuse_list(sys._getframe(1))

    __len__ = __getitem__ = __contains__ = __getattr__ = __add__ = __radd__ = _whole


class _State(StandIn):
    """Stands for the optimizer's `state`, and gives out only what all holders agree on."""

    def __init__(self, watch: Watch, state: dict[Any, Any]) -> None:
        self._watch, self._entries = watch, state

    def __getattr__(self, name: str) -> Callable[..., Any]:
        if name not in ("get", "setdefault", "pop"):
            self._watch.refuse_list(sys._getframe(1))
        return lambda key, *rest: getattr(self._for(key), name)(key, *rest)

    def __getitem__(self, key: Any) -> Any:
        return self._for(key)[key]

    def __setitem__(self, key: Any, value: Any) -> None:
        self._for(key)[key] = value

    def __contains__(self, key: Any) -> bool:
        return key in self._for(key)

    def _for(self, key: Any) -> dict[Any, Any]:
        if isinstance(key, Tensor) and key is self._watch.idle:
            self._watch.refuse_idle()
        if isinstance(key, Tensor) and key is not self._watch.twin:
            self._watch.refuse("its step uses one tensor's state while it updates another")
        return self._entries

    def _whole(self) -> NoReturn:
        self._watch.refuse_list(sys._getframe(1))

    __len__ = __iter__ = _whole


def _arguments(args: tuple[Any, ...], kwargs: dict[str, Any] | None) -> list[Any]:
    is_flat = not kwargs and not any(isinstance(each, list | tuple) for each in args)
    return list(args) if is_flat else tree_leaves((args, kwargs))


def _is_torchs(frame: FrameType | None) -> bool:
    """Whether only torch's code lies between there and a `step` that is known to be per tensor."""
    while frame and frame.f_globals.get("__name__", "").startswith("torch."):
        if frame.f_code in _known_steps():
            return True
        frame = frame.f_back
    return False


@cache
def _known_steps() -> set[Any]:
    return {step.__code__ for step in map(torchs_step, (*ELEMENTWISE, *WHOLE)) if step}
