"""The agent's side of a meeting, at which a machine's workers wait for each other in the loop.

They meet in order to share the work of an update. When all have come, each gets everyone's notes.

A worker that is gone does not hold a meeting up. But if it goes while the workers are writing to
the memory that they share, the one copy of the state there may be half updated. Then the others
are never let go, and `LocalWorkers.replace` replaces them all.
"""

from samestep.core.messages.meeting import Meet, Met
from samestep.core.reduce.combine import Bytes
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.worker import Worker
from samestep.protocol.ports import MemberPort


class Meetings:
    def __init__(self, port: MemberPort, local_workers: LocalWorkers) -> None:
        self._port, self._local_workers = port, local_workers
        self._brought: tuple[Worker, Bytes] | None = None
        self._called = False  # Whether any worker has come since the last meeting ended.

    def arrive(self, worker: Worker, meet: Meet, memory: Bytes) -> None:
        if worker.alone:
            self._port.workers.send(worker.local_rank, Met((), 0, writing=False))
            return
        worker.begin_meeting(meet)
        self._called = True
        if memory.size:
            self._brought = worker, memory
        self.review()

    def review(self) -> None:
        """Ends the meeting if nobody is missing. Call it whenever a worker may have gone."""
        if not self._called:  # The usual case, which every step of most programs goes through.
            return
        workers = self._local_workers.all
        expected = [
            each
            for each in workers
            if each.writing or (each.in_pass and not each.exited and not each.alone)
        ]
        meets = [worker.meeting for worker in expected if worker.meeting is not None]
        if len(meets) < len(expected):
            return
        self._called = False
        (bringer, memory), self._brought = self._brought or (None, None), None
        if not any(worker is bringer for worker in expected):
            memory = None
        notes, writing = tuple(meet.note for meet in meets), all(meet.writing for meet in meets)
        for index, worker in enumerate(expected):
            worker.end_meeting(writing=writing)
            met = Met(notes, index, writing)
            self._port.workers.send(worker.local_rank, met, None if worker is bringer else memory)
