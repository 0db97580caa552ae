"""Reads how far this host's disk shows its job to have come, for rule 14 of docs/ledger.md."""

from contextlib import suppress

from msgspec.structs import replace

from samestep.core.errors import DataError, UsageError
from samestep.core.messages.seats import Evidence
from samestep.launcher.commands import Commands
from samestep.launcher.renumber import host_of
from samestep.launcher.run_folder import RunFolder
from samestep.protocol.consensus.lineage import settled_digests
from samestep.storage.checkpoints import FOLDER, Checkpoints
from samestep.storage.claims import FolderClaim
from samestep.storage.company import once_settled
from samestep.storage.ledger import read_log


def evidence_of(home: RunFolder, commands: Commands) -> Evidence:
    """Call once the folders have their names. What cannot be read shows nothing."""
    agent, found = home.path / f"agent-{commands.host_number}", Evidence(commands.host)
    with suppress(OSError, DataError, UsageError):
        found = replace(found, job=FolderClaim(agent).owner())
        # A checkpoint's last step may have yet to be committed.
        steps = (step - 1 for step, _ in Checkpoints([agent / FOLDER]).paths())
        found = replace(found, steps=0 if home.is_adopted() else max(steps, default=0))
    idle = () if commands.coordinators else home.folders_of("coordinator")
    for folder in (each for each in idle if host_of(each, []) == commands.host):
        with suppress(OSError, DataError):
            digests = settled_digests(read_log(folder).payloads)
            if (settled := max(len(digests) - 1, once_settled(folder))) > found.settled:
                is_compared = settled < len(digests) and not home.note().successors
                found = replace(found, settled=settled, digest=digests[-1] if is_compared else 0)
    return found
