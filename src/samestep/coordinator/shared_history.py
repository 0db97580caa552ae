"""What a leader does for the job's shared folder, from its election until it loses the lead.

It first takes up whatever only the folder has. From then on the folder follows the ledger within a
second or two, and a stop or a finish is recorded as good only once the folder has every commit.
A run that takes the job no further leaves nothing there: its token goes at its halt.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from samestep.coordinator.archivist import Archivist, LearnedLog
from samestep.coordinator.former_folders import bring_checkpoints, require_readable, unless_hung
from samestep.core import entries
from samestep.core.entries import Break, Checkpoint, Commit, Entry, Finish, Halt, Run, TakeUp, View
from samestep.core.errors import DataError, Exit, UsageError, trying_to
from samestep.core.messages.agents import ExitOrder
from samestep.core.os_text import storable
from samestep.core.seats import Seats
from samestep.protocol import unsaved
from samestep.protocol.history import History
from samestep.storage import adoption, own_jobs, pool_sets, tokens
from samestep.storage.claims import FolderClaim, require_unclaimed
from samestep.storage.tenancy import RENEW_S, Tenancy, require_own_shared
from samestep.system.anchors import cast_off
from samestep.system.event_loop import on_a_thread
from samestep.system.paths import Location, is_url, locate
from samestep.system.patience import PATIENCE_S

log = logging.getLogger(__name__)
GOOD = Exit.FINISHED, Exit.STOPPED
# The entries that take a job further, or that put its earlier steps in doubt.
PROGRESS = Commit, Checkpoint, Finish, Break, entries.Finding, entries.Tie
_SAVE_EVERY_S = 1.0
_HALT_PATIENCE_S = 2 * PATIENCE_S
_BRIEF_S = 5.0  # For a halt that promises nothing of the folder, or is an earlier leader's.
_PAGE_ENTRIES = 512  # Few enough that commits and heartbeats pass between two pages.


def is_lasting(halt: Halt) -> bool:
    """Whether the folder needs it. An acquittal ends a review, which would be owed again."""
    return halt.code in GOOD or halt.acquits


class SharedFolder:
    """What every coordinator knows of the folder, whether or not it leads."""

    def __init__(
        self,
        given: Location | None,
        coordinators: Iterable[str],
        own: Path,
        *,
        remembered: bool,
        former: Location | None = None,
        launched: bool = False,
        by_pool: bool = False,
        secret: bytes = b"",
    ) -> None:
        """With `remembered`, `given` is from an earlier run, and the ledger may name a later.

        `former` is the folder that the launcher knew before, which an older ledger does not name.
        """
        self.former, self._secret = former, secret
        self.home = own.parent if launched else own  # The --dir that the user has given.
        self._own_set, self._by_pool = pool_sets.own_set(self.home), by_pool
        # Of the run that last got further: its entry, and how many came before its folder was used.
        self.last_run: Run | None = None
        self.before_folder = self._before_view_folder = 0
        self._view_folder = ""
        self.wanted = 0  # How many of the ledger's entries belong in the folder.
        # Whether the folder must have every entry before the next commit. Without a halt's end or a
        # new world size, it would let other machines run that step again with other bits.
        self.must_catch_up = False
        self.idle_tokens: set[int] = set()  # Those that no entry of the `wanted` names.
        self._world_size = 0
        self._given, self._remembered, self.own = given, remembered, own
        self._seats = Seats.of(coordinators)
        self._tokens: list[int] = []  # Of all the ledger's runs.
        self._tenancies: dict[Location, Tenancy] = {}
        self._agents: set[int] = set()  # Those of the run's last view.
        self._has_progressed = False  # Whether this run has taken the job further.
        # Until then it takes no lock, since its list of coordinators may be nobody's.
        self._has_had_leader = False

    def learned(self, index: int, entry: Entry, history: History) -> None:
        if self._given is not None and not self._has_had_leader:
            self.tenancy(self._given).lock_soon()
        self._has_had_leader = True
        if isinstance(entry, Run):
            self.idle_tokens.add(entry.token)
            self._tokens.append(entry.token)
            self._has_progressed = False
        if isinstance(entry, View):
            has_slots = history.start and history.start.settings.slots
            is_elastic = has_slots or (entry.policy and entry.policy.min_machines)
            self.must_catch_up |= self._world_size not in (0, entry.world_size) and not is_elastic
            self._world_size = entry.world_size
            if entry.shared not in ("", self._view_folder):
                self._view_folder, self._before_view_folder = entry.shared, index
            agents = {machine.id for machine in entry.machines}
            self._has_progressed &= not agents.isdisjoint(self._agents)
            self._agents = agents
        if isinstance(entry, Commit):
            self.last_run, self.before_folder = history.runs.entry, self._before_view_folder
        self._has_progressed &= not isinstance(entry, TakeUp)
        self._has_progressed |= isinstance(entry, PROGRESS)
        if self._has_progressed or (isinstance(entry, Halt) and is_lasting(entry)):
            self.wanted = index + 1
            self.idle_tokens.clear()
        self._has_progressed &= not isinstance(entry, Halt)
        if isinstance(entry, Halt | Commit):
            self.must_catch_up = isinstance(entry, Halt)

    def is_used(self, history: History) -> bool:
        return self._given is not None or bool(history.shared_folders)

    def find(self, recorded: list[str], proven: str, job: int) -> Location:
        """Chooses between this coordinator's folder and the ledger's. It may block."""
        given = self._given
        is_outdated = self._remembered and str(given) in recorded[:-1] and str(given) != proven
        if given is not None and not is_outdated:
            own_jobs.note_as_chosen(given)
            return given
        require_own_shared(named := locate(recorded[-1]))
        if not isinstance(named, Path) and not own_jobs.was_chosen(named):
            raise own_jobs.not_chosen(named, "the ledger")
        with trying_to(f"read {named}"):
            if FolderClaim(named).owner() == job:
                return named
        if given is None:
            raise DataError(
                f"the job's shared folder is {named}, and this machine does not find the job "
                "there. Mount it, or give --checkpoint-dir"
            )
        return given  # Machines may mount one folder at different paths.

    def set_in(self, folder: Location) -> int | None:
        """The set whose history it writes there. A --dir may outlive its pool. It may block."""
        number, name, _ = self._own_set
        if number is None or self._by_pool or pool_sets.has_had(folder, number, name):
            return number
        return None

    def tenancy(self, folder: Location) -> Tenancy:
        if folder not in self._tenancies:
            now, before, *_ = self._seats.lists
            of_a_pool = self._own_set.number is not None
            new = Tenancy(
                folder, now, self.own, of_a_pool=of_a_pool, tokens=self._tokens, secret=self._secret
            )
            self._tenancies.setdefault(folder, new).rename(before, now)
        return self._tenancies[folder]

    def seated(self, seats: Seats) -> None:
        """Every coordinator signs the folder's lock anew, since the leader may not live to."""
        self._seats, (now, before, *_) = seats, seats.lists
        for tenancy in list(self._tenancies.values()):
            tenancy.rename(before, now)
            if self._has_had_leader:
                tenancy.lock_soon()

    def close(self) -> None:
        for tenancy in self._tenancies.values():
            tenancy.release()


