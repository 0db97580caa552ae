"""`samestep replay`: run one committed step again, here, and compare its bits with the ledger."""

from typing import Annotated

from typer import Option

from samestep.cli.options import Folder, Script, Trust, Workers
from samestep.postmortem.ledger_reader import LedgerReader
from samestep.postmortem.rerun import refuse_parents_steps, rerun_to
from samestep.storage.run_files import RunFiles
from samestep.system import seals


def replay(
    folder: Folder,
    step: Annotated[int, Option(min=0, help="The step to rerun.")],
    script: Script = None,
    workers: Workers = None,
    trust: Trust = False,
) -> None:
    """Rerun a step on this machine, from the checkpoint before it, and check it."""
    if trust:
        seals.trust()
    files = RunFiles(folder)
    ledger = LedgerReader.decode(files.payloads())
    commit = ledger.commit(step)
    refuse_parents_steps(ledger, step)
    with rerun_to(step + 1, files, ledger, script, workers, trust=trust) as rerun:
        if ledger.history.skips(step):
            print(f"step {step} was skipped, and the state passes through it as the ledger says")
        else:
            print(f"step {step} gave the bits that the ledger holds, digest {commit.digest:016x}")
        if not rerun.checked:
            print("the state after it is unchecked, since the replay came to none in the ledger")
