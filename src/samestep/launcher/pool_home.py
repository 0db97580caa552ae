"""The --dir of a machine whose pool has its own coordinators.

Its ledgers belong to one set. They are put aside only for a later set in a folder that has had
theirs, since only such a set begins with all that theirs had saved.
"""

import shutil
from contextlib import suppress
from functools import reduce

from samestep.coordinator.shared_history import PROGRESS, is_lasting
from samestep.core import entries
from samestep.core.errors import DataError, UsageError, trying_to
from samestep.core.messages.status import HaltInfo
from samestep.launcher.run_folder import RunFolder
from samestep.protocol.consensus.lineage import extended
from samestep.storage import pool_sets
from samestep.storage.archive import Archive, Segment, Superseded
from samestep.storage.claims import FolderClaim
from samestep.storage.ledger import CorruptLedger, most_advanced_log, retire
from samestep.storage.pool_sets import Sign
from samestep.storage.run_files import RunFiles, continues
from samestep.system.atomic import write_durably
from samestep.system.paths import Location

_EARLIER = "earlier-set-"
_HALT_FILE = "samestep.halted"


class PoolHome(RunFolder):
    """Every method may block, and raises `DataError` if a folder fails."""

    def has_used(self, shared: Location) -> bool:
        return pool_sets.own_set(self.path).folder in ("", str(shared))

    def require_own_folder(self, shared: Location) -> None:
        """Raises `DataError` if the job's folder may yet appear there, or else `UsageError`."""
        number, name, _ = pool_sets.own_set(self.path)
        if number is None or pool_sets.has_had(shared, number, name):
            return
        with trying_to(f"read {shared}"):
            job, theirs = self._agents_claim.owner(), FolderClaim(shared).owner()
        is_blank = not (Archive(shared).sets().claimed or Archive(shared).segments())
        # With no ledger it cannot tell a job that is worth keeping, so it follows any new one.
        if not (job and (is_blank or job == theirs) if (own := self._steps()) is None else own):
            return
        if is_blank and (self.has_used(shared) or not own):
            raise DataError(
                f"{shared} has nothing of the job that has run in {self.path}. Mount it. To begin "
                "a new job there, give a new --dir"
            )
        raise UsageError(
            f"{shared} has never had set {number} of the pool that has run in {self.path}, so it "
            "is another folder or an older copy. Give the job's own --checkpoint-dir, or a whole "
            "copy of it. To go on from what this folder has, give a new --dir"
        )

    def enter(self, shared: Location, sign: Sign) -> None:
        """The last set's ledgers are kept aside, since they may go on where this one's does not."""
        if pool_sets.own_set(self.path).number is not None:
            with trying_to(f"write to {self.path}"):
                for ledger in self.ledgers():
                    for older in ledger.glob(f"{_EARLIER}*"):
                        shutil.rmtree(older)
                    retire(ledger, _EARLIER)
                # That set may have begun a job and saved none.
                self._agents_claim.path.unlink(missing_ok=True)
        pool_sets.note_own_set(self.path, shared, sign)

    def note_halt(self, halt: HaltInfo) -> None:
        """Call once a leader has told of it. A ledger cannot show that its last entry counts."""
        with suppress(OSError):  # A full disk must not change the job's result.
            write_durably(self.path / _HALT_FILE, halt.time.hex().encode())

    def hand_in_halt(self, shared: Location) -> None:
        """Writes what the set's leader would have, had the folder not been away at the end."""
        if not (mark := self.path / _HALT_FILE).exists():
            return
        with trying_to(f"use {self.path}"):
            with suppress(Superseded, CorruptLedger):
                self._hand_in(shared, mark.read_text())
            mark.unlink()

    def _hand_in(self, shared: Location, halted_at: str) -> None:
        number, name, _ = pool_sets.own_set(self.path)
        if number is None or not pool_sets.has_had(shared, number, name):
            return self.require_own_folder(shared)
        archive, (last, _) = Archive(shared, number), pool_sets.last_halt(shared)
        if (last and last.time.hex() == halted_at) or not (saved := archive.length()):
            return
        own = list(most_advanced_log(self.ledgers()).payloads)
        *rest, halt = map(entries.decode, own[saved:]) if own[saved:] else [None]
        if not (isinstance(halt, entries.Halt) and halt.time.hex() == halted_at):
            return
        is_kept = halt.by_command or is_lasting(halt) or any(isinstance(x, PROGRESS) for x in rest)
        if is_kept and continues(own, archive):
            archive.write(Segment(saved, len(own), reduce(extended, own, 0)), own[saved:])

    @property
    def _agents_claim(self) -> FolderClaim:
        return FolderClaim(self.path / "agent-0")

    def _steps(self) -> int | None:
        """None if no ledger here can tell."""
        with suppress(CorruptLedger):
            if ledgers := self.ledgers():
                log = most_advanced_log(ledgers, spare=len(ledgers) - 1)
                return RunFiles(log.folder).history().cursor if log.position.length else None
        return None
