"""Runs one machine's share of a job on a cluster, as `samestep launch` does.

Every machine in the host list runs an agent, and the first few also run a coordinator. Only those
few keep asking the leader for the job's status, so its load does not grow with the cluster.
"""

import asyncio
import time
from dataclasses import replace
from pathlib import Path

from samestep.core.errors import Exit, UsageError
from samestep.launcher.commands import Commands
from samestep.launcher.hosts import await_own_name
from samestep.launcher.logs import log_as
from samestep.launcher.options import AgentOptions, check_coordinator_count
from samestep.launcher.progress import Progress
from samestep.launcher.renumber import renumber
from samestep.launcher.run_folder import RunFolder
from samestep.launcher.supervisor import RunResult, Supervisor
from samestep.storage.run_files import Note

_POLL_S = 0.5
_ALONE_S = 600.0


def run_one_machine(
    options: AgentOptions,
    folder: Path,
    names: list[str],
    place: int,
    *,
    spares: int,
    coordinators: int,
    port: int,
    secret_file: Path | None,
) -> RunResult:
    """Returns when the job is over for this machine, which is the host `names[place]`."""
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
    return end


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
