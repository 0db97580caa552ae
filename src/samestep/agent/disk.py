"""Checkpoint files, written in order on one thread, so that no step ever waits for the disk.

Nothing is written to a shared folder, or deleted from it, unless its claim names this job. If it
names another, the agent ends with a `UsageError`.
"""

import asyncio
import errno
import logging
import os
from asyncio import AbstractEventLoop
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from samestep.agent.aside import set_aside
from samestep.agent.block_reads import BlockRead, BlockReads
from samestep.agent.read_back import find_folder
from samestep.agent.shelf import Shelf
from samestep.core.blocks import Block
from samestep.core.entries import Policy, Run, SourceFile, Start
from samestep.core.errors import DataError
from samestep.core.listing import LOOSE, Lacking, Listing
from samestep.core.messages.agents import ExitOrder
from samestep.core.messages.saving import Copy, Join, Saved, SavePlan
from samestep.protocol.ports import SaveOrder
from samestep.protocol.unsaved import write_limit_s
from samestep.state.checkpoint_file import cut, is_saved_as
from samestep.storage.checkpoint_writer import ShareWriter
from samestep.storage.checkpoints import FOLDER, Checkpoints
from samestep.storage.claims import FolderClaim, claim_shared, require_unclaimed
from samestep.storage.own_inputs import keep_inputs
from samestep.storage.own_jobs import note_as_own
from samestep.storage.programs import Programs, edition_of
from samestep.system.atomic import write_durably
from samestep.system.effort import bytes_moved
from samestep.system.event_loop import SerialThread, on_a_thread
from samestep.system.lock import is_locked
from samestep.system.paths import Location
from samestep.transport.memory import Bytes

log = logging.getLogger(__name__)
Outcome = TypeVar("Outcome")
_LOOK_EVERY_S = 5.0  # Other machines may write to a shared folder.
_FIRST_LOOK_S = 1.0
_SLOWEST_UPLOAD = 100_000  # Bytes a second.


