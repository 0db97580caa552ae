"""`samestep replace-coordinator`: gives one coordinator's seat to another, while the job runs."""

from typing import Annotated

from typer import Argument, Option

from samestep.cli.options import ByCoordinators, ByFolder, SecretFile
from samestep.client import Target
from samestep.transport.tcp import split_address


def replace_coordinator(
    old: Annotated[str, Argument(help="The HOST:PORT of the one that leaves, dead or alive.")],
    new: Annotated[str, Argument(help="That of a `coordinator --spare`, or on a launched host.")],
    folder: ByFolder = None,
    coordinators: ByCoordinators = None,
    secret_file: SecretFile = None,
    timeout: Annotated[
        float, Option(min=0.1, metavar="SECONDS", help="How long the change may take.")
    ] = 60.0,
) -> None:
    """Replace one coordinator, with the job running. Returns when the new one has the ledger."""
    for address in old, new:
        split_address(address)
    now = Target.of_options(folder, coordinators, secret_file).replace_coordinator(
        old, new, timeout
    )
    print(f"the coordinators are {','.join(now)}")
