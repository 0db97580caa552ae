"""Jobs whose checkpoints are many blocks, kept by the production storage code in folders in memory.

Each write and deletion takes effect some time after it was decided, and one at a time. So a crash
leaves a checkpoint half written, and a paused agent deletes on old knowledge.
"""

import errno
from collections import deque
from contextlib import ExitStack, contextmanager
from functools import partial
from unittest.mock import patch

import numpy as np

from samestep.core import blocks, listing
from samestep.core.entries import Checkpoint
from samestep.core.errors import DataError
from samestep.core.messages.saving import Saved
from samestep.core.reduce.arithmetic import checksum
from samestep.state.checkpoint_file import cut, is_saved_as
from samestep.state.safetensors_file import METADATA, split
from samestep.storage import block_files
from samestep.storage.checkpoint_reader import new_bytes
from samestep.storage.checkpoint_writer import ShareWriter
from samestep.storage.checkpoints import Checkpoints
from samestep.system.stores import Url

from . import job as jobs
from . import program, roles
from .keeper import Keeper
from .world import require

STORE = Checkpoints([FOLDER := Url("memory://folder")])
_STATE_BYTES = program.initial_state(0).nbytes


@contextmanager
def opened(files):
    """`STORE` then sees a copy of these files, and its changes are collected."""
    seen, changes = dict(files), deque()

    def call(url, method, content=None, *, start=0, end=None, **_):
        if method == "ls":
            return [name for name in seen if name.rpartition("/")[0] == url.text]
        if method != "pipe_file" and url.text not in seen:
            raise FileNotFoundError(errno.ENOENT, "no such file")
        if method in ("pipe_file", "rm_file"):
            changes.append((url.text, content))
            return seen.pop(url.text) if content is None else seen.update({url.text: content})
        content = seen[url.text] or b"rotten"
        return len(content) if method == "size" else content[start:end]

    with patch.object(Url, "_call", call):
        yield changes


def block_in(name):
    return name.partition("/blocks/")[2][:32]


class BlockKeeper(Keeper):
    """Also checks that a checkpoint has all its blocks, from its entry until nothing needs it."""

    def __init__(self, job, *, is_shared):
        super().__init__(job)
        self.folder = {} if is_shared else None
        self.harmed = set()  # Blocks of which a fault has taken a file.
        self.contents, self.listings = {}, {}

    def reported(self, entry):
        super().reported(entry)
        if isinstance(entry, Checkpoint) and self.folder is not None:
            there = self.harmed.union(map(block_in, self.folder))
            require(self.listings[entry.digest] <= there, f"checkpoint {entry.step} lacks a block")

    def change(self, files, name, content):
        if block := block_in(name):
            self._change_block(files, name, block, content)
            return
        _, step, digest = name.rpartition("/")[2].partition(".")[0].split("-")
        file, referee = (int(step), int(digest, 16)), self._job.referee
        if content is None:
            files.pop(name, None)
            return
        files[name], found = content, listing.listing_in(content)
        self.listings[file[1]] = {each.digest.hex() for each in found.blocks}
        require(self.listings[file[1]] <= self.contents.keys(), "a listing came before its blocks")
        whole = b"".join(self.contents[each.digest.hex()] for each in found.whole)
        self._job.carried.states[file[1]] = checksum(_plain(whole)[:_STATE_BYTES])
        referee.saved.add(file)
        self.saved(file)

    def _change_block(self, files, name, block, content):
        if content is not None:
            self._world.events["damaged block mended"] += files.get(name, b"") is None
            files[name] = self.contents[block] = content
        elif files.pop(name, None) and block not in self.harmed.union(map(block_in, files)):
            self._world.events["block deleted"] += 1
            for step, digest in set().union(self._needed[-1], *self._needed[self.shared :]):
                is_here = any(f"{step:09d}-{digest:016x}" in each for each in files)
                is_lost = block in self.listings[digest] and (is_here or files is self.folder)
                require(not is_lost, f"the checkpoint of step {step} lost a block")


def _plain(file):
    """What the model's workers take: the state, and then the carried bytes."""
    return split(file)[1][_STATE_BYTES:]


def _as_file(state):
    is_file = METADATA.encode() in state[:32].tobytes()
    return state if is_file else program.snapshot(state[:_STATE_BYTES].view(np.float32))