class BackgroundDisk:
    def __init__(
        self,
        loop: AbstractEventLoop,
        folder: Path,
        shared: Location | None,
        *,
        deadline_s: float = Policy(machines=1).deadline_s,
        is_pool: bool = False,
    ) -> None:
        self._is_pool = is_pool
        self._loop, self._shared, self._claim = loop, shared, FolderClaim(folder)
        self._own, self._is_given = folder / FOLDER, bool(shared)
        self._finding: asyncio.Task[None] | None = None
        checkpoints = Checkpoints([shared, self._own] if shared else [self._own])
        # One deadline makes the leader look for another machine's copy. This is for the last copy.
        self._shelf = Shelf(loop, checkpoints, 2 * deadline_s)
        self.job, self._spare_mark = self._claim.owner(), folder / "samestep.spare"
        self.spare = self._spare_mark.exists()
        self.admitted = False  # Whether this agent has been told of a view, if only as a spare.
        self._thread = SerialThread("checkpoints")  # Shut to writes while it lacks the run's token.
        self._old_drafts: dict[Location, int] = {}  # Nobody is still writing these.
        self._leaving: set[tuple[int, int]] = set()
        self._stuck: set[tuple[int, int]] = set()  # They could not be deleted.
        self._queued: list[SaveOrder] = []
        self._unput: dict[tuple[int, object], list[Bytes]] = {}  # The calls of `put` that wait.
        self._writer, self._saving_bytes = ShareWriter(), 0
        self._open_writes, self._moved, self._moved_at = 0, 0, 0.0
        self._reads: dict[tuple[int, int], BlockReads] = {}
        self._loose: set[int] = set()
        self._programs: set[int] = set()  # The editions that it has kept, or is about to.
        self._before_save: set[tuple[int, int]] = set()
        self._sweeps = False  # Whether it has been a writer of blocks. A few such are enough.
        self.copying = 0  # The size of the earlier checkpoint that is on its way to be shared.
        self._shares = self._has_shared = self._is_closed = False
        self._newest: Sequence[tuple[int, int]] | None = None  # As told since the last look.
        self._timer = loop.call_later(_LOOK_EVERY_S, self._look)
        self._first_look = self._do(self._note_old_drafts, lambda _: None)

    @property
    def is_shared(self) -> bool:
        return self._shared is not None

    @property
    def trouble(self) -> str:
        """Why `files` may lack a sound checkpoint."""
        return self._shelf.trouble

    @property
    def hangs(self) -> bool:
        return self._shelf.hangs

    @property
    def save_still_s(self) -> float:
        """For how long a checkpoint has waited to be written, with no byte seen to move."""
        if not self._open_writes:
            return 0.0
        if (moved := self.bytes_moved()) != self._moved:
            self._moved, self._moved_at = moved, self._loop.time()
        return max(self._loop.time() - self._moved_at - self.upload_s, 0.0)

    async def open(self) -> None:
        """Returns once the files are listed, or soon if their disk hangs."""
        await asyncio.wait([self._first_look], timeout=_FIRST_LOOK_S)

    def read_back(
        self, run: Run, then: Callable[[ExitOrder | None], None], silent: Callable[[], None]
    ) -> None:
        def go_on_without() -> None:
            self._thread.is_open = False
            silent()

        async def find() -> None:
            found = await find_folder(run, self._shared, go_on_without, is_pool=self._is_pool)
            if isinstance(found, ExitOrder):
                return then(found)
            if found != self._shared:
                if self._shared:
                    log.warning("the job's checkpoints are in %s, so this agent uses that", found)
                self._shared, self._shelf.checkpoints = found, Checkpoints([found, self._own])
                self._first_look = self._do(self._note_old_drafts, lambda _: None)
            self._thread.open()
            await self.open()
            then(None)

        if self._finding:
            self._finding.cancel()
        self._finding = self._loop.create_task(find())
        self._finding.add_done_callback(lambda task: task.cancelled() or task.result())

    def claim(self, job: int, *, spare: bool) -> None:
        def mark() -> None:
            with suppress(OSError):
                if spare:
                    write_durably(self._spare_mark, b"")
                else:
                    self._spare_mark.unlink(missing_ok=True)

        def work() -> None:
            with suppress(DataError):  # The next save tries again, and reports what is wrong.
                self._make_claims()

        if not self.admitted or spare != self.spare:
            self.job, self.spare, self.admitted = job, spare, True
            self._thread.do(mark)
            self._do(work, lambda _: None)

    def keep_program(self, start: Start, files: Sequence[SourceFile]) -> None:
        def work() -> None:
            try:
                self._make_claims()
                Programs(self._shelf.checkpoints.folders).keep(start, files)
            except DataError as error:
                self._programs.discard(edition)
                log.warning("the program's files were not kept for a later replay: %s", error)

        def note_in_home() -> None:
            note_as_own(self.job, start, files)
            keep_inputs(start)

        if (edition := edition_of(start)) not in self._programs:
            self._programs.add(edition)
            on_a_thread(note_in_home)
            self._do(work, lambda _: None)

    def share(self) -> None:
        if self._shared and self.admitted and not self._shares:
            self._shares = True
            self._do(self._share_own, lambda _: None)

    def note_newest(self, files: Sequence[tuple[int, int]]) -> None:
        self._newest = files

    def files(self) -> Sequence[tuple[int, int]]:
        return sorted(self._shelf.files - self._leaving)

    def listing(self, step: int, digest: int, then: Callable[[Listing | None], None]) -> None:
        self._shelf.read((step, digest), lambda store: store.open(step, digest).listing, then)

    def get(
        self,
        step: int,
        digest: int,
        block: Block,
        offset: int,
        into: Bytes,
        then: Callable[[bool], None],
    ) -> None:
        self._reads = {file: each for file, each in self._reads.items() if not each.is_over}
        if (step, digest) not in self._reads:
            self._reads[step, digest] = BlockReads(self._shelf, (step, digest))
        self._reads[step, digest].add(BlockRead(block, offset, into, then))

    def put(
        self,
        step: int,
        pieces: list[Bytes],
        plan: SavePlan,
        then: Callable[[tuple[Block, ...], str], None],
    ) -> None:
        """Like `save`, it displaces what waits for another step."""
        ticket, blocks = (step, object()), list[Block]()
        for other in [each for each in list(self._unput) if each[0] != step]:
            self._unput.pop(other, None)
        self._unput[ticket] = pieces

        def work() -> Saved:
            if not (parts := [[each] for each in self._unput.pop(ticket, ())]):
                raise DataError("a later checkpoint displaced it")
            self._make_claims()
            self._sweeps = True
            store = self._shelf.checkpoints.in_edition(plan.edition)
            blocks.extend(store.put(step, parts, job=self.job, base=plan.base))
            return Saved(0, step, 0)

        self._saving_bytes = sum(len(each) for call in list(self._unput.values()) for each in call)
        self._write(0, step, work, lambda saved: then(tuple(blocks), saved.error))

    def set_aside(self, pieces: list[Bytes], then: Callable[[list[Bytes] | None], None]) -> None:
        def report(done: asyncio.Future[list[Bytes] | None]) -> None:
            if not self._is_closed:
                then(done.result())

        on_a_thread(lambda: set_aside(self._own.parent, pieces)).add_done_callback(report)

    def save(self, order: SaveOrder, then: Callable[[Saved], None]) -> None:
        """Drops any earlier save that has yet to begin, so states cannot pile up on a slow disk."""
        self._queued.clear()
        self._queued = queued = [order]

        def work() -> Saved | None:
            try:
                taken = queued.pop()
            except IndexError:
                raise DataError("a later checkpoint displaced it") from None
            parts, is_writer = cut(taken), taken.gathered is not None
            if not (is_writer or parts.tensors or taken.pieces):
                return None
            self._make_claims()
            self._share_own()
            self._before_save = self._shelf.files
            self._sweeps |= is_writer and not parts.whole
            if is_writer:
                with suppress(DataError):
                    self._remove_abandoned_drafts(taken.step)
            return self._writer.save(self._shelf.checkpoints, taken, parts, job=self.job)

        blobs = (x for blob in (order.gathered.blobs if order.gathered else ()) for x in blob)
        self._saving_bytes = sum(map(len, (order.state, *blobs)))
        self._write(order.view, order.step, work, then)

    def join(self, join: Join, then: Callable[[Saved], None]) -> None:
        def work() -> Saved:
            self._make_claims()
            return self._writer.join(self._shelf.checkpoints, join, job=self.job)

        self._write(join.view, join.step, work, then)

    def _write(
        self, view: int, step: int, write: Callable[[], Saved | None], then: Callable[[Saved], None]
    ) -> None:
        def work() -> Saved | None:
            try:
                if (saved := write()) and saved.digest:
                    self._shelf.saved((step, saved.digest))
                return saved
            except DataError as error:
                log.warning("the checkpoint of step %d was not saved here: %s", step, error)
                is_full = getattr(error.__cause__, "errno", 0) in (errno.ENOSPC, errno.EDQUOT)
                return Saved(view, step, 0, str(error) + ". Make room there" * is_full)

        def ended(saved: Saved | None) -> None:
            hung.cancel()
            self._open_writes -= 1
            if saved is not None:
                then(saved)
                if self._sweeps and (saved.digest or saved.error):
                    self._do(self._find_loose, lambda _: None)

        self._open_writes, self._moved_at = self._open_writes + 1, self._loop.time()
        limit_s = write_limit_s(self._saving_bytes)
        silence = f"{self._shared or self._own} has not answered for {limit_s:,.0f} s"
        hung = self._loop.call_later(limit_s, then, Saved(view, step, 0, silence))
        self._do(work, ended)

    def stored(
        self, file: tuple[int, int], block: Block | None, then: Callable[[Bytes | None], None]
    ) -> None:
        self._shelf.read(file, lambda store: store.stored(file, block), then)

    def lacking(
        self, order: Copy, file: list[Bytes], then: Callable[[Sequence[Lacking], str], None]
    ) -> None:
        blocks: list[Lacking] = []

        def work(store: Checkpoints) -> None:
            blocks.extend(store.lacking(order.file[0], file, job=self.job))

        self._copy(order, work, lambda error: then(blocks, error))

    def add(
        self, order: Copy, block: Lacking | None, parts: list[Bytes], then: Callable[[str], None]
    ) -> None:
        def work(store: Checkpoints) -> None:
            store.add(order.file, block, parts, job=self.job)
            if block is None:
                self._shelf.saved(order.file)

        self._copy(order, work, then)

    def _copy(
        self, order: Copy, part: Callable[[Checkpoints], None], then: Callable[[str], None]
    ) -> None:
        def work() -> str:
            try:
                self._make_claims()
                part(self._shelf.checkpoints.in_edition(order.edition))
            except DataError as error:
                return str(error)
            return ""

        self._do(work, then)

    def is_saved_as(self, state: Bytes, digest: int) -> bool:
        return is_saved_as(state, digest)

    def loose(self) -> Sequence[int]:
        return sorted(step for step in self._loose if (step, LOOSE) not in self._leaving)

    def discard(
        self, files: Sequence[tuple[int, int]], needed: Sequence[tuple[int, int]], before: int
    ) -> None:
        def work() -> None:
            self._loose = self._loose - {step for step, digest in fresh if digest == LOOSE}
            with suppress(DataError):
                self._make_claims()
                stay = self._shelf.checkpoints.discard(
                    fresh, job=self.job, needed=needed, shared=self._shared, before=before
                )
                # A damaged one is listed again once it is not needed, so that it is deleted too.
                self._stuck |= stay
                self._shelf.hidden = self._shelf.hidden & {*needed, *self._stuck} | stay

        if self.admitted and (fresh := set(files) - self._leaving):
            self._leaving |= fresh
            self._do(work, lambda _: self._leaving.difference_update(fresh))

    def in_background(self, work: Callable[[], None]) -> None:
        self._thread.do(work)

    def close(self) -> asyncio.Future[None]:
        """The result comes when all is written. The process can exit without it."""
        self._timer.cancel()
        if self._finding:
            self._finding.cancel()
        self._is_closed = True
        return self._thread.do(self._share_at_exit)

    def bytes_moved(self) -> int:
        """How much it has read from files and written to them."""
        return bytes_moved(f"self/task/{self._thread.id}") + self._shelf.checkpoints.traffic.moved

    @property
    def upload_s(self) -> float:
        """How long it may take over the copy in hand, if no byte of that shows in `bytes_moved`."""
        return 0.0 if isinstance(self._shared, Path) else self.copying / _SLOWEST_UPLOAD

    def _share_at_exit(self) -> None:
        """A stop puts the history in a new shared folder, even if the run took no step."""
        if self._shared is None or self._has_shared or not (self.job and self._thread.is_open):
            return
        with suppress(DataError, OSError):
            if Checkpoints([self._own]).paths() and FolderClaim(self._shared).owner() == self.job:
                require_unclaimed(self._shared, self.job)
                self._shares = True
                self._share_own()

    def _make_claims(self) -> None:
        if not self._thread.is_open:  # This write began just before.
            raise DataError(f"the run's token has yet to be found in {self._shared}")
        if isinstance(self._shared, Path) and not (self._is_given or os.path.isdir(self._shared)):
            raise DataError(f"the job's shared folder {self._shared} is not mounted here")
        if self._shared:
            claim_shared(self._shared, self.job)
        with suppress(OSError):  # If this fails, so will the save, which reports the error.
            self._claim.make(self.job)

    def _share_own(self) -> None:
        """Copies what was saved before the job had its shared folder, whose history names it."""
        if not self._shares or self._has_shared:
            return
        known = self._with_idle_agents()
        try:
            for step, digest in reversed(known.only_in_later_folders(job=self.job)):
                if known.sound_copy(step, digest):
                    self._make_claims()
                    self.copying = known.open(step, digest).size
                    store = self._shelf.checkpoints
                    for problem in store.fetch([(step, digest)], known, job=self.job).values():
                        raise problem
                    Programs(known.folders).gather()
            self._has_shared = True
        except DataError as error:
            log.warning("an earlier checkpoint is not yet in the shared folder: %s", error)
        self.copying = 0

    def _with_idle_agents(self) -> Checkpoints:
        """A smaller run does not start the agents whose folders lie beside this one's."""
        assert self._shared is not None
        home, idle = self._own.parent, []
        with suppress(OSError, DataError):
            beside = (each for each in home.parent.glob("agent-*/") if not is_locked(each))
            idle = [each / FOLDER for each in beside if FolderClaim(each).owner() == self.job]
        return Checkpoints([self._shared, self._own, *idle])

    def _note_old_drafts(self) -> None:
        with suppress(DataError):
            self._old_drafts = self._shelf.checkpoints.drafts()
        self._find_loose()

    def _find_loose(self) -> None:
        store = self._shelf.checkpoints if self._sweeps else Checkpoints([self._own])
        with suppress(DataError):
            self._loose = store.loose(job=self.job) - {0}

    def _remove_abandoned_drafts(self, step: int) -> None:
        """Deletes half-written files, except new ones of this step, which a peer may be writing."""
        for path, of_step in self._shelf.checkpoints.drafts().items():
            if of_step < step or path in self._old_drafts:
                with suppress(OSError):
                    path.unlink()

    def _look(self) -> None:
        def again(_: None) -> None:
            self._timer = self._loop.call_later(_LOOK_EVERY_S, self._look)

        newest, self._newest, shelf = self._newest, None, self._shelf
        is_current = newest is not None and not (newest and shelf.files.isdisjoint(newest))
        is_idle = not shelf.trouble and self._shares == self._has_shared
        if self._shared and is_current and is_idle:
            again(None)
        else:
            self._do(self._share_own, again)

    def _do(
        self, work: Callable[[], Outcome], then: Callable[[Outcome], None]
    ) -> asyncio.Future[Outcome]:
        def job() -> Outcome:
            outcome = work()
            self._shelf.look()
            self._writer.forget({step for step, _ in self._shelf.files - self._before_save})
            return outcome

        def report(done: asyncio.Future[Outcome]) -> None:
            if not self._is_closed:
                then(done.result())

        future = self._thread.do(job, gated=True)
        future.add_done_callback(report)
        return future
