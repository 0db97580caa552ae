"""Saves a checkpoint when the leader asks for one, if this machine is among its writers."""

from samestep.core.entries import View
from samestep.core.messages.agents import Saved
from samestep.protocol.layout import among_contributors, checkpoint_writers
from samestep.protocol.member.context import Context
from samestep.protocol.member.gathering import Gathering
from samestep.protocol.member.heartbeats import Heartbeats
from samestep.protocol.member.state_transfer import StateTransfer
from samestep.protocol.ports import Gathered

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

    def save(self, view: View, step: int, transfer: StateTransfer) -> Gathering | None:
        """Writes the state once `transfer` has it, and the gathering that it returns has ended.

        A repeated request does nothing.
        """
        request, port, me = (view.number, step), self._context.port, self._context.me
        if request == self._latest:
            return None

        def written(digest: int, error: str) -> None:
            if request == self._latest:  # An older save can end later than a newer one.
                self._heartbeats.report_saved(Saved(*request, digest, error))

        def write(gathered: Gathered) -> None:
            transfer.give(lambda state: port.disk.save(step, state, gathered, written))

        self._latest, self._latest_at = request, port.now()
        following = self._context.directive.following
        is_writer = me in checkpoint_writers(among_contributors(view, following))
        if is_writer and step:
            transfer.give(lambda _: None)  # A worker is to copy it before its body begins.
        elif is_writer:  # Nothing is carried yet, and a fresh state is compared with this file.
            write(Gathered())
        return Gathering(port, me, view, following, step, write) if step else None
