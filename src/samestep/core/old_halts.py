"""Releases up to 0.6 stored a halt's words and no cause. These words are theirs, and stay fixed."""

from samestep.core.errors import Cause


def cause_of_old_halt(reason: str) -> Cause:
    """Only these two causes matter once their run is over."""
    if "A commit is never taken back, so no resume can mend that" in reason:
        return Cause.SPOILT
    return Cause.FINISHED if reason == "finished" else Cause.OTHER
