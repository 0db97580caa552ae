"""A job never goes on once every rank has lost data that its program carries outside `state`.

A worker has that data if it has run every pass since before the data first changed. If none has,
the job replays from its first step where that is cheap, and otherwise halts until the user chooses.
"""

from collections.abc import Iterable

from samestep.core.entries import Policy, Recover, Start
from samestep.core.errors import Exit
from samestep.core.messages.agents import Heartbeat
from samestep.protocol.halt import MustHalt
from samestep.protocol.history import History
from samestep.protocol.leader.proofs import listed

REBUILD_S = 60.0  # How much is replayed unasked. The data may well be harmless.


def is_cheap_to_rebuild(history: History) -> bool:
    return bool(history.checks.unsaved) and history.run_s < REBUILD_S


def is_lost(history: History, policy: Policy, start: int, kept: Iterable[Heartbeat]) -> bool:
    """Whether the job would lack it from `start` on, with only these machines' old workers.

    A rerun, as for `samestep replay`, commits nothing and is compared with the ledger.
    """
    starts = [start, *(each.loop.since for each in kept if each.loop.since is not None)]
    return bool(_needed(history, history.start)) and _begins_late(history, policy, min(starts))


def check_program(history: History, policy: Policy, start: int, program: Start) -> None:
    """Raises `MustHalt` at the first resume of a run of 0.3, if its data proves to be needed.

    That release named timers too, and only the workers, which begin in a view, can tell them apart.
    """
    is_first = history.start is not None and history.start.harmless is None
    if is_first and _needed(history, program) and _begins_late(history, policy, start):
        raise refusal(history, "an earlier version named it", program)


def _needed(history: History, program: Start | None) -> list[str]:
    unjudged = history.checks.unjudged
    if program is not None and program.harmless is not None:
        unjudged = unjudged.intersection(program.harmless)
    return [name for name in history.checks.needed if name not in unjudged]


def _begins_late(history: History, policy: Policy, start: int) -> bool:
    is_guarded = policy.recover is not Recover.LOSSY and policy.replay_from is None
    return is_guarded and start > max(history.checks.bare, history.origin)


def check_fork(history: History, policy: Policy) -> None:
    """Raises `MustHalt` before a fork's first step, since it cannot replay its parent's steps."""
    names, is_allowed = history.checks.left_behind, policy.recover is Recover.LOSSY
    if names and history.cursor == history.origin and policy.replay_from is None and not is_allowed:
        raise MustHalt(
            Exit.USAGE,
            f"this fork begins without {listed(names)}, which its parent's program carried from "
            "pass to pass outside `state`, so it may not train as its parent would. To accept "
            "that, run it with --recover lossy",
        )


def refusal(history: History, reason: str, program: Start | None = None) -> MustHalt:
    names = listed(_needed(history, program or history.start))
    risk, user = "the job could end in another model", "training"
    if history.finished:
        risk = "the code after the loop could write over the results of this finished job"
        user = "that code"
    return MustHalt(
        Exit.USAGE,
        f"no worker is left that has {names}, which the program carries "
        f"from pass to pass outside `state` ({reason}). Without it {risk}. "
        "Resume with --recover origin to rebuild it, which replays "
        f"{history.cursor - history.origin:,} steps that took {history.run_s:,.0f} s. If {user} "
        "does not depend on it, resume with --recover lossy",
    )
