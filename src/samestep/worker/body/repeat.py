"""A further run of the body, with one slot of another machine, for an audit."""

import traceback
from typing import Any

from numpy.typing import NDArray

from samestep.core.entries import Opinion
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
        self.opinions, self._slot = Opinions(((slot, slot + 1),)), slot

    def report(self, error: Exception | None) -> None:
        """An empty opinion tells the leader that the slot was tried, and in vain."""
        found = self.opinions.finish(is_own=False) if error is None else []
        self._real.repeated += found or [Opinion(self._slot, False, {})]
        if error is not None:
            self._real.errors[self._slot] = _one_line(error)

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


def _one_line(error: Exception) -> str:
    last = traceback.extract_tb(error.__traceback__)[-1]
    what = traceback.format_exception_only(error)[0].strip().partition("\n")[0]
    return ascii(f"{what:.300}, at {last.filename}:{last.lineno}")[1:-1]
