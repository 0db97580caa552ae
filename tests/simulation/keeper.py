"""Checks that deleting needs proof, by the manual's list of what a job keeps.

It works that list out from the entries, with none of the product's code for it. No file on the list
may be deleted: not the ledger's, not the shared history's, which lags, and not one that an entry is
yet to name.
"""

from collections import defaultdict

from samestep.core.entries import Checkpoint, Commit, View
from samestep.protocol import layout

from .world import require


class Keeper:
    folder = None  # The shared one.

    def __init__(self, job):
        self.lag_s = 0  # How long an entry takes to reach the shared history.
        self.shared = 0  # How many entries that has.
        self._job, self._world = job, job.world
        self._needed = [set()]  # The files that each prefix of the ledger needs.
        self._known, self._named, self._keep = {}, {}, 0
        self._deleted = set()
        self._recorded, self._written = set(), defaultdict(set)  # Files, and each one's disks.

    def reported(self, entry):
        """Call once the referee's history has applied the entry."""
        needed = self._needed[-1]
        if isinstance(entry, View):
            self._keep = entry.policy.keep_checkpoints
        if isinstance(entry, Checkpoint):
            self._note(entry)
            needed = {each for each in needed if each[0] != entry.step}
            needed.add((entry.step, entry.digest))
        if isinstance(entry, Checkpoint | Commit):
            steps = self._steps_to_keep(entry)
            needed = {each for each in needed if each[0] in steps}
        self._needed.append(needed)
        if self.lag_s:
            self._world.after(self.lag_s, self._share)
        else:
            self._share()

    def saved(self, file):
        self._deleted.discard(file)

    def discarded(self, file):
        self._world.events["checkpoint pruned"] += 1
        require(file not in self._needed[-1], f"the checkpoint of step {file[0]} was pruned")
        lagging = any(file in each for each in self._needed[self.shared :])
        require(not lagging, f"the shared history still needs the checkpoint of step {file[0]}")
        self._deleted.add(file)

    def written_to(self, disk, file):
        self._written[file].add(disk)

    def deleted_from(self, disk, file):
        """A step that is kept for good loses a file only to another. A fault may take that one."""
        known = self._known.get(file[0])
        if file in self._recorded and (known.lasting or known.step in self._named.values()):
            others = (each for each in self._recorded - {file} if each[0] == known.step)
            disks = set().union(*(self._written[each] for each in others))
            is_replaced = disk in disks or len(disks) >= layout.CHECKPOINT_COPIES
            require(is_replaced, f"step {known.step} was pruned to fewer disks")

    def _share(self):
        self.shared += 1

    def _note(self, entry):
        file = entry.step, entry.digest
        require(file not in self._deleted, f"step {entry.step} was pruned as it was recorded")
        for name in entry.names:
            require(self._named.get(name, 0) <= entry.step, f"{name!r} went to an earlier step")
            self._named[name] = entry.step
        self._known[entry.step] = entry
        self._recorded.add(file)

    def _steps_to_keep(self, entry):
        history, steps = self._job.referee.history, sorted(self._known)
        resumable = [step for step in steps if step <= history.checks.provable]
        lasting = [step for step in steps if self._known[step].lasting]
        fresh = [entry.step] * isinstance(entry, Checkpoint)
        latest = steps[-self._keep :]
        return {0, *latest, *resumable[-1:], *lasting, *self._named.values(), *fresh}
