"""The bytes that a model worker carries, and the checks of what a checkpoint holds of them."""

import numpy as np

from samestep.core.reduce.arithmetic import checksum

from . import program
from .world import require


class Carried:
    def __init__(self, job):
        self._job = job
        self._given = {}  # By machine, local rank and step, all that any worker has given.
        self._workers = 0
        self._files = {}  # By view and step, what the first writer had gathered.
        self.states = {}  # By a file's digest, that of the state in it.

    def of(self, worker):
        """Some ranks carry nothing, some the same, and some what no other process does."""
        self._workers += 1
        kind = (worker.agent.machine.id + worker.local_rank) % 3 * (len(self._job.homes) % 3 > 0)
        words = [[], [worker.step], [worker.step, self._workers] * 100][kind]
        return np.array(words, np.int32).view(np.uint8)

    def gave(self, worker, data):
        self._given.setdefault(
            (worker.agent.machine.id, worker.local_rank, worker.step), set()
        ).add(data.tobytes())

    def file(self, agent, order):
        """Call when a writer is asked to save. Its pieces may have taken until a later view."""
        step, state, gathered = order.step, order.state, order.gathered
        views = agent.member.context.view, *self._job.referee.history.recent_views
        view = next(each for each in views if each and each.number == order.view)
        blobs = [b"".join(each) for each in gathered.blobs]
        ranks = [(each, local) for each in view.machines for local in range(each.workers)]
        may_lack = self._job.start.balance or view.stands_for
        may_lack = may_lack or self._job.referee.history.finished
        for (machine, local), number in zip(ranks * bool(step), gathered.by_rank, strict=True):
            given = self._given.get((machine.id, local, step), ())
            is_right = may_lack if number is None else blobs[number] in given
            require(is_right, f"checkpoint {step} lacks what {machine.address}/{local} carries")
        require(len(set(blobs)) == len(blobs), "a blob is saved twice")
        state = self.state_in(state)
        file = np.concatenate([state, np.frombuffer(b"".join(blobs), np.uint8)])
        first = self._files.setdefault((view.number, step), (gathered.by_rank, blobs))
        require(first == (gathered.by_rank, blobs), "two writers have other carried bytes")
        self._job.world.events["carried bytes saved"] += any(blobs)
        self.states[checksum(file)] = checksum(state)
        return file

    def state_in(self, file):
        return file[: program.initial_state(0).nbytes]

    def digest_of_state(self, checkpoint):
        return self.states.get(checkpoint.digest, checkpoint.digest)
