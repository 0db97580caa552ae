"""`samestep launch`: the same command on every machine of a cluster."""

from pathlib import Path
from typing import Annotated

from typer import Option

from samestep.cli.agent_options import takes_agent_options
from samestep.cli.options import SecretFile
from samestep.launcher.cluster import run_one_machine
from samestep.launcher.hosts import expand, own_place
from samestep.launcher.options import AgentOptions


@takes_agent_options
def launch(
    options: AgentOptions,
    folder: Annotated[Path, Option("--dir", help="A folder for the job, best on a local disk.")],
    hosts: Annotated[
        str,
        Option(
            envvar=["SLURM_STEP_NODELIST", "SLURM_JOB_NODELIST"],
            help="Every machine, in the same order everywhere: a,b,c or node\\[01-64].",
        ),
    ],
    host: Annotated[
        str | None, Option(help="Which of them this is.", show_default="by name or address")
    ] = None,
    spares: Annotated[int, Option(min=0, help="How many of the hosts are in reserve.")] = 0,
    coordinators: Annotated[int, Option(help="1, 3 or 5.")] = 3,
    port: Annotated[
        int, Option(min=1, max=65531, help="The first coordinator's port. The others' follow.")
    ] = 29610,
    secret_file: SecretFile = None,
) -> None:
    """Run this machine's share of a job on a cluster, and restart whatever dies."""
    names = expand(hosts)
    place = own_place(names, host)
    end = run_one_machine(
        options,
        folder,
        names,
        place,
        spares=spares,
        coordinators=coordinators,
        port=port,
        secret_file=secret_file,
    )
    # The first machine reports how the job ended. Any other reports only what its agent has not.
    if place == 0 or end.status is None or end.is_untold:
        end.report()
    raise SystemExit(end.code)
