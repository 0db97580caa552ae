"""Lets the agent read a sharded job's state while the worker computes, so that it is never copied.

A step function may change the state for a moment. A checkpoint then waits until it is put back. A
new worker cannot, since the step function may be waiting for that one's slots. So its loan ends,
which costs a retry, and this worker gives its later donations before it computes.
"""

import socket
import time
from threading import Event, Lock, Thread

import numpy as np

from samestep.core.reduce.combine import Bytes
from samestep.state.lent_blocks import LentBlocks
from samestep.transport.loans import LoanSocket

_LOOK_S = 0.02  # Between two looks at a block that has changed.
_QUIET_S = 1.0  # If nobody has asked for so long, a donation is probably over.


class _Loan:
    def __init__(self, blocks: LentBlocks, sock: socket.socket, *, is_donation: bool) -> None:
        self.is_donation, self.has_met_change = is_donation, False
        self._blocks: LentBlocks | None = blocks
        self._socket, self._sizes = LoanSocket(sock), [each.size for each in blocks.blocks]
        self._in_hand, self._is_over, self._asked_at = Lock(), Event(), time.monotonic()
        Thread(target=self._serve, name="samestep-loan", daemon=True).start()

    def end(self) -> None:
        """Waits for the copy in hand. After that, nothing here refers to the program's arrays."""
        with self._in_hand:
            self._blocks = None
        self._is_over.set()
        self._socket.end()

    def await_quiet(self, quiet_s: float) -> None:
        while (left_s := self._asked_at + quiet_s - time.monotonic()) > 0:
            if self._is_over.wait(left_s):
                return

    def _serve(self) -> None:
        staging = np.empty(max(self._sizes), np.uint8)
        try:
            for index in self._socket.requests():
                self._asked_at, data = time.monotonic(), staging[: self._sizes[index]]
                while not self._copy(index, data):
                    if self.is_donation or self._is_over.wait(_LOOK_S):
                        return
                self._socket.send(data)
        finally:
            self.end()
            self._socket.close()

    def _copy(self, index: int, into: Bytes) -> bool:
        with self._in_hand:
            if self._blocks is None:
                return False
            is_right = self._blocks.copy(index, into)
            self.has_met_change |= not is_right
            return is_right


class Lending:
    def __init__(self) -> None:
        self._loans: list[_Loan] = []
        self._spoilt = 0  # How many earlier steps' donations met a change.

    def lend(self, blocks: LentBlocks, *, is_donation: bool) -> socket.socket:
        """Returns the agent's end."""
        ours, theirs = socket.socketpair()
        self._loans.append(_Loan(blocks, ours, is_donation=is_donation))
        return theirs

    def give_first_if_need_be(self) -> None:
        """Call before the step function may go on. Each failure doubles the patience."""
        if failures := self._spoilt + self._failures:
            self.await_donations(_QUIET_S * 2 ** (failures - 1))

    def await_donations(self, quiet_s: float = _QUIET_S) -> None:
        for loan in self._loans:
            if loan.is_donation:
                loan.await_quiet(quiet_s)

    def end(self) -> None:
        """Call before the state moves on."""
        self._spoilt += self._failures
        while self._loans:
            self._loans.pop().end()

    @property
    def _failures(self) -> int:
        return sum(each.is_donation and each.has_met_change for each in self._loans)
