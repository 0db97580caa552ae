"""Rule 14 of docs/ledger.md: no launch goes on from less than one of its hosts knows of.

Elections hear only the hosts that have seats. The others show their `Evidence` to the leader.
"""

from collections.abc import Callable

from samestep.core.messages.seats import Evidence


def objection(
    shown: Evidence, *, job: int, steps: int, entries: int, digest_of_first: Callable[[int], int]
) -> str:
    """Why a leader with this history lacks commits, or an empty string."""
    if not shown.job or job not in (0, shown.job):
        return ""  # Another job's agent is turned away, and the job goes on.
    if not job:
        sign = f"belongs to job {shown.job:x}, but the coordinators' ledger is empty"
    elif shown.settled > entries or shown.digest not in (0, digest_of_first(shown.settled)):
        sign = "has a ledger with entries that the coordinators do not have"
    elif shown.steps > steps:
        sign = f"has a checkpoint past the coordinators' {steps} steps"
    else:
        return ""
    return (
        f"the folder of {shown.host} {sign}, so they lack commits. Put the hosts with the job's "
        "last ledgers among the first of --hosts, or give its --checkpoint-dir. To go on without "
        f"those commits, give {shown.host} an empty --dir"
    )
