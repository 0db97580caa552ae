"""`samestep status`: how far a job has come, and what it waits for."""

import sys
import time
from collections.abc import Iterator
from typing import Annotated

import msgspec
from rich.console import Console
from rich.live import Live
from rich.text import Text
from typer import Option

from samestep.cli.options import ByCoordinators, ByFolder, Json, SecretFile, Timeout
from samestep.client import TIMEOUT_S, NoLeader, Target
from samestep.core.errors import Exit
from samestep.core.messages.status import CoordinatorStatus, Fault, Status, Suspect
from samestep.launcher.progress import headline

_WATCH_EVERY_S = 1.0


def status(
    folder: ByFolder = None,
    coordinators: ByCoordinators = None,
    secret_file: SecretFile = None,
    json: Json = False,
    watch: Annotated[bool, Option("--watch", help="Repeat until the job ends.")] = False,
    timeout: Timeout = TIMEOUT_S,
) -> None:
    """Show a job's progress, processes and recent faults, during a run or after it."""
    target = Target.of_options(folder, coordinators, secret_file)
    if watch:
        with target.connected() as followed:
            return _watch(followed, timeout, json=json)
    try:
        print_status(found := target.status(timeout), json=json)
        if doubt := _doubt(target, found):
            print(f"samestep: {doubt}", file=sys.stderr)
    except NoLeader as error:
        if json:
            print_status(error, json=True)
        raise


def _doubt(target: Target, status: Status) -> str:
    """Why a host that takes no part in the job may not know its state."""
    home = target.folder
    if not (status.over and home and home.has_fellows) or status.state == "finished":
        return ""
    if not (home.live or home.shared()):
        return "that is what this host last saw. Other hosts may have resumed the job since"
    is_running = status.state == "interrupted" and target.is_held(status)
    return "the job is running without this host" if is_running else ""


def print_status(news: Status | NoLeader, *, json: bool) -> None:
    if not json:
        print(_text(news), flush=True)
    elif isinstance(news, Status):
        print(msgspec.json.encode(news).decode(), flush=True)
    else:
        told = {"state": "unavailable", "waiting_for": str(news), "coordinators": news.coordinators}
        print(msgspec.json.encode(told).decode(), flush=True)


def _watch(target: Target, timeout_s: float, *, json: bool) -> None:
    console = Console()
    if json or not console.is_interactive:
        for news in _updates(target, timeout_s):
            print_status(news, json=json)
        return
    with Live(console=console, auto_refresh=False) as live:
        for news in _updates(target, timeout_s):
            live.update(Text(_text(news)), refresh=True)


def _updates(target: Target, timeout_s: float) -> Iterator[Status | NoLeader]:
    was_there = False  # A watch may begin before its job does.
    while True:
        try:
            status = target.status(timeout_s)
        except NoLeader as error:
            yield error
            if was_there and error.are_all_gone and target.folder is None:
                raise
        else:
            was_there = True
            yield status
            is_empty_pool = (
                status.pool and status.state == "interrupted" and not status.coordinators
            )
            if target.ended(status) and not is_empty_pool:  # Its next machine goes on.
                return
        time.sleep(_WATCH_EVERY_S)


def _text(news: Status | NoLeader) -> str:
    rows = list(_rows(news)) if isinstance(news, Status) else [("state", "no leader answers")]
    rows.append(("coordinators", "\n".join(map(_coordinator, news.coordinators))))
    return "\n".join(
        f"{'' if number else label:14}{line}"
        for label, text in rows
        for number, line in enumerate(text.splitlines())
    )


def _rows(status: Status) -> Iterator[tuple[str, str]]:
    halt = status.last_halt if status.state in ("finished", "stopped", "failed") else None
    if halt and status.state != "failed" and halt.code not in (Exit.FINISHED, Exit.STOPPED):
        yield "state", f"{status.state}, and a resume changed nothing: {halt.reason}"
    elif halt and status.state != "finished":
        yield "state", f"{status.state}: {halt.reason}"
    elif status.state == "running" and not any(each.address for each in status.coordinators):
        yield "state", "running: this is the shared folder's copy, which may lag"
        yield "not reached", status.unreached
    else:
        yield "state", status.state
    yield "progress", headline(status)
    yield "job", status.job and f"{status.job}, run {status.run}"
    yield "digest", status.digest
    spares = sum(agent.spare for agent in status.agents)
    sizes = f"workers {status.world_size}, machines {status.machines}, spares {spares}"
    yield "world", f"{sizes}, view {status.view}"
    if status.pool:
        yield (
            "pool",
            "{} machines, for a size of {} to {}".format(status.pool_machines, *status.pool),
        )
    yield "turned away", "\n".join(f"{at}: {why}" for at, why in status.turned_away)
    yield "suspects", "\n".join(map(_suspect, status.suspects))
    if (step := status.in_doubt_from) is not None:
        yield "in doubt", f"from step {step}, which the job replays before it commits any more"
    if (share := status.first_time_share) is not None:
        yield "time", f"{share:.0%} of this run's went to first-time steps"
    yield "schedule", status.teams
    phases = status.step_time_s.items()
    yield "step time", ", ".join(f"{phase} {time_s * 1e3:,.1f} ms" for phase, time_s in phases)
    yield "slowest", ", ".join(f"rank {rank} in {n} steps" for rank, n in status.slowest_ranks)
    slow = status.slow_machines
    yield "slow", ", ".join(f"{at} costs {cost_s * 1e3:,.0f} ms a step" for at, cost_s in slow)
    yield "following", ", ".join(status.following)
    copies = status.weakest_copies
    yield "copies", "" if copies is None else f"{copies} of the weakest piece"
    yield "results", ", ".join(f"{key} {value:.6g}" for key, value in status.scalars.items())
    saved = ", ".join(f"step {step}" for step in status.checkpoints[-5:])
    unseen = saved and not status.checkpoints_seen
    yield "checkpoints", f"{saved} (unchecked: no agent is running)" if unseen else saved
    yield "not saving", status.unsaved
    yield "named", ", ".join(f"{name} at step {step}" for name, step in status.named.items())
    yield "NaN", ", ".join(f"{key} by step {step}" for key, step in status.nans.items())
    if (step := status.unmatched_from) is not None:
        yield "unmatched", f"from step {step}, which the job replays before it finishes"
    yield "keepers", status.keepers
    yield "faults", "\n".join(map(_fault, status.faults))


def _suspect(one: Suspect) -> str:
    times = f", found wrong {one.findings} times" * (one.findings > 1) + ", kept out" * one.kept_out
    return f"{one.address} ({one.home}): a wrong {one.what} at step {one.step}{times}"


def _fault(fault: Fault) -> str:
    when = time.strftime("%b %d %H:%M:%S", time.localtime(fault.time))
    return f"{when} step {fault.step}: {fault.reason}"


def _coordinator(one: CoordinatorStatus) -> str:
    facts = one.address or one.dir, one.pid and f"pid {one.pid}", one.leader and "leader"
    return ", ".join(str(fact) for fact in (*facts, one.waiting_for) if fact)
