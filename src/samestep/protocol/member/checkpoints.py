"""Saves a checkpoint when the leader asks for one, if this machine is among its writers."""

from samestep.core.entries import View
from samestep.core.messages.agents import Saved
from samestep.protocol.layout import checkpoint_writers
from samestep.protocol.member.context import Context
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.member.state_transfer import StateTransfer

SAVES_SOON_S = 20.0  # This long before a checkpoint is due, a worker gets the memory for it ready.


class CheckpointWriter:
    def __init__(self, context: Context, heartbeats: Heartbeats) -> None:
        self._context, self._heartbeats = context, heartbeats
        self._latest: tuple[int, int] | None = None  # The view and step of the latest request.
        self._latest_at = context.port.now()

    def saves_soon(self, view: View) -> bool:
        """Whether this machine is likely to be asked for a checkpoint before long."""
        context = self._context
        due_in_s = self._latest_at + context.policy.checkpoint_every_s - context.port.now()
        return due_in_s < SAVES_SOON_S and context.me in checkpoint_writers(view)

    def save(self, view: View, step: int, transfer: StateTransfer) -> None:
        """Writes the state once `transfer` has it. A repeated request does nothing."""
        request, port = (view.number, step), self._context.port
        if request == self._latest:
            return

        def written(digest: int, error: str) -> None:
            if request == self._latest:  # An older save can end later than a newer one.
                self._heartbeats.report_saved(Saved(*request, digest, error))

        self._latest, self._latest_at = request, port.now()
        if self._context.me in checkpoint_writers(view):
            transfer.give(lambda state: port.disk.save(step, state, written))
