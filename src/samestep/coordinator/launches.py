"""Which launch is the job's, and which of a coordinator's callers belong to another."""

from samestep.core.launches import Launch
from samestep.protocol.history import History
from samestep.transport.link import Link


class Launches:
    def __init__(self, own: Launch | None, history: History) -> None:
        """A coordinator that the user has started has no launch of its `own`."""
        self.own, self._history = own, history
        self.strangers: set[Link] = set()  # They are told nothing but `own`, and are not heard.
        self._launchers: dict[Link, Launch] = {}  # In the order of their coming.

    def of_job(self) -> Launch | None:
        """A pool outlives its machines, so it keeps the launch that its run began with."""
        own, runs, view = self.own, self._history.runs, self._history.view
        if view and runs.has_begun and (own is None or (own.is_pool and runs.is_open)):
            if view.launch:
                return view.launch
            if start := self._history.start:  # The user has started its agents.
                return Launch.of(None, start.command, None)
        return own or next(iter(self._launchers.values()), None)

    def is_for_another_set(self, launch: Launch) -> bool:
        """Such a caller gets no answer, so it finds that its own set has left this address."""
        return launch.own_set not in ("", self.own and self.own.own_set)

    def hear_coordinator(self, link: Link, launch: Launch) -> None:
        if launch.differs_from(self.own) or self.is_for_another_set(launch):
            self.strangers.add(link)

    def hear_launcher(self, link: Link, launch: Launch) -> None:
        """A pool's machine is judged by the ledger, so it must get the leader's report."""
        self._launchers.setdefault(link, launch)
        if launch.differs_from(self.own) and not launch.is_pool:
            self.strangers.add(link)

    def closed(self, link: Link) -> None:
        self.strangers.discard(link)
        self._launchers.pop(link, None)
