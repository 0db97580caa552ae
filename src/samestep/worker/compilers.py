"""Keeps torch's compilers from making a call's bits depend on the calls that came before it.

Workers differ in how many calls they have made, since they hold different slots and some are new.
"""

import sys
from typing import Any


def forget_history() -> None:
    dynamo: Any = sys.modules.get("torch._dynamo.config")
    if dynamo is not None:
        # `torch.compile` makes a general kernel once it has met a second shape, and gives up on a
        # function after a few. Both add in other orders than a shape's own kernel does.
        dynamo.automatic_dynamic_shapes = False
        dynamo.cache_size_limit = dynamo.accumulated_cache_size_limit = 2**31
    if (native := sys.modules.get("torch._C")) is not None:
        # TorchScript profiles a function's first call, and runs later ones with other formulas.
        native._jit_set_profiling_mode(False)
        # A function that was optimized before this would still profile each new shape.
        native._jit_set_num_profiled_runs(2**62)