class SharedHistory:
    def __init__(self, shared: SharedFolder, history: History, ledger: LearnedLog) -> None:
        self.trouble = ""  # Why the folder is behind, if it is.
        self.run: Run | None = None  # Nothing is saved in a folder that lacks its token.
        self._shared, self._history, self._ledger = shared, history, ledger
        self._archivist: Archivist | None = None
        self._due = asyncio.Event()
        self._is_refused = False

    @property
    def saved(self) -> int:
        """How many entries the folder is known to hold."""
        return self._archivist.saved if self._archivist else 0

    @property
    def name(self) -> str:
        """The folder as the ledger is to name it. Empty until it has been found."""
        return str(self._archivist.checkpoint_dir) if self._archivist else ""

    def save_soon(self) -> None:
        self._due.set()

    async def take_up(
        self, append: Callable[[list[bytes]], None], is_running: Callable[[], bool]
    ) -> None:
        """Appends the entries that only the folder has. Raises `UsageError` if it may not lead.

        A job that `is_running` has all its entries, so it does not wait for a disk that hangs.
        """
        learned = self._ledger.learned
        await self._take_up_entries(append, is_running)
        if not is_running() and self._ledger.learned == learned:
            await self._require_every_commit()
        if not is_running():
            await self._bring_checkpoints()

    async def _require_every_commit(self) -> None:
        """Raises `UsageError` if the job may have gone on, with other ledgers, in another folder.

        Only the user can tell such a job from the original of which this is a copy.
        """
        history, own = self._history, self._shared.own
        if not (history.job and self._archivist) or adoption.is_adopted(own, history):
            return
        self.trouble = "looking for the job's last steps in its shared folders"
        try:
            doubt = (
                "" if await self._is_last(self._archivist.checkpoint_dir) else await self._doubt()
            )
        finally:
            self.trouble = ""
        if doubt:
            raise UsageError(
                f"the ledger may lack commits, since {storable(doubt)}. To go on from the ledger's "
                f"{history.cursor} steps instead, give "
                f"{storable(adoption.command(self._shared.home))} on each coordinator's host"
            )

    async def _is_last(self, folder: Location) -> bool:
        """Whether the job last committed with this folder, wherever it was or has been copied."""
        if self.saved > self._shared.before_folder:
            return True
        with suppress(DataError):
            run = self._shared.last_run
            return run is not None and await on_a_thread(partial(tokens.has_token, folder, run))
        return False

    async def _doubt(self) -> str:
        """Empty if the job has had no other folder, or that has nothing which the ledger lacks."""
        history = self._history
        last, is_found = history.proven_folder, False
        for former in self._formers([last] if last else []):
            await require_readable(former)
            with suppress(OSError, DataError, UsageError):  # That may be why the job leaves it.
                if (
                    await unless_hung(former, FolderClaim(folder := locate(former)).owner)
                    != history.job
                ):
                    continue
                archivist = Archivist(folder, self._ledger, job=lambda: history.job)
                with suppress(UsageError):  # The two have diverged.
                    if not await archivist.is_ahead():
                        is_found |= archivist.saved > self._shared.before_folder
                        continue
                return (
                    f"the job has gone on without it in {former}. To go on from there, give that "
                    "folder, or a copy of it, as --checkpoint-dir"
                )
        if is_found or not (last and history.cursor):
            return ""
        return (
            f"the job last had the shared folder {last}, and its history is not found there. Mount "
            "it, or give its new place as --checkpoint-dir"
        )

    def _formers(self, recorded: list[str]) -> list[str]:
        known = [str(self._shared.former)] if self._shared.former else []
        return [each for each in dict.fromkeys([*known, *recorded]) if each != self.name]

    async def _take_up_entries(
        self, append: Callable[[list[bytes]], None], is_running: Callable[[], bool]
    ) -> None:
        self.trouble = "waiting for the shared folder to answer"
        looking = asyncio.ensure_future(self._look())
        try:
            while not (await asyncio.wait([looking], timeout=_SAVE_EVERY_S))[0]:
                if is_running():
                    return
            if (archivist := looking.result()) is None:
                return
            missing = await archivist.missing()
        except (DataError, UsageError) as error:
            if is_running():
                return  # If it lasts, `follow` meets it too.
            if isinstance(error, UsageError):
                raise
            raise UsageError(f"the job cannot continue from its shared folder: {error}") from None
        finally:
            looking.cancel()
            self.trouble = ""
        await self._append_all(missing, archivist.checkpoint_dir, append)

    async def _append_all(
        self, missing: list[bytes], source: Location, append: Callable[[list[bytes]], None]
    ) -> None:
        if not missing:
            return
        *most, last = missing
        is_whole = isinstance(entries.decode(last), Halt)
        pages = [most[at : at + _PAGE_ENTRIES] for at in range(0, len(most), _PAGE_ENTRIES)]
        # These two share a block, since a ledger with only the first would seem to lack nothing.
        pages.append([last] if is_whole else [last, entries.encode(TakeUp())])
        for page in pages:
            await self._append_page(page, append)
        # A fork always starts from the shared folder, which is its own, so it needs no warning.
        own = self._shared.own
        if source not in (own, *own.parents):
            lack = "" if is_whole else ". That run did not stop, so its last seconds may be missing"
            log.warning(
                "taking up the shared folder's history, at step %d%s", self._history.cursor, lack
            )

    async def note_doubt(self, append: Callable[[list[bytes]], None]) -> None:
        """A ledger that comes without its fellows may lack the last seconds, as the folder may."""
        history = self._history
        if history.view and not history.halt and not history.may_lack_commits:
            await self._append_page([entries.encode(TakeUp())], append)

    async def _append_page(self, page: list[bytes], append: Callable[[list[bytes]], None]) -> None:
        goal = self._ledger.learned + len(page)
        append(page)
        while self._ledger.learned < goal:
            await asyncio.sleep(0.001)

    async def _bring_checkpoints(self) -> None:
        """Copies those that the job keeps from its former shared folders. Raises `UsageError`."""
        history = self._history
        formers = self._formers(history.shared_folders)
        if not formers or not self._archivist:
            return
        self.trouble = "copying the checkpoints from the job's former shared folder"
        try:
            folder = self._archivist.checkpoint_dir
            is_moving = not await self._is_last(folder)
            await bring_checkpoints(history, formers, folder, is_moving=is_moving)
        except DataError as error:
            raise UsageError(f"the job's checkpoints cannot follow it: {error}") from None
        finally:
            self.trouble = ""

    async def stay(self) -> None:
        """Renews the job's hold on the folder, also while a long copy is under way."""
        while True:
            await asyncio.sleep(RENEW_S)
            if self._archivist:
                with suppress(DataError, UsageError):
                    await on_a_thread(self._shared.tenancy(self._archivist.checkpoint_dir).hold)

    async def follow(self, halt: Callable[[ExitOrder], None]) -> None:
        """Keeps the folder up to date for ever, and calls `halt` if it cannot."""
        while True:
            self._due.clear()
            if self._shared.wanted > self.saved:
                try:
                    wanted = self._shared.wanted
                    saved = await self._insist(wanted, unsaved.UNSAVED_S, audited=False)
                    if not (saved or self._history.halt or self._history.runs.outlasts_store):
                        halt(self._failure())
                except UsageError as error:
                    if not self._history.halt:
                        halt(ExitOrder(Exit.USAGE, str(error)))
            with suppress(TimeoutError):
                async with asyncio.timeout(_SAVE_EVERY_S):
                    await self._due.wait()

    def _failure(self) -> ExitOrder:
        if self._is_refused:
            return ExitOrder(Exit.FAILED, f"{self.trouble}. Every commit is safe")
        what = f"its history to {self.name or 'the shared folder'}"
        return unsaved.cannot_save(what, self.trouble).exit_order

    async def give_token(self, run: Run) -> Run | ExitOrder:
        """The entry with a token that the folder now holds, or the halt to append in its place."""
        token, job = secrets.randbits(63) + 1, self._history.job
        self._shared.idle_tokens.add(token)

        async def write() -> bool:
            try:
                folder = (await self._find()).checkpoint_dir
                if not self._shared.wanted:
                    cast_off(folder)
                await on_a_thread(partial(require_unclaimed, folder, job))
                await on_a_thread(partial(tokens.write_token, folder, replace(run, token=token)))
            except DataError as error:
                self.trouble = str(error)
                return False
            self.trouble = ""
            return True

        try:
            if await self._outlasting(partial(self._keep_trying, write, _HALT_PATIENCE_S)):
                self.run = replace(run, shared=storable(self.name), token=token)
                return self.run
        except UsageError as error:
            return ExitOrder(Exit.USAGE, storable(str(error)))
        why = f"the run cannot begin without its shared folder: {storable(self.trouble)}"
        return ExitOrder(Exit.FAILED, f"{why}. Mend the folder, and run the same command again")

    async def objection(self, halt: Halt) -> ExitOrder | None:
        """Saves every entry before a good halt. If that fails, returns the halt that is true."""
        try:
            save = partial(self._insist, self._ledger.learned, _HALT_PATIENCE_S, audited=True)
            if await self._outlasting(save):
                return None
        except UsageError as error:
            return ExitOrder(Exit.USAGE, str(error))
        return ExitOrder(
            Exit.FAILED,
            f"the job has {halt.code.name.lower()} at step {self._history.cursor}, but the shared "
            f"folder lacks its history: {self.trouble}. Every commit is safe in --dir, so keep "
            "that. Mend the folder, and run the same command again",
        )

    async def share_halt(self, *, insist: bool) -> None:
        """Tries to save the halt itself. Without it, the folder reads as that of a killed job."""
        if self._shared.wanted > self.saved:
            with suppress(UsageError):
                patience_s = _HALT_PATIENCE_S if insist else _BRIEF_S
                await self._insist(self._shared.wanted, patience_s, audited=False)
        if self._archivist and not self._history.runs.is_open:
            await self._remove_tokens(self._archivist.checkpoint_dir)

    async def _remove_tokens(self, folder: Location) -> None:
        """That of a run which got further stays until the folder has a halt after it."""
        last, idle = self._history.runs.number, set(self._shared.idle_tokens)
        has_halt = self.saved >= max(self._ledger.learned, 1)
        if self.saved >= self._shared.wanted:  # Otherwise `follow` goes on trying.
            self.run = None

        def is_spent(number: int, token: int) -> bool:
            return token in idle or (has_halt and number <= last)

        with suppress(DataError, TimeoutError):  # The job then reads as interrupted there.
            removing = on_a_thread(partial(tokens.remove_tokens, folder, is_spent))
            await asyncio.wait_for(removing, _BRIEF_S)

    def _require_token(self, folder: Location) -> None:
        if (run := self.run) and not tokens.anchor_by_token(folder, run):
            raise DataError(
                f"{folder} lacks the file {tokens.file_name(run)}, so it is not the folder that "
                "this run began with. It may not be mounted on the leader's host"
            )

    async def share_resume(self) -> ExitOrder | None:
        """Call before the first commit after a resume or a resize: see `must_catch_up`.

        With `slots`, steps that are run again get the same bits, so a disk that fails or hangs
        holds the step up only briefly. Without, this returns the halt to append in its place.
        """
        is_safe = bool(self._history.start and self._history.start.settings.slots)
        patience_s = _BRIEF_S if is_safe else _HALT_PATIENCE_S
        try:
            if await self._insist(self._ledger.learned, patience_s, audited=False) or is_safe:
                return None
        except UsageError as error:
            return ExitOrder(Exit.USAGE, str(error))
        return ExitOrder(
            Exit.FAILED,
            f"the shared folder cannot be told that the job has resumed or been resized: "
            f"{self.trouble}. Other machines could then run the next steps with other bits, so "
            "none was committed. Mend the folder, and run the same command again",
        )

    async def _look(self) -> Archivist | None:
        """The archivist, if the folder has more entries than the ledger."""
        # If the job is running, its agents may have yet to call this coordinator.
        may_be_running = self._history.view is not None and not self._history.halt
        give_up = time.monotonic() + PATIENCE_S * may_be_running
        while True:
            try:
                archivist = await self._find()
                with suppress(DataError):  # Nothing is written until this succeeds.
                    await on_a_thread(self._shared.tenancy(archivist.checkpoint_dir).hold)
                return archivist if await archivist.is_ahead() else None
            except DataError as error:
                if time.monotonic() >= give_up and not self._history.runs.outlasts_store:
                    raise
                self.trouble = str(error)
            await asyncio.sleep(_SAVE_EVERY_S / 4)

    async def _find(self) -> Archivist:
        if self._archivist is None:
            history = self._history
            known = list(history.shared_folders), history.proven_folder, history.job
            folder = await on_a_thread(partial(self._shared.find, *known))
            found = Archivist(
                folder,
                self._ledger,
                job=lambda: history.job,
                check=self._require_token,
                own_set=await on_a_thread(partial(self._shared.set_in, folder)),
                tenure=self._shared.tenancy(folder).tenure,
            )
            self._archivist = self._archivist or found
        return self._archivist

    async def _outlasting(self, attempt: Callable[[], Awaitable[bool]]) -> bool:
        """A pool goes on trying where any other job gives up."""
        while not (is_done := await attempt()) and self._history.runs.outlasts_store:
            await asyncio.sleep(_SAVE_EVERY_S)
        return is_done

    async def _insist(self, count: int, patience_s: float, *, audited: bool) -> bool:
        return await self._keep_trying(partial(self._save, count, audited=audited), patience_s)

    async def _keep_trying(self, save: Callable[[], Awaitable[bool]], patience_s: float) -> bool:
        """Gives up on a folder that has failed for so long, or hung. A slow one gets its time."""
        began_at = time.monotonic()
        while time.monotonic() < began_at + patience_s:
            saving = asyncio.ensure_future(save())
            try:
                while not (await asyncio.wait([saving], timeout=_SAVE_EVERY_S))[0]:
                    moved_at = self._archivist.moved_at if self._archivist else began_at
                    if time.monotonic() > max(began_at, moved_at) + patience_s:
                        self.trouble = self.trouble or f"it has not answered for {patience_s:g} s"
                        return False
            finally:
                saving.cancel()
            if saving.result() or self._is_refused:  # No wait mends a refused credential.
                return saving.result()
            await asyncio.sleep(_SAVE_EVERY_S / 4)
        return False

    async def _save(self, count: int, *, audited: bool) -> bool:
        """Raises `UsageError` if the folder is in use by another run, or holds another history."""
        try:
            archivist = await self._find()
            await on_a_thread(self._shared.tenancy(archivist.checkpoint_dir).hold)
            await archivist.save(count, audited=audited)
        except DataError as error:
            self._is_refused = _is_refused_credential(error)
            if not self.trouble:
                log.error("the shared copy of the ledger falls behind: %s", error)
            self.trouble = str(error)
            return False
        self.trouble, self._is_refused = "", False
        return True


def _is_refused_credential(error: DataError) -> bool:
    cause = error.__cause__
    return isinstance(cause, PermissionError) and is_url(str(cause.filename))
