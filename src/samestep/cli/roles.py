"""`samestep coordinator` and `samestep agent`: run one such process in the foreground.

Nothing here restarts it if it dies. `run` and `launch` call these commands, and do that.
"""

import os
from pathlib import Path
from typing import Annotated

import msgspec
from typer import Exit, Option

from samestep.cli.agent_options import takes_agent_options
from samestep.cli.options import CheckpointDir, Coordinators, SecretFile, Verbose
from samestep.core.errors import UsageError
from samestep.launcher.logs import log_as
from samestep.launcher.options import MAX_MACHINES, AgentOptions, check_coordinator_count
from samestep.system import seals, unread
from samestep.system.log_files import LogFiles
from samestep.system.paths import locate
from samestep.transport.access import SECRET_VARIABLE, read_secret, split_addresses
from samestep.transport.tcp import split_address


def coordinator(
    listen: Annotated[
        str, Option(metavar="HOST:PORT", help="This coordinator's entry in --coordinators.")
    ],
    coordinators: Coordinators,
    folder: Annotated[Path, Option("--dir", help="Where its ledger is kept: a local disk.")],
    secret_file: SecretFile = None,
    checkpoint_dir: CheckpointDir = None,
    spare: Annotated[
        bool, Option("--spare", help="It is not in --coordinators, and waits to replace one.")
    ] = False,
    seats: Annotated[
        str, Option(hidden=True, help="The set that --coordinators stands for, in JSON.")
    ] = "null",
    remembered: Annotated[
        bool, Option("--remembered", hidden=True, help="An earlier run gave --checkpoint-dir.")
    ] = False,
    launched: Annotated[
        bool, Option("--launched", hidden=True, help="A launcher is about to open a run.")
    ] = False,
    launch: Annotated[
        str, Option(hidden=True, help="What its launcher was given, in JSON.")
    ] = "null",
    former: Annotated[
        Path | None,
        Option(
            "--former-checkpoint-dir",
            hidden=True,
            readable=False,
            help="The last run's shared folder.",
        ),
    ] = None,
    heritage: Annotated[
        str, Option(hidden=True, help="What the launcher found of earlier runs, in JSON.")
    ] = "null",
    trust: Annotated[
        bool, Option("--trust", help="Read the job's former store, though you have not named it.")
    ] = False,
    verbose: Verbose = False,
) -> None:
    """Hold one copy of a job's ledger, and lead the job when elected."""
    addresses = split_addresses(coordinators)
    check_coordinator_count(len(addresses))
    split_address(listen)
    if listen not in addresses and not spare:
        raise UsageError(
            f"--listen {listen} must be one of --coordinators, spelled the same, or give --spare"
        )
    secret = read_secret(secret_file)
    if trust:
        seals.trust()
    log_as(_name("coordinator", folder), verbose=verbose)
    # Each role is imported only when it is run, so that neither waits for the other's imports.
    from samestep.coordinator.main import serve
    from samestep.core.launches import Launch
    from samestep.core.seats import Seats
    from samestep.protocol.consensus.messages import Heritage

    serve(
        listen=listen,
        coordinators=addresses,
        folder=folder.absolute(),
        secret=secret,
        checkpoint_dir=checkpoint_dir and locate(checkpoint_dir),
        remembered=remembered,
        former=former and locate(former),
        launched=launched,
        launch=msgspec.json.decode(launch, type=Launch | None),
        heritage=msgspec.json.decode(heritage, type=Heritage | None),
        seats=msgspec.json.decode(seats, type=Seats | None) or Seats.of(addresses),
    )


@takes_agent_options
def agent(
    options: AgentOptions,
    coordinators: Coordinators,
    folder: Annotated[Path, Option("--dir", help="This agent's own folder, for checkpoints.")],
    machines: Annotated[
        int | None, Option(min=1, max=MAX_MACHINES, help="Machines in the job.", show_default="1")
    ] = None,
    listen: Annotated[
        str | None,
        Option(
            metavar="HOST:PORT",
            help="Where other agents reach this one. Port 0 is any port.",
            show_default="any port, on the route to the coordinators",
        ),
    ] = None,
    secret_file: SecretFile = None,
    host_number: Annotated[int, Option(min=0, hidden=True, help="Its index in --hosts.")] = 0,
    logs: Annotated[
        Path | None, Option(help="Where the workers' output is kept.", show_default="logs in --dir")
    ] = None,
    quiet_end: Annotated[
        bool, Option("--quiet-end", hidden=True, help="The parent prints why the job ended.")
    ] = False,
    crew: Annotated[int, Option(hidden=True, help="How many agents the launchers start.")] = 0,
    run: Annotated[int, Option(hidden=True, help="The number of its launcher's run.")] = 0,
) -> None:
    """Run one machine's workers. Agents beyond --machines wait as spares."""
    addresses, policy = split_addresses(coordinators), options.policy(options.machines(machines))
    if listen is not None:
        split_address(listen)
    secret = read_secret(secret_file)
    os.environ.pop(SECRET_VARIABLE, None)  # Training code often logs its whole environment.
    seals.hand_down(secret)
    if options.trust:
        seals.trust()
    files = LogFiles((logs or folder / "logs").absolute())
    log_as(_name("agent", folder), verbose=options.verbose, files=files)
    from samestep.agent.main import serve

    code = serve(
        coordinators=addresses,
        secret=secret,
        folder=folder.absolute(),
        logs=files,
        workers=options.workers,
        policy=policy,
        command=options.command,
        threads=options.threads,
        caller=options.caller,
        checkpoint_dir=options.checkpoint_dir and locate(options.checkpoint_dir),
        listen=listen,
        zone=options.zone or "",
        notice_s=options.notice,
        host_number=host_number,
        crew=crew,
        run_number=run,
        quiet_end=quiet_end,
    )
    unread.deliver()
    raise Exit(code)


def _name(role: str, folder: Path) -> str:
    """The label of this process's log lines.

    Under `run` and `launch` many processes share one log, so each goes by the name of its folder,
    such as `agent-3`.
    """
    return folder.name if folder.name.startswith(role) else role
