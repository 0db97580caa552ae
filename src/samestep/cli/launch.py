"""`samestep launch`: the same command on every machine of a cluster.

Each machine finds its place in the host list. The first few run a coordinator, and all run an
agent. Only those few keep asking the leader for news, so its load does not grow with the cluster.
"""

import asyncio
import time
from dataclasses import replace
from pathlib import Path
from typing import Annotated

from typer import Option

from samestep.cli.agent_options import AgentOptions, takes_agent_options
from samestep.cli.options import SecretFile, check_coordinator_count, log_as
from samestep.core.errors import Exit, UsageError
from samestep.launcher.commands import Commands
from samestep.launcher.hosts import await_own_name, expand, own_place
from samestep.launcher.progress import Progress
from samestep.launcher.renumber import renumber
from samestep.launcher.run_folder import RunFolder
from samestep.launcher.supervisor import RunResult, Supervisor
from samestep.storage.run_files import Note

_POLL_S = 0.5
_ALONE_S = 600.0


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
    check_coordinator_count(coordinators)
    if spares >= len(names):
        raise UsageError(f"{spares} spares leave none of the {len(names)} hosts to do the work")
    options.policy(len(names) - spares)  # Refuses here what every agent would refuse.
    log_as(names[place], verbose=options.verbose)
    # With fewer hosts than coordinators, some share one, so the ledger suits any number of hosts.
    homes = [number % len(names) for number in range(coordinators)]
    home = RunFolder(folder)
    options = replace(options, checkpoint_dir=home.choose_shared(options.checkpoint_dir))
    plan = Commands(
        options=options,
        folder=home.path,
        secret_file=secret_file and secret_file.absolute(),
        addresses=[f"{names[at]}:{port + number}" for number, at in enumerate(homes)],
        coordinators=[number for number, at in enumerate(homes) if at == place],
        machines=len(names) - spares,
    )
    supervisor = _OneMachine(plan, place)
    note = Note(plan.addresses, str(plan.secret_file) if plan.secret_file else None, launched=True)
    if plan.coordinators:
        await_own_name(names[place])
    renumber(home, names, place=place, coordinators=plan.coordinators)
    if plan.coordinators:
        home.publish(note)
    end = supervisor.supervise()
    if plan.coordinators and end.status is not None:
        home.publish(Note(plan.addresses))
    if place == 0 or end.status is None:
        end.report()
    raise SystemExit(end.code)


class _OneMachine(Supervisor):
    def __init__(self, plan: Commands, place: int) -> None:
        super().__init__(plan, fresh=False)
        self._place = place
        self._staffed = False
        self._heard = time.monotonic()

    def staff(self, machines: int) -> None:
        if not self._staffed:
            self._staffed = True
            self.start_agent(self._place)
        elif not self.agents and not self.plan.coordinators:
            self.finish(RunResult(Exit.FINISHED, "the job was resized, and this machine left it"))

    async def pause(self) -> None:
        while True:
            await asyncio.sleep(_POLL_S)
            self._heard = time.monotonic() if self.client.connected else self._heard
            settled = all(agent.pid and agent.agent_id for agent in self.agents.values())
            if self.plan.coordinators or self.stopping or not (settled and self.client.connected):
                return

    def leaderless(self) -> None:
        for agent in self.agents.values():
            if agent.unexplained in list(Exit):  # It had the leader's last word.
                self.finish(
                    RunResult(Exit(agent.unexplained), f"{agent} has ended, and so has the job")
                )
        if time.monotonic() - self._heard > _ALONE_S:
            self.finish(RunResult(Exit.UNAVAILABLE, f"no leader has answered for {_ALONE_S:.0f} s"))

    def open_progress(self) -> Progress:
        return Progress.open() if self._place == 0 else Progress(silent=True)

    async def wind_down(self, end: RunResult) -> None:
        if self.plan.coordinators and end.status is not None:
            await asyncio.sleep(3 * _POLL_S)  # The other machines may yet ask how it ended.
        await super().wind_down(end)
