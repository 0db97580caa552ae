"""Reads how far this host's disk shows its job to have come, for rule 14 of docs/ledger.md."""

from contextlib import suppress
from pathlib import Path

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
from samestep.system.atomic import write_durably

_GIVEN_UP = "samestep.given-up"


def evidence_of(home: RunFolder, commands: Commands) -> Evidence:
    """Call once the folders have their names. What cannot be read shows nothing."""
    agent, found = home.path / f"agent-{commands.host_number}", Evidence(commands.host)
    with suppress(OSError, DataError, UsageError):
        found = replace(found, job=FolderClaim(agent).owner())
        # A checkpoint's last step may have yet to be committed.
        given_up = (agent / _GIVEN_UP).read_bytes().split() if (agent / _GIVEN_UP).exists() else []
        steps = (step - 1 for name, step in _checkpoints(agent).items() if name not in given_up)
        found = replace(found, steps=0 if home.is_adopted() else max(steps, default=0))
    idle = () if commands.coordinators else home.folders_of("coordinator")
    for folder in (each for each in idle if host_of(each, []) == commands.host):
        with suppress(OSError, DataError):
            digests = settled_digests(read_log(folder).payloads)
            if (settled := max(len(digests) - 1, once_settled(folder))) > found.settled:
                is_compared = settled < len(digests) and not home.note().successors
                found = replace(found, settled=settled, digest=digests[-1] if is_compared else 0)
    return found


def give_up_checkpoints(home: RunFolder, commands: Commands, steps: int) -> None:
    """Call if a leader with so many steps has accepted this host, though it showed more."""
    agent = home.path / f"agent-{commands.host_number}"
    with suppress(OSError, DataError):
        names = (name for name, step in _checkpoints(agent).items() if step > steps)
        write_durably(agent / _GIVEN_UP, b"\n".join(names))


def _checkpoints(agent: Path) -> dict[bytes, int]:
    return {b"%d-%x" % each: each[0] for each in Checkpoints([agent / FOLDER]).paths()}
