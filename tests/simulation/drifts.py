"""The referee's account of who ran each pass, and of changes that one worker alone has made.

No job may finish with such a change in its state, or with a pass that only one process has ended.
Neither holds while the job is meant to have one worker.
"""

from collections import defaultdict

import numpy as np

from .world import require


class Drifts:
    def __init__(self, world, history):
        self.once = set()  # Workers that change their state in their next pass.
        self.always = None  # A rank that does so on its way to a step, if it is one of several.
        self.happened, self.changed = False, set()  # Those are the workers that have done so.
        self._world, self._history = world, history
        self._ended_by = defaultdict(set)
        self._is_single = True
        self._single_at = set()  # The steps whose passes ran while it was.
        self._replayed_alone = set()  # These need no second process, but may keep no older drift.
        self._changed_at = set()

    def sized(self, view, wanted_machines):
        size = sum(machine.workers for machine in view.job_machines)
        if size == 1:
            self._is_single |= wanted_machines == 1
        elif not view.behind:
            self._is_single = False

    def committed(self, commit, ranks):
        self._is_single &= ranks == 1 or commit.state is None
        if self._is_single:
            self._single_at.add(commit.step)

    def passed(self, worker, task):
        """Call as the worker ends its pass for the step of this assignment."""
        self._ended_by[task.step].add(worker)
        if self._is_single and task.world_size == 1:
            self._replayed_alone.add(task.step)
        is_odd = self.always == (task.rank, worker.step) and task.world_size > 1
        if is_odd or worker in self.once:
            self._world.note("drift", worker.address, task.step)
            worker.state = worker.state + np.float32(is_odd or self._world.random.uniform(1, 2))
            self.once.discard(worker)
            self.changed.add(worker)
            self._changed_at.add(task.step)
            self._single_at.update([task.step] * self._is_single)
            self.happened = True

    def require_none_kept(self, *, is_true_state):
        history = self._history
        excused = self._changed_at & self._single_at
        require(is_true_state or excused, "the job finished with one rank's drift")
        alone = self._single_at | self._replayed_alone
        for step in set(range(history.origin, history.cursor)) - alone:
            require(len(self._ended_by[step]) > 1, f"only one process ran the pass of step {step}")