class BlockDisk(roles.Disk):
    def __init__(self, agent):
        super().__init__(agent)
        self.is_shared = self._keeper.folder is not None
        self._files = self._keeper.folder if self.is_shared else self.home.files
        self._writer, self._tasks, self._loose, self._leaving = ShareWriter(), deque(), set(), set()
        self._hidden, self.hung_until = set(), 0.0

    def files(self):
        with opened(self._files):
            return sorted(STORE.paths().keys() - self._hidden - self._leaving)

    def loose(self):
        return sorted(x for x in self._loose if (x, listing.LOOSE) not in self._leaving)

    def is_saved_as(self, state, digest):
        return is_saved_as(_as_file(state), digest)

    def load(self, step, digest, then):
        def read():
            try:
                with opened(self._files):
                    return _plain(STORE.load(step, digest, new_bytes))
            except DataError:
                self.world.events["checkpoint given up"] += 1
                self._hidden.add((step, digest))

        self.after(self.world.duration(0.3), lambda: then(read()))

    def save(self, order, then):
        if order.gathered is not None:
            self._agent.job.carried.file(self._agent, order)
        order = order._replace(state=_as_file(order.state))
        self._write(order, partial(self._writer.save, STORE, order, cut(order)), then)

    def join(self, join, then):
        self.world.events["shares joined"] += 1
        self._write(join, partial(self._writer.join, STORE, join), then)

    def stored(self, file, block, then):
        def read():
            try:
                with opened(self._files):
                    return STORE.stored(file, block)
            except DataError:
                self._hidden.add(file)

        self.after(self.world.duration(0.02), lambda: then(read()))

    def lacking(self, order, file, then):
        self._queue(
            partial(STORE.lacking, order.file[0], file, job=self.job), lambda x: then(x, "")
        )

    def add(self, order, block, parts, then):
        def work():
            try:
                if self.world.now < self.home.full_until:
                    raise DataError("no space left")
                STORE.in_edition(order.edition).add(order.file, block, parts, job=self.job)
            except DataError as error:
                return str(error)
            self._hidden -= set() if block else {order.file}
            return ""

        self._queue(work, then)

    def discard(self, files, needed, before):
        def work():
            self._loose -= (orphans := {step for step, digest in fresh if digest == listing.LOOSE})
            self.world.events["loose blocks swept"] += len(orphans)
            shared = self.is_shared and FOLDER
            STORE.discard(fresh, job=self.job, needed=needed, shared=shared, before=before)

        if fresh := set(files) - self._leaving:
            for file in sorted(fresh):
                self._referee.discarded(file)
                self._keeper.discarded(file)
            self._leaving |= fresh
            self._queue(work, lambda _: self._leaving.difference_update(fresh))

    def _write(self, request, write, then):
        def work():
            try:
                if self.world.now < self.home.full_until:
                    raise DataError("no space left")
                return write(job=self.job)
            except DataError as error:
                return Saved(request.view, request.step, 0, str(error))

        def ended(saved):
            self._hidden.discard((saved.step, saved.digest))
            with opened(self._files):
                self._loose = STORE.loose(job=self.job)
            then(saved)

        self._queue(work, ended)

    def _queue(self, work, then):
        self._tasks.append((work, then))
        if len(self._tasks) == 1:
            self._later(self._begin)

    def _later(self, *call):
        self.after(max(self.hung_until - self.world.now, 0) + self.world.duration(0.02), *call)

    def _begin(self):
        with opened(self._files) as changes:
            outcome = self._tasks[0][0]()
        self._later(self._go_on, changes, outcome)

    def _go_on(self, changes, outcome):
        if changes:
            self._keeper.change(self._files, *changes.popleft())
            self._later(self._go_on, changes, outcome)
            return
        then = self._tasks.popleft()[1]
        if self._tasks:
            self._later(self._begin)
        then(outcome)


class StoreFaults(jobs.JobFaults):
    KINDS = (*jobs.JobFaults.KINDS, *("crash", "pause", "rot", "lose_block", "hang_disk") * 2)
    TRIGGERS = (*jobs.JobFaults.TRIGGERS, *("GiveShare", "ShareGiven") * 3)

    def rot(self, victim):
        self._harm(victim, lambda files, name: files.update({name: None}))

    def lose_block(self, victim):
        self._harm(victim, dict.pop)

    def hang_disk(self, victim):
        if victim in self.job.homes:
            self.world.note("hung disk", victim)
            self.world.processes[victim].disk.hung_until = self.world.now + 2 * self.long()

    def _harm(self, victim, harm):
        keeper, home = self.job.keeper, self.job.homes.get(victim)
        if files := keeper.folder or (home and home.files):
            self.world.note("block harmed", name := self.random.choice(sorted(files)))
            keeper.harmed.add(block_in(name))
            harm(files, name)


def in_blocks(*, is_shared=True):
    stack = ExitStack()
    stack.enter_context(patch.multiple(blocks, BLOCK_BYTES=256, SHARES_BELOW=64))
    stack.enter_context(patch.object(listing, "WHOLE_BYTES", 0))
    stack.enter_context(patch.object(block_files, "STORE_THREADS", 1))
    stack.enter_context(patch.object(roles, "Disk", BlockDisk))
    stack.enter_context(patch.object(jobs, "Keeper", partial(BlockKeeper, is_shared=is_shared)))
    return stack


def simulate(world):
    with in_blocks(is_shared=world.random.random() < 0.8):
        jobs.simulate(world, balance=world.random.random() < 0.15, faults=StoreFaults)
