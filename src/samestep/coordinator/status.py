"""What `samestep status` shows: the job as its ledger records it, and as its leader sees it."""

from collections import Counter
from collections.abc import Collection
from statistics import fmean

from samestep.core.entries import Halt, StateSource
from samestep.core.errors import Exit
from samestep.core.messages.agents import Action
from samestep.core.messages.status import (
    AgentStatus,
    Fault,
    HaltInfo,
    State,
    Status,
    Suspect,
    WorkerStatus,
)
from samestep.core.reduce import teams
from samestep.protocol.history import History
from samestep.protocol.leader.leader import Leader
from samestep.protocol.leader.recovery.carried import cost_of_keepers
from samestep.protocol.leader.recovery.shards import weakest_copies

_PHASES = "read", "compute", "wait", "reduce", "commit"
_MOST_SLOW = 5
_HALTED: dict[Exit, State] = {Exit.FINISHED: "finished", Exit.STOPPED: "stopped"}


def recorded(history: History, files: Collection[tuple[int, int]] | None = None) -> Status:
    """All that the ledger alone can tell, as of a job that no process is running.

    `files` has the step and digest of each checkpoint that exists. Without it, those are listed
    that the job does not prune.
    """
    view, commits = history.view, history.recent_commits
    machines, policy = (view.job_machines, view.policy) if view else ((), None)
    if files is None:
        saved = set(history.retention.kept)
    else:
        saved = {
            at for at, each in history.checkpoints.items() if any(x in files for x in each.files)
        }
    scalars = commits[-1].scalars if commits else {}
    halt = None if history.runs.is_open else history.halt
    known, kept_out = history.suspects, history.suspects.kept_out
    return Status(
        state=_HALTED.get(halt.code, "failed") if halt else "interrupted",
        committed_steps=history.cursor,
        total_steps=history.limit,
        digest=_hex(history.chain),
        step=history.cursor,
        view=view.number if view else 0,
        world_size=sum(each.workers for each in machines),
        machines=len(machines),
        wanted_machines=len(machines),
        pool=(policy.min_machines or 1, policy.machines) if policy and policy.pool else None,
        suspects=[
            Suspect(x.machine.address, home, known.counts[home], x.step, x.what, home in kept_out)
            for home, x in known.latest.items()
        ],
        in_doubt_from=known.sound_at,
        run_s=history.runs.time_use.spent_s(),
        first_time_s=history.runs.time_use.first_time_s,
        steps_per_s=_steps_per_s(history),
        step_time_s={
            phase: fmean([getattr(commit.timing, f"{phase}_us") for commit in commits]) / 1e6
            for phase in (_PHASES if commits else ())
        },
        slowest_ranks=Counter(commit.timing.slowest_rank for commit in commits).most_common(3),
        scalars={history.commits.keys[place]: value for place, value in scalars.items()}
        | history.metrics,
        checkpoints=sorted(saved),
        checkpoints_seen=files is not None,
        named={name: step for name, step in history.named.items() if step in saved},
        nans={nan.name: nan.step for nan in history.checks.nans},
        unmatched_from=min(history.matching.owed[:1], default=None),
        keepers=cost_of_keepers(history, history.checks.keepers),
        job=_hex(history.job) if history.job else "",
        run=history.runs.number,
        run_is_open=history.runs.is_open,
        faults=[
            Fault(view.number, view.start, view.reason, view.time)
            for view in history.recent_views
            if view.number > 1 and not view.planned
        ],
        last_halt=_halt_info(history.last_halt) if history.last_halt else None,
    )


def live(leader: Leader, *, with_workers: bool) -> Status:
    history = leader.term.history
    files = {file for each in leader.term.roster.heartbeats.values() for file in each.files}
    status, heartbeats, directive = (
        recorded(history, files if leader.term.roster.heartbeats else None),
        leader.term.roster.heartbeats,
        leader.term.directive,
    )
    machines = history.view.machines if history.view and not history.halt else ()
    status.wanted_machines = leader.term.wanted_machines
    if history.runs.is_open:
        status.waiting_for, status.shortage = leader.waiting_for, leader.shortage
        status.run_s = history.runs.time_use.spent_s(leader.term.port.date())
        status.turned_away = list(leader.newcomers.recent)
        status.unsaved = leader.term.checkpoint_schedule.trouble
        if (policy := leader.term.roster.policy).pool:
            status.pool = policy.min_machines or 1, status.wanted_machines
        if history.halt or leader.is_between_views:
            status.state = "waiting"
            if bad := next((x for x in heartbeats.values() if x.process.disk_trouble), None):
                status.waiting_for += f" ({bad.machine.address}: {bad.process.disk_trouble})"
            status.waiting_for += leader.term.roster.deaf_links
        else:
            status.state = "replaying" if directive.replayed else "running"
            status.step = directive.step
    slow = sorted(leader.term.pace.slow.values(), key=lambda each: -each.cost_s)
    status.slow_machines = [(each.machine.address, each.cost_s) for each in slow[:_MOST_SLOW]]
    status.following = [each.address for each in machines if each.id in directive.following]
    staying = (each for each in heartbeats.values() if each.notice_s is None)
    status.weakest_copies = weakest_copies(history, staying) if machines else None
    if len(machines) > 2 and directive.action is not Action.WAIT:
        zones = tuple(machine.zone for machine in machines)
        status.teams = str(teams.form(directive.routing.schedule, zones))
    status.last_copies = {_hex(x): steps for x, steps in leader.term.copies.last.items()}
    placed = {machine.id for machine in machines}
    for id_, heartbeat in heartbeats.items():
        it = heartbeat.machine
        status.agents.append(
            AgentStatus(
                _hex(id_),
                heartbeat.process.pid,
                it.address,
                it.home,
                it.workers,
                spare=id_ not in placed,
                leaving=heartbeat.notice_s is not None,
                starting=id_ in leader.term.invitations.open and not heartbeat.activity.joining,
            )
        )
    for machine in machines if with_workers else ():
        pids = dict(
            enumerate(
                heartbeats[machine.id].process.worker_pids if machine.id in heartbeats else ()
            )
        )
        for local in range(machine.workers):
            rank = len(status.workers)
            status.workers.append(WorkerStatus(rank, pids.get(local) or None, _hex(machine.id)))
    return status


def _steps_per_s(history: History) -> float | None:
    """The rate of the recent commits. Recoveries count, but not the time between two runs."""
    starts = (view.time for view in history.recent_views if view.source is not StateSource.LIVE)
    since = max(starts, default=0.0)
    times = [commit.time for commit in history.recent_commits if commit.time > since]
    return (len(times) - 1) / (times[-1] - times[0]) if times and times[-1] > times[0] else None


def _halt_info(halt: Halt) -> HaltInfo:
    agents = tuple(map(_hex, halt.agents))
    return HaltInfo(halt.code, halt.reason, halt.time, agents, halt.by_command, halt.cause)


def _hex(value: int) -> str:
    return f"{value:016x}"
