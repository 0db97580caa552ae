"""All ranks must pass the same arguments to `join`, and the same as when the job last ran."""

from collections.abc import Sequence

from samestep.core.entries import Start, difference
from samestep.core.errors import Exit
from samestep.core.messages import Beat
from samestep.protocol.history import History
from samestep.protocol.tally import Verdict


def start_to_record(history: History, beats: Sequence[Beat], members: int) -> Start | None:
    """What the ledger does not know yet, once every member agrees on it. Raises `Verdict`."""
    starts = [(beat.start, beat.machine) for beat in beats if beat.start is not None]
    if not starts:
        return None
    (start, machine), recorded = starts[0], history.start
    for other, elsewhere in starts:
        if found := difference(start, other):
            raise Verdict(
                Exit.USAGE,
                f"the ranks disagree on {found.name}: {found.first!r} on {machine.home}, "
                f"but {found.second!r} on {elsewhere.home}",
            )
    if recorded and not history.may_become(start) and (found := difference(recorded, start)):
        raise Verdict(
            Exit.USAGE,
            f"{found.name} was {found.first!r} when this job last ran, and is now "
            f"{found.second!r}. Change it back, or start a new job in another folder.",
        )
    return start if start != recorded and len(starts) == members else None
