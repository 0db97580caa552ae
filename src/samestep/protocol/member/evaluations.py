"""An agent asks the leader for evaluation tasks on behalf of its workers.

It repeats each request until the leader answers, so a lost message or a new leader costs only time.
"""

from msgspec.structs import replace

from samestep.core.messages.evaluation import Answer, Ask, Grant, Wanted
from samestep.protocol.member.local_workers import LocalWorkers, Worker
from samestep.protocol.ports import MemberPort


class EvaluationRelay:
    """The agent's side. A seat is unhurried while it has an `ask`.

    The answer ends that even if the worker has not read it, so one that hangs is blamed as usual.
    """

    def __init__(self, port: MemberPort, local_workers: LocalWorkers, agent: int) -> None:
        self._port, self._local_workers, self._agent = port, local_workers, agent
        self._heard_at: dict[int, float] = {}  # By seat.

    def want(self, seat: Worker, wanted: Wanted) -> None:
        seat.ask = Ask(self._agent, seat.index, wanted, free=not wanted.working)
        self._heard_at[seat.index] = self._port.now()
        if seat.ask.free:
            self._port.network.to_leader(seat.ask)

    def repeat(self) -> None:
        for seat in self._local_workers.seats:
            if seat.ask is not None and not seat.exited:
                quiet_s = self._port.now() - self._heard_at[seat.index]
                self._port.network.to_leader(replace(seat.ask, quiet_s=quiet_s))

    def hear(self, reply: Grant | Answer) -> None:
        for seat in self._local_workers.seats:
            ask = seat.ask
            if ask is None or ask.wanted.call.reply_key != reply.key:
                continue
            if isinstance(reply, Answer):
                seat.ask = None
                self._port.workers.send(seat.index, reply)
            elif reply.overdue:
                if not ask.free:
                    seat.ask = None  # Until the worker next speaks.
            elif ask.free and (reply.seat, reply.done) == (seat.index, ask.wanted.done):
                wanted = replace(ask.wanted, sums=None)
                seat.ask = replace(ask, wanted=wanted, free=reply.task is None)
                if reply.task is not None:
                    self._port.workers.send(seat.index, reply)
