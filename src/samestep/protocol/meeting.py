"""The agent's side of its workers' meetings, and the memory that those workers share.

A worker that is gone does not hold a meeting up. But if it goes while the workers are writing to
their memory, the one copy of the state there may be half updated, and so all of them are replaced.
"""

from samestep.core.combine import Bytes
from samestep.core.meeting import Meet, Met
from samestep.protocol.crew import Crew, Seat
from samestep.protocol.ports import MemberPort


class Meetings:
    def __init__(self, port: MemberPort, crew: Crew) -> None:
        self._port, self._crew = port, crew
        self._memory: Bytes | None = None

    def arrive(self, seat: Seat, meet: Meet) -> None:
        seat.meeting = meet
        self.review()

    def review(self) -> None:
        """Call whenever a worker may have gone, since the others may be waiting only for it."""
        expected = [seat for seat in self._crew.seats if seat.in_pass and not seat.exited]
        meets = [seat.meeting for seat in expected if seat.meeting is not None]
        if not meets or len(meets) < len(expected):
            return
        size = max(meet.size for meet in meets)
        fresh = bool(size) and not any(meet.attached for meet in meets)
        if fresh:
            self._memory = None  # First, so that two are never held for nothing.
            self._memory = self._port.allocate(size)
        for index, (seat, meet) in enumerate(zip(expected, meets, strict=True)):
            seat.meeting, seat.writing = None, meet.writing
            memory = self._memory if meet.size and not meet.attached else None
            self._port.workers.send(seat.index, Met(index, len(expected), fresh), memory)
