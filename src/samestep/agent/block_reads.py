"""Reads single blocks of one checkpoint, a few at a time."""

from collections import deque
from collections.abc import Callable
from functools import partial
from threading import Lock
from typing import NamedTuple

import numpy as np

from samestep.agent.shelf import File, Shelf
from samestep.core.blocks import Block
from samestep.core.listing import Listing
from samestep.storage.block_files import STORE_THREADS
from samestep.storage.checkpoint_reader import CheckpointReader
from samestep.storage.checkpoints import Checkpoints
from samestep.transport.memory import Bytes


class BlockRead(NamedTuple):
    block: Block
    offset: int
    into: Bytes
    then: Callable[[bool], None]


class BlockReads:
    """Once a read has failed, so do all the others. A later try needs a new one of these."""

    def __init__(self, shelf: Shelf, file: File) -> None:
        self._shelf, self._file, self._store = shelf, file, shelf.watched()
        self._waiting: deque[BlockRead] = deque()
        self._running, self._has_failed = 0, False
        self._reader: CheckpointReader | None = None
        self._opening = Lock()

    @property
    def is_over(self) -> bool:
        return self._has_failed or not self._running

    def add(self, read: BlockRead) -> None:
        self._waiting.append(read)
        self._start()

    def _start(self) -> None:
        while self._waiting and self._running < STORE_THREADS:
            read, copying = self._waiting.popleft(), Lock()
            self._running += 1
            work, then = partial(self._read, read, copying), partial(self._ended, read, copying)
            self._shelf.read(self._file, work, then, self._store)

    def _read(self, read: BlockRead, copying: Lock, store: Checkpoints) -> bool:
        with self._opening:
            self._reader = self._reader or store.open(*self._file, Listing(()))
        data = np.empty(read.block.size, np.uint8)
        self._reader.read_block(read.block, read.offset, data)
        with copying:  # The memory may have another use once the read has been given up.
            if not self._has_failed:
                read.into[:] = data
            return not self._has_failed

    def _ended(self, read: BlockRead, copying: Lock, is_read: bool | None) -> None:
        with copying:
            self._has_failed |= not is_read
        read.then(bool(is_read))
        self._running -= 1
        while self._has_failed and self._waiting:
            self._waiting.popleft().then(False)
        self._start()
