"""The barriers of Accelerate and transformers, which would do nothing in a lone process.

Before and after `train` they wait for rank 0. In a pass they cannot, since the process that
replaces a lost rank 0 may never run that pass.
"""

import os
import threading
from typing import Any

from accelerate.state import PartialState
from transformers import TrainingArguments

from samestep.core.messages.barriers import BEFORE_JOIN
from samestep.worker.session import session

_PID = os.getpid()
_stage: int | None = BEFORE_JOIN
_count = 0


def install() -> None:
    PartialState.wait_for_everyone = _wait
    TrainingArguments.main_process_first = _main_process_first


def enter(stage: int | None) -> None:
    """None stands for the training itself."""
    global _stage, _count
    _stage, _count = stage, 0


def _wait(_: Any) -> None:
    global _count
    is_program = os.getpid() == _PID and threading.current_thread() is threading.main_thread()
    if _stage is not None and is_program:
        _count += 1
        session().pass_barrier((_stage, _count))


def _main_process_first(_: Any, local: bool = True, desc: str = "work") -> Any:
    state = PartialState()
    return state.local_main_process_first() if local else state.main_process_first()
