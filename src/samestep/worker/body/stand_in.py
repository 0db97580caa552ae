"""A second run of the body, with another rank's slots, whose contributions are only hashed.

A restored worker proves itself in this way. The digests are compared with those of what the witness
contributed in its one real run. See `protocol.leader.integrity.proofs`.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec.structs import replace

from samestep.core.messages.workers import Go, Slots
from samestep.core.reduce.spec import Name, Op, Spec
from samestep.core.reduce.tree import Span
from samestep.core.reduce.work import Work
from samestep.transport.memory import Bytes
from samestep.worker.body.run import BodyRun
from samestep.worker.body.sorter import Sorter
from samestep.worker.session import Session


class OutOfReach(BaseException):
    """Ends the run when the body asks for a result that it cannot have."""


class StandIn(BodyRun):
    """Runs as `rank`, and reads the results of `real`, this worker's own run of the same step.

    It computes `slot` alone if given, or slot 0 if that is hashed by itself, as with `balance`.
    """

    def __init__(self, session: Session, real: BodyRun, rank: int, slot: int | None = None) -> None:
        if slot is None and (real.assignment.shared is not None or real.assignment.hashes):
            slot = 0
        first = None if slot is None else Slots(0, ((slot, slot + 1),), last=True)
        assignment = replace(real.assignment, rank=rank, hashes=False, duty=None)
        super().__init__(session, Go(0, assignment, first=first))
        self.sent = Work()
        # Packs that differ between slots would be added up otherwise than the witness's were.
        self._sorter = Sorter(real.assignment.step, session.pool, sorts=True)
        self._real, self.grants = real, real.grants
        self._reachable = {""}  # The names of the groups whose results this worker gets.

    def contribute(
        self,
        slot: int,
        name: Name,
        value: Any,
        op: Op,
        members: tuple[tuple[int, int], ...],
        leaves: range,
    ) -> None:
        near = self._real.assignment.shared or self._real.held.spans
        if any(max(a[0], b[0]) < min(a[1], b[1]) for a in near for b in members):
            self._reachable.add(name[0])
        super().contribute(slot, name, value, op, members, leaves)

    def end_packs(self) -> None:
        super().end_packs()
        while self._crossing.leaving:
            self._crossing.pass_on(wait=True)

    def wait_for(self, name: Name) -> None:
        if name[0] not in self._reachable:
            raise OutOfReach
        self._real.wait_for(name)

    def take_messages(self) -> None:
        """They are for the real run."""

    def take_results(self) -> None:
        self._real.take_results()

    def result(self, name: Name, *, lent: bool = False) -> Any:
        return self._real.result(name, lent=lent)

    def _sender(self, spec: Spec, listing: bytes) -> Callable[[Span, Bytes], None]:
        return partial(self.sent.add_sent, spec, listing)
