"""Keeps torch's compilers from making a call's bits depend on the calls that came before it.

Workers differ in how many calls they have made, since they hold different slots and some are new.
"""

import sys
from collections.abc import Callable
from functools import partial
from types import ModuleType
from typing import Any

# The functions that ask for a general kernel, and the modules that still may.
_MARKS = {"mark_dynamic": "torch.export", "maybe_mark_dynamic": "torch."}


def forget_history() -> None:
    dynamo: Any = sys.modules.get("torch._dynamo")
    if dynamo is not None:
        # `torch.compile` makes a general kernel once it has met a second shape, and gives up on a
        # function after a few. Both add in other orders than a shape's own kernel does.
        dynamo.config.automatic_dynamic_shapes = False
        dynamo.config.cache_size_limit = dynamo.config.accumulated_cache_size_limit = 2**31
        if _keep_shapes not in dynamo.callback_handler.start_callbacks:
            _drop_general_kernels(dynamo)
    if (native := sys.modules.get("torch._C")) is not None:
        # TorchScript profiles a function's first call, and runs later ones with other formulas.
        native._jit_set_profiling_mode(False)
        # A function that was optimized before this would still profile each new shape.
        native._jit_set_num_profiled_runs(2**62)


def _drop_general_kernels(dynamo: Any) -> None:
    """Both those made by now and those that are asked for, since the first shape tunes each."""
    handler = dynamo.callback_handler
    starts, ends = [*handler.start_callbacks], [*handler.end_callbacks]
    dynamo.reset()
    handler.start_callbacks += [*starts, _keep_shapes]
    handler.end_callbacks += ends
    for module in list(sys.modules.values()):
        for name, callers in _MARKS.items() if type(module) is ModuleType else ():
            mark: Any = vars(module).get(name)
            if getattr(mark, "__module__", None) == "torch._dynamo.decorators":
                vars(module)[name] = partial(_only_for, callers, mark)


def _only_for(callers: str, mark: Callable[..., None], *arguments: Any, **keywords: Any) -> None:
    if sys._getframe(1).f_globals.get("__name__", "").startswith(callers):
        mark(*arguments, **keywords)


def _keep_shapes(*_: object) -> None:
    """Undoes `dynamic=True`, which sets this anew at each call."""
    sys.modules["torch._dynamo"].config.assume_static_by_default = True
