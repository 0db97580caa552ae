"""Keeps torch's compilers from making a call's bits depend on the calls that came before it.

Workers differ in how many calls they have made, since they hold different slots and some are new.
"""

import sys
from typing import Any


def forget_history() -> None:
    dynamo: Any = sys.modules.get("torch._dynamo")
    if dynamo is not None:
        # `torch.compile` makes a general kernel once it has met a second shape, and gives up on a
        # function after a few. Both add in other orders than a shape's own kernel does.
        dynamo.config.automatic_dynamic_shapes = False
        dynamo.config.cache_size_limit = dynamo.config.accumulated_cache_size_limit = 2**31
        if _keep_shapes not in dynamo.callback_handler.start_callbacks:
            dynamo.reset()  # It may have made general kernels by now.
            # A general kernel that is asked for is no better: the first shape tunes it.
            dynamo.on_compile_start(_keep_shapes)
            dynamo.mark_dynamic = lambda *_, **__: None
    if (native := sys.modules.get("torch._C")) is not None:
        # TorchScript profiles a function's first call, and runs later ones with other formulas.
        native._jit_set_profiling_mode(False)
        # A function that was optimized before this would still profile each new shape.
        native._jit_set_num_profiled_runs(2**62)


def _keep_shapes(*_: object) -> None:
    """Undoes `dynamic=True`, which sets this anew at each call."""
    sys.modules["torch._dynamo"].config.assume_static_by_default = True
