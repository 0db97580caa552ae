"""`samestep stop`, `resume`, `resize` and `drain`: requests to a running job."""

import time
from pathlib import Path
from typing import Annotated

from typer import Option

from samestep.agent.drain import drain as drain_folder
from samestep.cli.options import (
    ByCoordinators,
    ByFolder,
    Json,
    SecretFile,
    Timeout,
)
from samestep.cli.status import print_status
from samestep.client import TIMEOUT_S, Target
from samestep.core.entries import Halt
from samestep.core.errors import NOTICE_S, UsageError
from samestep.core.messages.agents import ResizeRequest
from samestep.launcher.options import MAX_MACHINES, MAX_NOTICE_S
from samestep.storage import pool_sets
from samestep.storage.archive import Archive
from samestep.system.paths import Location, is_url, locate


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
    coordinators: ByCoordinators = None,
    folder: Annotated[
        Path | None,
        Option(
            *("--dir", "--checkpoint-dir"),
            parser=Path,
            metavar="PATH",
            help="The job's shared folder or URL.",
        ),
    ] = None,
    machines: Annotated[
        int | None,
        Option(
            min=1, max=MAX_MACHINES, help="Begin only at this size.", show_default="the agents'"
        ),
    ] = None,
    secret_file: SecretFile = None,
    timeout: Timeout = TIMEOUT_S,
) -> None:
    """Open a halted job's next run, for agents that you start yourself, or for a pool."""
    target = Target.of_options(folder, coordinators, secret_file)
    shared = folder and locate(folder)
    # A pool's own coordinators leave at a halt, and the next ones read the folder's mark.
    has_own = shared and Archive(shared).sets().claimed
    if not has_own and (number := target.resume(machines or 0, timeout)):
        return print(f"run {number} is open: start its agents")
    assert shared is not None
    if machines:
        raise UsageError(f"--machines needs coordinators that stay, and none hold {shared}")
    if halt := _last_halt(shared, timeout):
        pool_sets.ask_to_resume(shared, halt)
    elif not Archive(shared).segments():
        raise UsageError(f"{shared} holds no job")
    print("the pool may go on: start its machines")
    if not has_own:
        print("If its coordinators run apart, start those first, and give this command again")


def _last_halt(shared: Location, timeout_s: float) -> Halt | None:
    """A pool that had not begun shows its stop only as its coordinators leave."""
    give_up = time.monotonic() + timeout_s
    while True:
        sign = None if Archive(shared).segments() else pool_sets.latest(shared).sign
        halt = pool_sets.last_halt(shared)[0]
        if halt or not sign or sign.is_closed or time.monotonic() > give_up:
            return halt
        time.sleep(0.2)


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
        if target.folder and not target.folder.ledgers() and target.folder.folders_of("agent"):
            raise UsageError(
                f"{folder} has no coordinator, so a job cannot be reached through it. Give the "
                "--dir on a coordinator's host, or --coordinators"
            )
        where = f"in {target.folder.given}" if target.folder else f"at {coordinators}"
        raise UsageError(f"no job is running {where}: resume it with --machines {machines}")
    print(f"the job's size becomes {machines} between two steps, once that many agents are there")


def drain(
    folder: ByFolder = None,
    machine: Annotated[
        str | None,
        Option(
            metavar="HOST[:PORT]",
            help="An agent's address, as `status` shows it.",
            show_default="the one in --dir",
        ),
    ] = None,
    within: Annotated[
        float,
        Option(min=0, max=MAX_NOTICE_S, metavar="SECONDS", help="How long the machine has left."),
    ] = NOTICE_S,
    coordinators: ByCoordinators = None,
    secret_file: SecretFile = None,
    timeout: Timeout = TIMEOUT_S,
) -> None:
    """Have one machine hand its work over and leave. Returns when it has."""
    if machine is not None:
        target = Target.of_options(folder, coordinators, secret_file)
        if not target.drain(machine, within, timeout):
            raise UsageError(f"the job has no agent at {machine}. `status --json` lists them")
    elif folder is None or coordinators is not None or is_url(folder):
        raise UsageError("name the machine with its own --dir, or with --machine")
    elif not drain_folder(folder, within, timeout):
        raise UsageError(f"no agent is running in {folder}. Name any other with --machine")
    print("the machine has left the job")
