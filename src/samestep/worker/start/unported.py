"""Stops a program that would train without samestep, such as an unchanged Lightning script.

Each worker would otherwise train a model of its own to the end, and write over the others' files.
A program counts as unported if none of the code that it has loaded or can be seen to import names
samestep.
"""

import re
import sys
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from types import CodeType
from typing import Any

from samestep.core.errors import UsageError
from samestep.core.remedies import WHOLE_MODELS
from samestep.system.own_code import is_own
from samestep.worker.start.patches import Patches

_PACKAGE = f"{Path(__file__).parents[2]}/"
_TORCHRUNS = re.compile("MASTER_(ADDR|PORT)")
_ADVICE = (
    "samestep does not launch a DDP, Trainer, Accelerate or Lightning script unchanged. Keep its "
    "model, optimizer and data, and replace the call that trains (its own loop, `trainer.train()` "
    "or `trainer.fit()`) with:\n"
    "    with samestep.join(manifest, seed=0, global_batch=32, state=state) as job:\n"
    "        for step, loss in samestep.torch.train(job, model, optimizer, mean_loss): ...\n"
    "Here `state` holds the model and the optimizer, and `mean_loss(part)` returns the loss of a "
    "part's records. Remove `init_process_group` and `Accelerator`. See docs/pytorch.md. "
    "Hugging Face's Trainer needs only `samestep.transformers.TrainerMixin`: see docs/trainer.md"
)


class Unported:
    def __init__(self, calls: Patches, sources: Callable[[], list[bytes]]) -> None:
        """`sources` gives the modules that the script can reach."""
        self._is_ported, self._sources = False, sources
        self._hook: Any = None
        calls.around("torch.distributed.distributed_c10d", "rendezvous", self._meeting)
        calls.around("multiprocessing.process", "BaseProcess.start", self._spawning)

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
        self._require_ported("trains")

    @contextmanager
    def _meeting(self, *_: object) -> Iterator[None]:
        """It may wait for ever, for ranks that nobody starts."""
        self._require_ported("starts torch.distributed")
        yield

    @contextmanager
    def _spawning(self, *_: object) -> Iterator[None]:
        """Nothing could stop the new process from training. A pool's or a loader's does not."""
        caller = sys._getframe(3)  # Past this generator, its `with` and the patch.
        is_torchs = caller.f_globals.get("__name__") == "torch.multiprocessing.spawn"
        if is_torchs or (is_own(caller.f_code) and "torch" in sys.modules):
            self._require_ported("starts processes")
        yield

    def _require_ported(self, deed: str) -> None:
        if self._is_ported:
            return
        # Code that `exec` or `runpy` runs was not loaded as a module.
        codes = [frame.f_code for frame, _ in traceback.walk_stack(sys._getframe())]
        codes = [each for each in codes if not each.co_filename.startswith(_PACKAGE)]
        for source in self._sources():
            with suppress(SyntaxError, ValueError):
                codes += [compile(source, "", "exec")] if b"samestep" in source else []
        if not any(map(_names_samestep, codes)):
            raise UsageError(f"the program {deed} without calling `samestep.join`. {_ADVICE}")
        self._is_ported = True  # The hook stays, since torch may be going through its hooks.


def explained(error: BaseException) -> BaseException:
    """The error, or one with advice if a library could not find the settings of torchrun."""
    modules = {x.f_globals.get("__name__") for x, _ in traceback.walk_tb(error.__traceback__)}
    words = "".join(traceback.format_exception_only(error))
    in_torch = "torch.distributed.rendezvous" in modules
    if isinstance(error, UsageError) or not (in_torch or _TORCHRUNS.search(words)):
        return error
    remedy = WHOLE_MODELS if "torch.distributed.device_mesh" in modules else _ADVICE
    advice = UsageError(f"the program starts torch.distributed, and that failed: {error}. {remedy}")
    return advice.with_traceback(error.__traceback__)


def _names_samestep(code: CodeType) -> bool:
    inner = (each for each in code.co_consts if isinstance(each, CodeType))
    return "samestep" in " ".join(code.co_names) or any(map(_names_samestep, inner))
