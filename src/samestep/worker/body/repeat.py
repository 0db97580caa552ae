"""A further run of the body, with one slot of another machine, for an audit."""

from typing import Any

from numpy.typing import NDArray

from samestep.core.reduce.spec import Name, Op, Spec
from samestep.state.tensors import as_array, view_of
from samestep.transport.memory import Bytes
from samestep.worker.body.opinions import Opinions
from samestep.worker.body.run import BodyRun
from samestep.worker.body.stand_in import OutOfReach, StandIn
from samestep.worker.session import Session


class Repeat(StandIn):
    """It hashes each contribution where it lies, and so takes none of the machine's room.

    It comes before the worker's own run, and ends at its first wait for a result. To the program
    that is an attempt which was given up, so it spoils nothing that the real run returns.
    """

    def __init__(self, session: Session, real: BodyRun, rank: int, slot: int) -> None:
        super().__init__(session, real, rank, slot)
        self.opinions = Opinions(((slot, slot + 1),))

    def contribute(
        self,
        slot: int,
        name: Name,
        value: Any,
        op: Op,
        members: tuple[tuple[int, int], ...],
        leaves: range,
    ) -> None:
        with self._lock:
            self.check_open()
            self.opinions.add(slot, name, array := as_array(view_of(value)))
            self._buffers.pop((array.ctypes.data, array.nbytes), None)

    def add_leaf(
        self, spec: Spec, slot: int, values: NDArray[Any] | None, own: Bytes | None = None
    ) -> None:
        with self._lock:
            self.check_open()
            if values is not None:
                self.opinions.add(slot, spec.name, values)

    def wait_for(self, name: Name) -> None:
        raise OutOfReach
