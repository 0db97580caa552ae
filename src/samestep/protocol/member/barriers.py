"""A worker passes a barrier once rank 0 and its machine's first worker have come as far.

It waits for no other worker, since a restarted one meets its barriers alone. Heartbeats and their
replies say how far rank 0 is, so a lost message or a new leader costs only time. If one of the two
is lost in a pass, its successor never comes to that barrier, and the job must run the pass again.
"""

from collections.abc import Callable
from weakref import WeakKeyDictionary, WeakSet

from samestep.core.messages.barriers import (
    AFTER_LOOP,
    BEFORE_JOIN,
    BEFORE_LOOP,
    ENDED,
    IN_LOOP,
    Mark,
    Reached,
    Stand,
)
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.worker import Phase, Worker
from samestep.protocol.ports import MemberPort


class Barriers:
    def __init__(
        self, port: MemberPort, local_workers: LocalWorkers, jobs_step: Callable[[], int]
    ) -> None:
        self._port, self._local_workers, self._jobs_step = port, local_workers, jobs_step
        self._marks = WeakKeyDictionary[Worker, Mark]()
        self._looping, self._waiting = WeakSet[Worker](), WeakSet[Worker]()
        self._in_vain = WeakSet[Worker]()

    def begin_loop(self, worker: Worker) -> None:
        self._looping.add(worker)

    def arrive(self, worker: Worker, reached: Reached) -> None:
        if not reached.again:
            stage, step, count = self._mark(worker)
            self._marks[worker] = stage, step, count + 1
            self._waiting.add(worker)

    @property
    def rank_zero(self) -> Stand | None:
        return next((self._stand(x) for x in self._local_workers.all if x.rank == 0), None)

    def release(self, heard: Stand | None) -> None:
        """`heard` is where rank 0 is, by the leader's word."""
        if not self._waiting or (rank_zero := self.rank_zero or heard) is None:
            return
        workers = self._local_workers.all
        for worker in (each for each in workers if each in self._waiting and not each.exited):
            stage, step, _ = mark = self._marks[worker]
            awaited = rank_zero, self._stand(workers[0])
            if stage == IN_LOOP and any(each.since >= step for each in awaited):
                self._in_vain.add(worker)
            elif all(mark <= each.mark for each in awaited):
                self._waiting.remove(worker)
                self._port.workers.send(worker.local_rank, Reached())

    def waits_in_vain(self, worker: Worker) -> bool:
        return worker in self._in_vain

    def _stand(self, worker: Worker) -> Stand:
        since = self._jobs_step() if worker.ranked_since is None else worker.ranked_since
        return Stand(self._mark(worker), since)

    def _mark(self, worker: Worker) -> Mark:
        if worker.exited:
            least = ENDED, 0, 0
        elif worker.step is None or worker not in self._looping:
            least = BEFORE_JOIN if worker.phase is Phase.STARTING else BEFORE_LOOP, 0, 0
        elif worker.finished and not worker.in_pass:
            least = AFTER_LOOP, 0, 0
        else:
            least = IN_LOOP, worker.step + (not worker.in_pass), 0
        return max(self._marks.get(worker, least), least)
