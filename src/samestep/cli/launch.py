"""`samestep launch`: the same command on every machine of a cluster."""

from functools import partial
from pathlib import Path
from typing import Annotated, NoReturn

from typer import Context, Option

from samestep.cli.agent_options import takes_agent_options
from samestep.cli.options import SecretFile
from samestep.cli.run import vouching_for_until
from samestep.core.errors import UNWELCOME, Cause, UsageError
from samestep.launcher.cluster import run_one_machine
from samestep.launcher.hosts import expand, own_place
from samestep.launcher.options import AgentOptions
from samestep.launcher.pool import join_pool
from samestep.launcher.supervisor import RunResult
from samestep.system import unread
from samestep.transport.access import split_addresses


@takes_agent_options
def launch(
    options: AgentOptions,
    context: Context,
    folder: Annotated[Path, Option("--dir", help="A folder for the job, best on a local disk.")],
    hosts: Annotated[
        str | None,
        Option(
            envvar=["SLURM_STEP_NODELIST", "SLURM_JOB_NODELIST"],
            help="Every machine, in the same order everywhere: a,b,c or node\\[01-64].",
        ),
    ] = None,
    host: Annotated[
        str | None,
        Option(help="This machine's name or address.", show_default="found by itself"),
    ] = None,
    spares: Annotated[int, Option(min=0, help="How many of the hosts are in reserve.")] = 0,
    coordinators: Annotated[
        str,
        Option(
            metavar="N|A,B,C",
            help="1, 3 or 5. Or, for a pool, the HOST:PORT of coordinators that run elsewhere.",
        ),
    ] = "3",
    port: Annotated[
        int, Option(min=1, max=65531, help="The first coordinator's port. The others' follow.")
    ] = 29610,
    secret_file: SecretFile = None,
    job_name: Annotated[
        str | None,
        Option(
            metavar="NAME",
            help="Hosts with this name are one job, even if their arguments or paths differ.",
        ),
    ] = None,
) -> None:
    """Run this machine's share of a job on a cluster, and restart whatever dies."""
    if options.pool:
        source = context.get_parameter_source("hosts")  # Slurm's list says nothing of a pool.
        is_typed = source is not None and source.name == "COMMANDLINE"
        options.refuse_beside_pool(hosts=hosts if is_typed else None, spares=spares or None)
        given = int(coordinators) if coordinators.isdecimal() else split_addresses(coordinators)
        end = join_pool(options, folder, given, host, port, secret_file, job_name=job_name)
        end.report()
        _exit(end)
    if hosts is None:
        raise UsageError("name the machines with --hosts, or give --pool LEAST-MOST")
    if not coordinators.isdecimal():
        raise UsageError("with --hosts, --coordinators is their number: 1, 3 or 5")
    names = expand(hosts)
    place = own_place(names, host)
    serve = partial(
        run_one_machine,
        folder=folder,
        names=names,
        place=place,
        spares=spares,
        coordinators=int(coordinators),
        port=port,
        secret_file=secret_file,
        job_name=job_name,
    )
    # Other hosts could not tell how long to wait for that rerun, or whether it has failed.
    end = serve(options) if len(names) > 1 else vouching_for_until(serve, options, folder)
    unread.deliver()
    # The first machine reports how the job ended. Any other reports only what its agent has not.
    if place == 0 or end.status is None or end.is_untold:
        end.report()
    _exit(end)


def _exit(end: RunResult) -> NoReturn:
    """The job goes on without a machine that it turns away, and a scheduler must see that."""
    raise SystemExit(UNWELCOME if end.cause is Cause.TURNED_AWAY else end.code)
