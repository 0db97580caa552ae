"""The run that an agent belongs to. It has one number for life, and reads back each token."""

from functools import partial

from samestep.core.entries import Run
from samestep.core.messages.agents import Enrolled, ExitOrder
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.ports import Disk


class Enrolment:
    def __init__(self, disk: Disk, heartbeats: Heartbeats) -> None:
        self._disk, self._heartbeats = disk, heartbeats
        self._token = 0  # The last that it was asked for.

    def hear(self, run: Run) -> None:
        """An agent that no launcher has started takes the number of the first run that it meets."""
        heartbeats = self._heartbeats
        if not heartbeats.run.number:
            heartbeats.run = Enrolled(run.number)
            heartbeats.send()
        if run.number == heartbeats.run.number and run.token not in (0, self._token):
            self._token = run.token
            report = partial(self._report, run.token)
            self._disk.read_back(run, report, partial(report, None, is_silent=True))

    def _report(self, token: int, failure: ExitOrder | None, *, is_silent: bool = False) -> None:
        if token == self._token:
            self._heartbeats.run = Enrolled(self._heartbeats.run.number, token, failure, is_silent)
            self._heartbeats.send()
