"""Puts together a checkpoint of which each machine has written a share to the shared folder.

Each machine reports its blocks. Once they are all there, and the votes have shown the ranks' states
to be equal, one writer is told to list them. Any machine can spoil such a try, so after a failure
the writers each write everything, and one of them is enough.
"""

from collections.abc import Collection, Mapping, Sequence

from samestep.core.errors import Exit
from samestep.core.messages.saving import Join, Saved, Share
from samestep.protocol.halt import MustHalt

LEFT = "a machine has left with its share"
_FIRST_SHARE_DEADLINES = 10  # An empty share comes at once, and says nothing of the disk's speed.


def different_files(step: int) -> MustHalt:
    return MustHalt(
        Exit.NOT_REPRODUCIBLE,
        f"the machines saved different files as the checkpoint of step {step}, though "
        "their ranks agreed on the state, so none counts. Does a thread or the step function "
        "change the state? If not, check the machines' memory. Every commit is safe.",
    )


class Joining:
    """One try, from the date `began_at`."""

    def __init__(self, began_at: float) -> None:
        self.orders: dict[int, Join] = {}  # By agent. There is one at most.
        self.compared = False  # Whether every rank has digested its state for the vote.
        self.has_failed = False
        self._shares: dict[int, Share] = {}
        self._began_at = self._moved_at = began_at

    @property
    def has_begun(self) -> bool:
        """A small state is not split, and the leader learns that only from the answers."""
        return bool(self._shares)

    def wait(self, date: float) -> None:
        """No share is late while the step that it is written beside still runs."""
        self._moved_at = date

    def has_heard(self, agent: int) -> bool:
        return agent in self._shares

    def hear(self, answers: Mapping[int, Saved], date: float) -> None:
        for agent, answer in answers.items():
            if answer.share and agent not in self._shares:
                self._shares[agent], self._moved_at = answer.share, date

    def advance(self, request: tuple[int, int], writers: Sequence[int], date: float) -> None:
        """Raises `MustHalt`."""
        shares, ready = self._shares.values(), [each for each in writers if each in self._shares]
        if self.orders or not (ready and self.compared):
            return
        if len({(each.layout, each.count, each.piece_count) for each in shares}) > 1:
            raise different_files(request[1])
        tensors = {n: x for each in shares for n, x in enumerate(each.tensors, each.first)}
        pieces = {n: x for each in shares for n, x in each.pieces.items()}
        own = self._shares[ready[0]]
        if (len(tensors), len(pieces)) == (own.count, own.piece_count):
            in_order = (tuple(each[n] for n in range(len(each))) for each in (tensors, pieces))
            self.orders, self._moved_at = {ready[0]: Join(*request, *in_order)}, date

    def failure(
        self,
        answers: Mapping[int, Saved],
        able: Collection[int],
        deadline_s: float,
        date: float,
    ) -> str:
        """Why the try is over, if it is. The machines in `able` were asked, and are still there."""
        if error := next((each.error for each in answers.values() if each.error), ""):
            return error
        if not self.compared:
            return "not every rank has compared its state"
        if not any(x in self.orders if self.orders else x not in self._shares for x in able):
            return LEFT
        # Shares are alike in size, so the time that the others took says what to expect.
        if not any(share.tensors or share.pieces for share in self._shares.values()):
            deadline_s *= _FIRST_SHARE_DEADLINES
        limit_s = deadline_s + 2 * abs(self._moved_at - self._began_at)
        return "a machine is late with its share" * (abs(date - self._moved_at) >= limit_s)
