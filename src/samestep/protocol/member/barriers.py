"""A worker passes a barrier once rank 0 and its machine's first worker have come as far.

It waits for no other worker, since a restarted one meets its barriers alone. Heartbeats and their
replies say how far rank 0 is, so a lost message or a new leader costs only time.
"""

from samestep.core.messages.barriers import AFTER_JOIN, BEFORE_JOIN, ENDED, Mark, Reached
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.worker import Phase, Worker
from samestep.protocol.ports import MemberPort


class Barriers:
    def __init__(self, port: MemberPort, local_workers: LocalWorkers) -> None:
        self._port, self._local_workers = port, local_workers
        self._marks: dict[Worker, Mark] = {}
        self._waiting: set[Worker] = set()

    def arrive(self, worker: Worker, reached: Reached) -> None:
        self._marks = {x: mark for x, mark in self._marks.items() if x in self._local_workers.all}
        self._marks[worker] = reached.mark
        self._waiting.add(worker)

    @property
    def rank_zero(self) -> Mark | None:
        return next((self._mark(x) for x in self._local_workers.all if x.rank == 0), None)

    def release(self, heard: Mark | None) -> None:
        """`heard` is how far rank 0 has come, by the leader's word."""
        if not self._waiting or (rank_zero := self.rank_zero or heard) is None:
            return
        workers = self._local_workers.all
        self._waiting &= {each for each in workers if not each.exited}
        for worker in (each for each in workers if each in self._waiting):
            if self._marks[worker] <= min(rank_zero, self._mark(workers[0])):
                self._waiting.remove(worker)
                self._port.workers.send(worker.local_rank, Reached(self._marks[worker]))

    def _mark(self, worker: Worker) -> Mark:
        stage = BEFORE_JOIN if worker.phase is Phase.STARTING else AFTER_JOIN
        least = ENDED if worker.exited else stage, 0
        return max(self._marks.get(worker, least), least)
