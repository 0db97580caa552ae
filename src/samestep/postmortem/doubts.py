"""Which of a job's committed states its own ledger does not stand behind.

Whatever hands a state to a user asks here first.
"""

import re
from typing import NamedTuple

from samestep.protocol.history import History
from samestep.protocol.leader.integrity.proofs import fork_before


class Doubt(NamedTuple):
    story: str
    remedy: str


def doubt_about(history: History, step: int, run: object) -> Doubt | None:
    """Why the state on entering this step may be wrong, if the ledger knows of a reason."""
    known, owed, state = history.suspects, history.matching.owed, f"step {step} in {run}"
    # A review that has failed names the last state that it had repeated.
    repeated = _forks_in(known.failure)
    if known.sound_at is not None and step > (sound := max([known.sound_at, *repeated])):
        return Doubt(
            f"a faulty machine may have spoilt the state of {state}, as any after step {sound}",
            f"{'Go on' if known.failure else 'Let the job finish its review, or go on'} with "
            f"{fork_before(history, sound)}",
        )
    if step > (sound := min(_forks_in(known.dispute), default=step)):
        return Doubt(
            f"a faulty machine may have spoilt the state of {state}, as any after step {sound}, "
            "since two machines have since computed different bits for one slot",
            "If the program is the cause, resume with --audit 0. Otherwise go on with "
            f"{fork_before(history, sound)}",
        )
    if step in history.unchecked:
        return Doubt(
            f"--until has rebuilt the state of {state}, and nothing could check it, so it is the "
            "job's only if the program's files and environment variables were as they had been",
            f"To compute it in a job of its own, use {fork_before(history, step - 1)}, and run "
            f"that with --until {step}",
        )
    if owed and step > owed.start:
        return Doubt(
            f"one worker alone stands behind the state of {state}, and no other has matched its "
            f"passes from step {owed.start} on",
            f"Fork --at {history.fork_point(owed.start)}, or first resume the job, which matches "
            "them by a replay",
        )
    return None


def _forks_in(reason: str) -> list[int]:
    return [int(step) for step in re.findall(r"`samestep fork RUN --at (\d+)", reason)]
