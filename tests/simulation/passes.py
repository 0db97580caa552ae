"""The referee's account of the loop's passes. Each must end, run again, or be reported as lost."""

from .world import require


class Passes:
    def __init__(self):
        self.ended = set()  # Ranks and steps.
        self._due = {}  # For each of those, the view in which it last became due.
        self._views = []

    def viewed(self, view):
        self._views.append(view)

    def committed(self, step, view, *, balance):
        """With `balance`, a new worker has no pass for the steps that go by while it starts."""
        if not balance:
            self._due |= {(rank, step): view.number for rank in range(view.world_size)}

    def began(self, worker, rank):
        self._due[rank, worker.step - 1] = worker.agent.member.context.view.number

    def end(self, worker, rank):
        self.ended.add((rank, worker.step - 1))

    def require_none_dropped(self):
        for (rank, step), since in self._due.items():
            accounted = (rank, step) in self.ended or any(
                (view.start <= step and view.world_size <= rank)
                or (view.start > step and rank in view.cut_short)
                or view.unproven
                for view in self._views[since:]
            )
            require(accounted, f"rank {rank}'s pass of step {step} was dropped in silence")
