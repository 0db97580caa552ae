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
    repeated = map(int, re.findall(r"`samestep fork RUN --at (\d+)", known.failure))
    if known.sound_at is not None and step > (sound := max([known.sound_at, *repeated])):
        return Doubt(
            f"a faulty machine may have spoilt the state of {state}, as any after step {sound}",
            f"{'Go on' if known.failure else 'Let the job finish its review, or go on'} with "
            f"{fork_before(history, sound)}",
        )
    if owed and step > owed.start:
        return Doubt(
            f"one worker alone stands behind the state of {state}, and no other has matched its "
            f"passes from step {owed.start} on",
            f"Fork --at {owed.start}, or first resume the job, which matches them by a replay",
        )
    return None
