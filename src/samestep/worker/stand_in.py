"""A second run of the body, with another rank's slots, whose contributions are only hashed.

It is how a restored worker and its witness compute the same work. See `protocol.proofs`.
"""

from typing import Any

from msgspec.structs import replace

from samestep.core.spec import Name, Op
from samestep.core.worker_messages import Go
from samestep.worker.run import Run
from samestep.worker.session import Session
from samestep.worker.tensors import as_array


class OutOfReach(BaseException):
    """Ends the run at the result of a group that this worker is not in."""


class StandIn(Run):
    """It reads the results of `real`, this worker's own run of the same step."""

    def __init__(self, session: Session, real: Run, rank: int) -> None:
        super().__init__(session, Go(0, replace(real.assignment, rank=rank)))
        self.work: dict[str, int] = {}
        self._real = real
        self._reachable = {""}  # The names of groups.

    def contribute(
        self,
        slot: int,
        name: Name,
        value: Any,
        op: Op,
        members: tuple[tuple[int, int], ...],
        leaves: range,
    ) -> None:
        with self._turn:
            own, array = self._real.held, as_array(value)
            if any(max(start, own.start) < min(stop, own.stop) for start, stop in members):
                self._reachable.add(name[0])
            self._hash(slot, name, array)
            self._buffers.pop((array.ctypes.data, array.nbytes), None)

    def wait_for(self, name: Name) -> None:
        if name[0] not in self._reachable:
            raise OutOfReach
        self._real.wait_for(name)

    def result(self, name: Name) -> Any:
        return self._real.result(name)
