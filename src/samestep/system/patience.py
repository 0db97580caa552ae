"""How long samestep keeps trying a file server, an object store or a leader that is away."""

import time
from collections.abc import Iterator

PATIENCE_S = 15.0
"""Well below the job's default deadline, so that a rank reports the file before it seems hung."""
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.05, 1.0
CUT_OFF_S = 600.0
"""A host gives up on its job when it has been cut off for so long."""
OTHER_VERSION_S = 10.0
"""Or after this, if it finds another release's coordinators, which may be about to exit."""


def tries(*, for_ever: bool = False) -> Iterator[int]:
    """Counts the tries from 0, with growing pauses between them, until the time is up."""
    give_up, pause_s, count = time.monotonic() + PATIENCE_S, FIRST_PAUSE_S, 0
    yield count
    while for_ever or time.monotonic() < give_up:
        time.sleep(pause_s)
        pause_s, count = min(2 * pause_s, LONGEST_PAUSE_S), count + 1
        yield count
