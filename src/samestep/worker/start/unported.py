"""Stops a program that would train without samestep, such as an unchanged Lightning script.

Each worker would otherwise train a model of its own to the end, and write over the others' files.
A program counts as unported until it loads code that names samestep, or calls `join`.
"""

import sys
import traceback
from pathlib import Path
from types import CodeType
from typing import Any

from samestep.core.errors import UsageError

_PACKAGE = f"{Path(__file__).parents[2]}/"
_ADVICE = (
    "samestep does not launch a DDP, Trainer, Accelerate or Lightning script unchanged. Keep its "
    "model, optimizer and data, and replace the call that trains (its own loop, `trainer.train()` "
    "or `trainer.fit()`) with:\n"
    "    with samestep.join(manifest, seed=0, global_batch=32, state=state) as job:\n"
    "        for step, loss in samestep.torch.train(job, model, optimizer, mean_loss): ...\n"
    "Here `state` holds the model and the optimizer, and `mean_loss(part)` returns the loss of a "
    "part's records. Remove `init_process_group` and `Accelerator`. See docs/pytorch.md"
)


class Unported:
    def __init__(self) -> None:
        self._is_ported = False
        self._hook: Any = None

    def note_loaded(self, name: str, code: CodeType | None) -> None:
        """Call with each module that the program loads, before it runs."""
        if self._is_ported or name.partition(".")[0] == "samestep":
            return
        if code is not None and _names_samestep(code):
            self.note_ported()
        elif self._hook is None:
            # Making an optimizer imports further modules, so this is in time for its first step.
            optimizers = sys.modules.get("torch.optim.optimizer")
            if register := getattr(optimizers, "register_optimizer_step_pre_hook", None):
                self._hook = register(self._before_update)

    def note_ported(self) -> None:
        self._is_ported = True
        if self._hook is not None:
            self._hook.remove()

    def _before_update(self, *_: object) -> None:
        # Code that `exec` or `runpy` runs was not loaded as a module.
        codes = [frame.f_code for frame, _ in traceback.walk_stack(sys._getframe(1))]
        if not any(_names_samestep(x) for x in codes if not x.co_filename.startswith(_PACKAGE)):
            raise UsageError(f"the program trains without calling `samestep.join`. {_ADVICE}")


def explained(error: BaseException) -> BaseException:
    """The error, or one with advice if torch could not find the settings of torchrun."""
    frames = traceback.walk_tb(error.__traceback__)
    if not any(x.f_globals.get("__name__") == "torch.distributed.rendezvous" for x, _ in frames):
        return error
    advice = UsageError(
        f"the program starts torch.distributed, and that failed: {error}. {_ADVICE}"
    )
    return advice.with_traceback(error.__traceback__)


def _names_samestep(code: CodeType) -> bool:
    inner = (each for each in code.co_consts if isinstance(each, CodeType))
    return "samestep" in " ".join(code.co_names) or any(map(_names_samestep, inner))
