"""An agent asks the leader for evaluation tasks on behalf of its workers.

It repeats each request until the leader answers, so a lost message or a new leader costs only time.
"""

from msgspec.structs import replace

from samestep.core.entries import digest_of
from samestep.core.messages.evaluation import Answer, Ask, Grant, Wanted
from samestep.protocol.member.local_workers import LocalWorkers
from samestep.protocol.member.worker import Worker
from samestep.protocol.ports import MemberPort


class EvaluationRelay:
    """No deadline applies to a worker while it has an open request, which is its `ask`.

    The leader's answer closes the request even if the worker never reads it. So a worker that hangs
    after an evaluation is found late like any other.
    """

    def __init__(self, port: MemberPort, local_workers: LocalWorkers, agent: int) -> None:
        self._port, self._local_workers, self._agent = port, local_workers, agent
        self._heard_at: dict[int, float] = {}  # By local rank.
        self._reply_keys: dict[int, int] = {}  # The same. The key that the worker itself waits for.

    def want(self, worker: Worker, wanted: Wanted, view: int = 0) -> None:
        """A call outside the loop is kept apart from those of the worker that this one replaced.

        Calls from one line differ only by their count, and such code may skip what it has done.
        """
        call = wanted.call
        self._reply_keys[worker.local_rank] = call.reply_key
        if not call.in_pass and (since := worker.evaluate_outside_loop(call.step, view)):
            wanted = replace(wanted, call=replace(call, key=digest_of((call.key, since))))
        ask = Ask(self._agent, worker.local_rank, wanted, free=not wanted.working)
        worker.set_ask(ask)
        self._heard_at[worker.local_rank] = self._port.now()
        if ask.free:
            self._port.network.to_leader(ask)

    def repeat(self) -> None:
        for worker in self._local_workers.all:
            if worker.ask is not None and not worker.exited:
                quiet_s = self._port.now() - self._heard_at[worker.local_rank]
                self._port.network.to_leader(replace(worker.ask, quiet_s=quiet_s))

    def hear(self, reply: Grant | Answer) -> None:
        for worker in self._local_workers.all:
            ask = worker.ask
            if ask is None or ask.wanted.call.reply_key != reply.key:
                continue
            passed_on = replace(reply, key=self._reply_keys[worker.local_rank])
            if isinstance(reply, Answer):
                if ask.wanted.call.caller in reply.ranks:
                    worker.set_ask(None)
                    self._port.workers.send(worker.local_rank, passed_on)
            elif reply.overdue:
                if not ask.free:
                    worker.set_ask(None)  # Deadlines apply to it again until its next request.
            elif ask.free and (reply.local_rank, reply.done) == (
                worker.local_rank,
                ask.wanted.done,
            ):
                wanted = replace(ask.wanted, sums=None)
                worker.set_ask(replace(ask, wanted=wanted, free=reply.task is None))
                if reply.task is not None:
                    self._port.workers.send(worker.local_rank, passed_on)
