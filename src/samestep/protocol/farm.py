"""Evaluations: the leader hands tasks to whichever workers ask, and agents ask on their behalf.

It cannot be a collective, because a replaced worker starts at the next step and never makes the
call. So no worker is counted on. A task that is overdue is handed out again, only its first result
counts, and nothing is stored: agents repeat themselves, and a new leader starts over.
"""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from samestep.core.errors import UsageError
from samestep.core.evaluation import Answer, Ask, Author, Grant, TreeSum, Wanted
from samestep.protocol.crew import Crew, Seat
from samestep.protocol.ports import MemberPort

_PATIENCE_S = 2.0  # For a task, or three times the longest so far if that is more.
_ABANDONED_S = 60.0
_KEPT_ANSWERS = 64  # A worker that comes later still works it out again.

Worker = tuple[int, int]  # An agent's id and a seat.


@dataclass
class _Lease:
    worker: Worker
    since: float


class _Evaluation:
    def __init__(self, tasks: int) -> None:
        self.sum = TreeSum(tasks)
        self.agents: set[int] = set()
        self.asked_at = 0.0
        self.authors: dict[int, Author] = {}  # By code. Any rank is unlike one of two.
        self._fresh = iter(range(tasks))
        self._done: set[int] = set()
        self._leases: dict[int, _Lease] = {}  # Oldest first.
        self._held: dict[Worker, int] = {}
        self._longest_s = 0.0

    def take(self, worker: Worker, wanted: Wanted, now: float) -> None:
        task = wanted.done
        if task is not None and wanted.sums is not None and task not in self._done:
            self._done.add(task)
            if (lease := self._leases.pop(task, None)) and lease.worker == worker:
                self._longest_s = max(self._longest_s, now - lease.since)
            self.sum.add(task, wanted.sums)
            if wanted.author and len(self.authors) < 2:
                self.authors.setdefault(wanted.author.code, wanted.author)

    def give(self, worker: Worker, now: float) -> int | None:
        task = self._held.get(worker)
        if task in self._leases:
            return task  # The last grant was lost.
        task = next((each for each in self._fresh if each not in self._done), None)
        if task is None:
            task, lease = next(iter(self._leases.items()))
            if now - lease.since < max(_PATIENCE_S, 3 * self._longest_s):
                return None
            del self._leases[task]
        self._leases[task], self._held[worker] = _Lease(worker, now), task
        return task


class Farm:
    """The leader's side. `send(agent, message)` may lose the message."""

    def __init__(self, send: Callable[[int, Grant | Answer], None]) -> None:
        self._send = send
        self._open: dict[int, _Evaluation] = {}
        self._answers: dict[int, Answer] = {}

    def ask(self, ask: Ask, now: float) -> None:
        wanted, key, worker = ask.wanted, ask.wanted.key, (ask.agent, ask.seat)
        if key in self._answers:
            return self._send(ask.agent, self._answers[key])
        if key not in self._open:
            self._open = {k: e for k, e in self._open.items() if now - e.asked_at < _ABANDONED_S}
            self._open[key] = _Evaluation(wanted.tasks)
        evaluation = self._open[key]
        evaluation.agents.add(ask.agent)
        evaluation.asked_at = now
        try:
            evaluation.take(worker, wanted, now)
        except UsageError as error:
            return self._close(Answer(key, {}, str(error)))
        if evaluation.sum.total is not None:
            authors = tuple(evaluation.authors.values())
            self._close(Answer(key, evaluation.sum.total, authors=authors))
        elif ask.free:
            self._send(ask.agent, Grant(key, ask.seat, wanted.done, evaluation.give(worker, now)))

    def _close(self, answer: Answer) -> None:
        self._answers[answer.key] = answer
        if len(self._answers) > _KEPT_ANSWERS:
            del self._answers[next(iter(self._answers))]
        for agent in self._open.pop(answer.key).agents:
            self._send(agent, answer)


class Errands:
    """The agent's side. A seat is unhurried while it has an `ask`.

    The answer ends that even if the worker has not read it, so one that hangs is blamed as usual.
    """

    def __init__(self, port: MemberPort, crew: Crew, agent: int) -> None:
        self._port, self._crew, self._agent = port, crew, agent

    def want(self, seat: Seat, wanted: Wanted) -> None:
        seat.ask = Ask(self._agent, seat.index, wanted, free=True)
        self._port.network.to_leader(seat.ask)

    def repeat(self) -> None:
        for seat in self._crew.seats:
            if seat.ask is not None and not seat.exited:
                self._port.network.to_leader(seat.ask)

    def hear(self, reply: Grant | Answer) -> None:
        for seat in self._crew.seats:
            ask = seat.ask
            if ask is None or ask.wanted.key != reply.key:
                continue
            if isinstance(reply, Answer):
                seat.ask = None
                self._port.workers.send(seat.index, reply)
            elif ask.free and (reply.seat, reply.done) == (seat.index, ask.wanted.done):
                wanted = replace(ask.wanted, sums=None)
                seat.ask = replace(ask, wanted=wanted, free=reply.task is None)
                if reply.task is not None:
                    self._port.workers.send(seat.index, reply)
