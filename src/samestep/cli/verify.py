"""`samestep verify`: is the job's record sound? It says what it checked, and what it could not."""

from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec
import typer

from samestep.cli.client import TIMEOUT_S, Target
from samestep.cli.options import (
    ByCoordinators,
    ByFolder,
    CheckpointDir,
    Json,
    ManifestFile,
    SecretFile,
    Timeout,
)
from samestep.core.entries import Fork
from samestep.core.errors import DataError, Exit, UsageError
from samestep.core.reduce.spec import runs
from samestep.launcher.run_folder import RunFolder
from samestep.postmortem.audit import check_chain, check_checkpoints, check_coverage
from samestep.postmortem.copies import Copies
from samestep.postmortem.ledger_reader import LedgerReader, spell_runs
from samestep.storage.checkpoints import Checkpoints


class Check(msgspec.Struct):
    result: Literal["ok", "failed", "unchecked"]
    detail: str


class FirstCheckpoint(msgspec.Struct):
    parent: str
    step: int
    skips: tuple[tuple[int, int], ...]


class Verification(msgspec.Struct):
    """What `--json` prints."""

    ok: bool
    committed_steps: int
    digest: str
    checks: dict[str, Check]
    forks: list[FirstCheckpoint]
    skipped_steps: tuple[tuple[int, int], ...]  # Half-open runs of those committed so far.


def verify(
    folder: ByFolder = None,
    coordinators: ByCoordinators = None,
    secret_file: SecretFile = None,
    checkpoint_dir: CheckpointDir = None,
    manifest: ManifestFile = None,
    json: Json = False,
    timeout: Timeout = TIMEOUT_S,
) -> None:
    """Check the ledger's copies and chain, the checkpoints, and each epoch's coverage."""
    target, copies = Target.of_options(folder, coordinators, secret_file), Copies()
    home = target.folder
    moving = home is None or home.live  # Asked first, since the job may end while this reads.
    if home is None:
        copies.add_coordinators(target.addresses, target.secret, timeout)
    else:
        copies.add_folders(_ledgers(home))
    if shared := checkpoint_dir or (home and home.shared()):
        copies.add_archive(shared)
    if not copies.sound and not copies.damaged:
        raise UsageError(f"{folder} holds no run: give the --dir or the --checkpoint-dir of a job")
    past = LedgerReader.decode(copies.longest())
    history = past.history

    def checkpoints() -> str:
        if checkpoint_dir is not None:
            return check_checkpoints(history, Checkpoints([checkpoint_dir]), complete=not moving)
        if home is None:
            raise UsageError("they are on the job's machines; give --checkpoint-dir if it has one")
        complete = not moving and (shared is not None or home.secret_file.exists())
        private = complete and shared is None
        return check_checkpoints(history, home.checkpoints(), complete=complete, private=private)

    checks = {
        "copies": _outcome(copies.check_agreement),
        "chain": _outcome(lambda: check_chain(past)),
        "checkpoints": _outcome(checkpoints),
    }
    checks["coverage"] = (
        _outcome(lambda: check_coverage(past, past.order(past.manifest(manifest))))
        if checks["chain"].result == "ok"
        else Check("unchecked", "it rests on the chain")
    )
    findings = Verification(
        ok=all(check.result != "failed" for check in checks.values()),
        committed_steps=history.cursor,
        digest=f"{history.chain:016x}",
        checks=checks,
        forks=[FirstCheckpoint(fork.parent, fork.step, fork.skips) for fork in history.forks],
        skipped_steps=_skipped(history.forks, history.cursor),
    )
    print(msgspec.json.encode(findings).decode() if json else _text(findings))
    raise typer.Exit(Exit.FINISHED if findings.ok else Exit.FAILED)


def _ledgers(home: RunFolder) -> list[Path]:
    """`run` keeps its secret and all its coordinators here, so none of them may be absent."""
    expected = len(home.note().coordinators) if home.secret_file.exists() else 0
    return sorted({*home.ledgers(), *(home.path / f"coordinator-{n}" for n in range(expected))})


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


def _text(findings: Verification) -> str:
    lines = [f"{name:12} {each.result}: {each.detail}" for name, each in findings.checks.items()]
    for fork in findings.forks:
        skips = f", to skip steps {spell_runs(fork.skips)}" if fork.skips else ""
        lines.append(f"{'fork':12} of {fork.parent} at step {fork.step}{skips}")
    if findings.skipped_steps:
        steps = spell_runs(findings.skipped_steps)
        lines.append(f"{'skipped':12} steps {steps} are empty: no rank consumed their records")
    return "\n".join([*lines, "verified" if findings.ok else "NOT verified"])
