"""The referee's account of the loop's passes. Each must end, run again, or be reported as lost."""

from samestep.protocol.layout import ranks_by_place

from .world import require


class Passes:
    def __init__(self):
        self.ended = set()  # Ranks and steps.
        self._due = {}  # For each of those, the view in which it last became due.
        self._workers = {}  # And the agent's id and the local rank that it fell to.
        self.views = []

    def viewed(self, view):
        self.views.append(view)

    def committed(self, step, view, *, balance):
        """With `balance`, a new worker has no pass for the steps that go by while it starts."""
        if balance:
            return
        for machine, ranks in zip(view.machines, ranks_by_place(view), strict=True):
            for local_rank, rank in enumerate(ranks):
                self._due[rank, step] = view.number
                self._workers.setdefault((rank, step), (machine.id, local_rank))

    def began(self, worker, rank):
        self._due[rank, worker.step - 1] = worker.agent.member.context.view.number
        self._workers[rank, worker.step - 1] = worker.agent.machine.id, worker.local_rank

    def end(self, worker, rank):
        self.ended.add((rank, worker.step - 1))

    def _reports(self, view, rank, step):
        """A view names the rank that the worker last had, which a shrink may have changed."""
        before = self.views[view.number - 2]
        agent, local_rank = self._workers[rank, step]
        places = zip(before.machines, ranks_by_place(before), strict=True)
        last = [ranks[local_rank] for machine, ranks in places if machine.id == agent]
        return not {rank, *last}.isdisjoint(view.cut_short)

    def require_none_dropped(self):
        for (rank, step), since in self._due.items():
            accounted = (rank, step) in self.ended or any(
                (view.start <= step and view.world_size <= rank)
                or (view.start > step and self._reports(view, rank, step))
                or (view.ahead > step and view.cut_short == (view.survivor,) == (rank,))
                or view.unproven
                for view in self.views[since:]
            )
            require(accounted, f"rank {rank}'s pass of step {step} was dropped in silence")
