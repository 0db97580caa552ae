"""The agent's side of its workers' meetings. It passes each worker's note to all of them.

A worker that is gone does not hold a meeting up. But if it goes while the workers are writing to
the memory that they share, the one copy of the state there may be half updated. Then the others
are never let go, and `LocalWorkers.replace` replaces them all.
"""

from samestep.core.messages.meeting import Meet, Met
from samestep.core.reduce.combine import Bytes
from samestep.protocol.member.local_workers import LocalWorkers, Worker
from samestep.protocol.ports import MemberPort


class Meetings:
    def __init__(self, port: MemberPort, local_workers: LocalWorkers) -> None:
        self._port, self._local_workers = port, local_workers
        self._brought: tuple[Worker, Bytes] | None = None

    def arrive(self, seat: Worker, meet: Meet, memory: Bytes) -> None:
        seat.meeting = meet
        if memory.size:
            self._brought = seat, memory
        self.review()

    def review(self) -> None:
        """Call whenever a worker may have gone, since the others may be waiting only for it."""
        seats = self._local_workers.seats
        expected = [seat for seat in seats if seat.writing or (seat.in_pass and not seat.exited)]
        meets = [seat.meeting for seat in expected if seat.meeting is not None]
        if len(meets) < len(expected):
            return
        (bringer, memory), self._brought = self._brought or (None, None), None
        if not any(seat is bringer for seat in expected):
            memory = None
        notes, writing = tuple(meet.note for meet in meets), all(meet.writing for meet in meets)
        for index, seat in enumerate(expected):
            seat.meeting, seat.writing = None, writing
            met = Met(notes, index, writing)
            self._port.workers.send(seat.index, met, None if seat is bringer else memory)
