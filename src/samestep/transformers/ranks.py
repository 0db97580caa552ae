"""Accelerate takes each worker for a lone process, which has the worker's rank.

It would otherwise find a rank in the environment, and start `torch.distributed`. With the rank,
`is_world_process_zero` and `save_model` act on one worker, as they do under DDP.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from functools import wraps
from types import SimpleNamespace
from typing import Any

from accelerate.data_loader import DataLoaderDispatcher
from accelerate.state import PartialState
from transformers import TrainingArguments

from samestep.worker.start.program import Program

# Accelerate takes any of these as a sign that it has peers.
_SIGNS = "LOCAL_RANK", "WORLD_SIZE", "PMI_SIZE", "OMPI_COMM_WORLD_SIZE", "MV2_COMM_WORLD_SIZE"


def keep_accelerate_alone() -> None:
    """Under another launcher it does nothing, so the stock Trainer still works there."""
    if Program.running is None:
        return
    stock = PartialState.__init__

    @wraps(stock)
    def alone(self: Any, *arguments: Any, **options: Any) -> None:
        if PartialState._shared_state:
            stock(self, *arguments, **options)
            return
        hidden = {name: os.environ.pop(name) for name in _SIGNS if name in os.environ}
        try:
            stock(self, *arguments, **options | {"backend": None})
        finally:
            os.environ.update(hidden)
        self.process_index = int(os.environ.get("RANK", 0))
        self.local_process_index = int(hidden.get("LOCAL_RANK", 0))

    PartialState.__init__ = alone
    _read_streams_on_every_rank()
    TrainingArguments.main_process_first = _main_process_first
    if PartialState._shared_state:  # The program made its arguments first.
        PartialState().process_index = int(os.environ.get("RANK", 0))
        PartialState().local_process_index = int(os.environ.get("LOCAL_RANK", 0))


def _main_process_first(_: Any, local: bool = True, desc: str = "work") -> Any:
    """The stock one does nothing in a lone process. See `worker.start.barriers` for these."""
    state = PartialState()
    return state.local_main_process_first() if local else state.main_process_first()


def _read_streams_on_every_rank() -> None:
    """Accelerate's loader of a stream reads only on rank 0, which sends to its peers."""
    stock = DataLoaderDispatcher.__init__

    @wraps(stock)
    def alone(self: Any, *arguments: Any, **options: Any) -> None:
        stock(self, *arguments, **options)
        self.state = SimpleNamespace(**vars(self.state) | {"process_index": 0})

    DataLoaderDispatcher.__init__ = alone


def follow(trainer: Any, rank: int) -> None:
    """A resize may change a worker's rank."""
    PartialState().process_index = rank
    trainer.state.is_world_process_zero = trainer.is_world_process_zero()


@contextmanager
def as_rank_zero(trainer: Any) -> Iterator[None]:
    process, state = PartialState(), trainer.state
    ranks = process.process_index, process.local_process_index
    firsts = state.is_world_process_zero, state.is_local_process_zero
    process.process_index = process.local_process_index = 0
    state.is_world_process_zero = state.is_local_process_zero = True
    try:
        yield
    finally:
        process.process_index, process.local_process_index = ranks
        state.is_world_process_zero, state.is_local_process_zero = firsts
