"""Gathers every copy of a job's ledger, runs the checks of `audit` on it, and lists the results."""

from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec

from samestep.client import Target
from samestep.core.entries import Fork
from samestep.core.errors import DataError, Exit, UsageError
from samestep.core.reduce.spec import runs
from samestep.data.overlap import overlaps
from samestep.launcher.renumber import host_of
from samestep.postmortem.audit import check_chain, check_checkpoints, check_coverage
from samestep.postmortem.audited_shares import Share, audited_shares
from samestep.postmortem.copies import Copies
from samestep.postmortem.editions import edits_of
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.protocol.history import History
from samestep.storage.checkpoints import Checkpoints
from samestep.storage.ledger import DATABASE
from samestep.storage.run_files import RunFiles
from samestep.system.paths import Location
from samestep.transport.tcp import split_address


class Check(msgspec.Struct):
    result: Literal["ok", "failed", "unchecked"]
    detail: str


class ForkSummary(msgspec.Struct):
    parent: str
    step: int
    skips: tuple[tuple[int, int], ...]


class EditSummary(msgspec.Struct):
    step: int  # The first that the changed program committed.
    changes: list[str]


class Verification(msgspec.Struct):
    """What `samestep verify --json` prints."""

    ok: bool
    committed_steps: int
    digest: str
    checks: dict[str, Check]
    forks: list[ForkSummary]
    # The skipped steps among those committed so far, as half-open ranges.
    skipped_steps: tuple[tuple[int, int], ...]
    edits: list[EditSummary]
    repeats: list[str]  # Each source that holds records of an earlier one, under new ids.
    audited: list[Share]  # Empty if the job has never made audits.


def verify_job(
    target: Target, checkpoint_dir: Location | None, manifests: list[Path], timeout_s: float
) -> Verification:
    """A check that fails, or that cannot be made, is part of the result and raises nothing."""
    home = target.folder
    # This is asked before anything is read, since the job may end in the meantime.
    moving = home is None or home.live
    shared = checkpoint_dir or (home.shared() if home else None)
    copies = _read_copies(target, shared, timeout_s)
    if not copies.sound and not copies.damaged:
        raise UsageError(
            f"{home and home.given} holds no run: give the --dir or the --checkpoint-dir of a job"
        )
    ledger = LedgerReader.decode(copies.longest())
    history = ledger.history
    if home:
        home.require_whole(history.length)

    def checkpoints() -> str:
        if checkpoint_dir is not None:
            return check_checkpoints(history, Checkpoints([checkpoint_dir]), later=later)
        if home is None:
            raise UsageError("they are on the job's machines; give --checkpoint-dir if it has one")
        if shared is None and not _holds_whole_job(home):  # Other hosts have files too.
            return check_checkpoints(history, home.checkpoints(), later=None)
        private = not moving and shared is None
        return check_checkpoints(history, home.checkpoints(), later=later, private=private)

    def later() -> History:
        newest = _read_copies(target, shared, timeout_s).longest()
        return LedgerReader.decode(newest).history

    repeats: list[str] = []

    def coverage() -> str:
        manifest = ledger.manifest(manifests)
        repeats.extend(overlaps(manifest, within_phases=True))
        return check_coverage(ledger, ledger.order(manifest))

    # A folder that the user names may be a backup, and one that a start has noted may be new.
    owed = 0 if moving or (home and shared != home.shared()) else _owed_by_shared(history)
    checks = {
        "copies": _outcome(lambda: copies.check_agreement(owed)),
        "chain": _outcome(lambda: check_chain(ledger)),
        "checkpoints": _outcome(checkpoints),
    }
    checks["coverage"] = (
        _outcome(coverage)
        if checks["chain"].result == "ok"
        else Check("unchecked", "it rests on the chain")
    )
    if (first := history.suspects.sound_at) is not None and first < history.cursor:
        doubt = f"a machine may have spoilt the steps from {first} on. No replay has cleared them"
        checks["review"] = Check("failed", doubt)
    return Verification(
        ok=all(check.result != "failed" for check in checks.values()),
        committed_steps=history.cursor,
        digest=f"{history.chain:016x}",
        checks=checks,
        forks=[ForkSummary(fork.parent, fork.step, fork.skips) for fork in history.forks],
        skipped_steps=_skipped(history.forks, history.cursor),
        edits=[EditSummary(each.step, each.changes) for each in edits_of(ledger)],
        repeats=repeats,
        audited=audited_shares(ledger.entries) if checks["chain"].result == "ok" else [],
    )


def _read_copies(target: Target, shared: Location | None, timeout_s: float) -> Copies:
    copies = Copies()
    if target.folder is None:
        copies.add_coordinators(target.coordinators(timeout_s), target.secret, timeout_s)
    else:
        copies.add_folders(_ledgers(target.folder))
    if shared:
        copies.add_archive(shared)
    return copies


def _owed_by_shared(history: History) -> int:
    """How many entries the shared copy had for certain: a stop or a finish waits for it."""
    halt = None if history.runs.is_open else history.halt
    is_good = halt is not None and halt.code in (Exit.FINISHED, Exit.STOPPED)
    if is_good and history.cursor and history.shared_folders:
        return history.commits.index_of(history.cursor - 1) + 1
    return 0


def _holds_whole_job(home: RunFiles) -> bool:
    """Whether `samestep run` made the folder. A host of `launch` may keep a `secret` there too."""
    is_local = all(each.startswith("127.0.0.1:") for each in home.note().coordinators)
    return is_local and home.secret_file.exists()


def _ledgers(home: RunFiles) -> list[Path]:
    """The coordinators' folders, including those that should exist and do not."""
    if home.shared() == home.path and not home.folders_of("agent"):
        # A fork's first run makes its ledgers before it starts an agent, and may end in between.
        return [each for each in home.ledgers() if (each / DATABASE).exists()]
    expected = len(home.note().coordinators) if _holds_whole_job(home) else 0
    used = (x for x in home.ledgers() if (x / DATABASE).exists() or not _is_vacated(home, x))
    return sorted({*used, *(home.path / f"coordinator-{n}" for n in range(expected))})


def _is_vacated(home: RunFiles, folder: Path) -> bool:
    """Whether the host that made this folder is known not to have its seat any more."""
    seats = enumerate(home.note().coordinators)
    hosts = {f"coordinator-{place}": split_address(address)[0] for place, address in seats}
    return bool(hosts) and host_of(folder, []) not in (None, hosts.get(folder.name))


def _outcome(check: Callable[[], str]) -> Check:
    try:
        return Check("ok", check())
    except DataError as error:
        return Check("failed", str(error))
    except UsageError as error:
        return Check("unchecked", str(error))


def _skipped(forks: list[Fork], cursor: int) -> tuple[tuple[int, int], ...]:
    skips = (range(start, min(stop, cursor)) for fork in forks for start, stop in fork.skips)
    return runs(step for skip in skips for step in skip)
