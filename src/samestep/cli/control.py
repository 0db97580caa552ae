"""`samestep stop`, `resume` and `resize`: requests to a job's leader."""

from typing import Annotated

from typer import Option

from samestep.cli.options import ByCoordinators, ByFolder, Coordinators, Json, SecretFile, Timeout
from samestep.cli.status import print_status
from samestep.client import TIMEOUT_S, Target
from samestep.core.errors import UsageError
from samestep.core.messages.agents import ResizeRequest
from samestep.launcher.options import MAX_MACHINES


def stop(
    folder: ByFolder = None,
    coordinators: ByCoordinators = None,
    secret_file: SecretFile = None,
    json: Json = False,
    timeout: Timeout = TIMEOUT_S,
) -> None:
    """Checkpoint at the next step and stop. Returns when the job has."""
    target = Target.of_options(folder, coordinators, secret_file)
    print_status(target.stop(timeout), json=json)


def resume(
    coordinators: Coordinators,
    machines: Annotated[
        int | None,
        Option(
            min=1, max=MAX_MACHINES, help="Begin only at this size.", show_default="the agents'"
        ),
    ] = None,
    secret_file: SecretFile = None,
    timeout: Timeout = TIMEOUT_S,
) -> None:
    """Open a halted job's next run, for agents that you start yourself."""
    number = Target.of_options(None, coordinators, secret_file).resume(machines or 0, timeout)
    print(f"run {number} is open: start its agents")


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
        where = f"in {folder}" if folder else f"at {coordinators}"
        raise UsageError(f"no job is running {where}: resume it with --machines {machines}")
    print(f"the job's size becomes {machines} between two steps, once that many agents are there")
