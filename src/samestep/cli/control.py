"""`samestep stop` and `samestep resize`: requests to a running job's leader."""

import time
from typing import Annotated

from typer import Option

from samestep.cli.client import TIMEOUT_S, Target
from samestep.cli.options import MAX_MACHINES, ByCoordinators, ByFolder, Json, SecretFile, Timeout
from samestep.cli.status import print_status
from samestep.core.errors import Unavailable, UsageError
from samestep.core.messages.agents import ResizeRequest, StopRequest


def stop(
    folder: ByFolder = None,
    coordinators: ByCoordinators = None,
    secret_file: SecretFile = None,
    json: Json = False,
    timeout: Timeout = TIMEOUT_S,
) -> None:
    """Checkpoint at the next step and stop. Returns when the job has."""
    target = Target.of_options(folder, coordinators, secret_file)
    staffed_at = time.monotonic()
    while not target.ended(status := target.status(timeout)):
        if status.agents or status.over:
            staffed_at = time.monotonic()
        elif time.monotonic() - staffed_at > timeout:
            raise Unavailable(f"no agent has run for {timeout:g} s, so there is nothing to stop")
        target.request(StopRequest(), timeout)  # Repeated, since a new leader would not know.
        time.sleep(0.1)
    print_status(status, json=json)


def resize(
    machines: Annotated[int, Option(min=1, max=MAX_MACHINES, help="The new number of machines.")],
    folder: ByFolder = None,
    coordinators: ByCoordinators = None,
    secret_file: SecretFile = None,
    timeout: Timeout = TIMEOUT_S,
) -> None:
    """Change the number of machines between two steps, with the job running."""
    target = Target.of_options(folder, coordinators, secret_file)
    if not target.request(ResizeRequest(machines), timeout):
        raise UsageError(f"no job is running in {folder}: resume it with --machines {machines}")
    print(f"the job's size becomes {machines} between two steps, once that many agents are there")
