"""`samestep verify`: check what a job has stored, and say which checks could not be made."""

import msgspec
import typer

from samestep.cli.options import (
    ByCoordinators,
    ByFolder,
    CheckpointDir,
    Json,
    ManifestFile,
    SecretFile,
    Timeout,
)
from samestep.client import TIMEOUT_S, Target
from samestep.core.errors import Exit
from samestep.postmortem.ledger_reader import spell_runs
from samestep.postmortem.verification import Verification, verify_job
from samestep.system.paths import locate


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
    target = Target.of_options(folder, coordinators, secret_file)
    findings = verify_job(
        target, checkpoint_dir and locate(checkpoint_dir), manifest or [], timeout
    )
    print(msgspec.json.encode(findings).decode() if json else _text(findings))
    raise typer.Exit(Exit.FINISHED if findings.ok else Exit.FAILED)


def _text(findings: Verification) -> str:
    lines = [f"{name:12} {each.result}: {each.detail}" for name, each in findings.checks.items()]
    for fork in findings.forks:
        skips = f", to skip steps {spell_runs(fork.skips)}" if fork.skips else ""
        lines.append(f"{'fork':12} of {fork.parent} at step {fork.step}{skips}")
    lines += (f"{'edit':12} at step {x.step}: {'; '.join(x.changes)}" for x in findings.edits)
    lines += (f"{'repeats':12} {remark}" for remark in findings.repeats)
    lines += (
        f"{'audited':12} {x.passed / x.slots:.1%}, or {x.passed:,} of {x.slots:,} slots: {x.home}"
        for x in findings.audited
    )
    if findings.skipped_steps:
        steps = spell_runs(findings.skipped_steps)
        lines.append(f"{'skipped':12} steps {steps} are empty: no rank consumed their records")
    return "\n".join([*lines, "verified" if findings.ok else "NOT verified"])
