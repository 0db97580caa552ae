# Under `balance`, a stop that meets a late rank omits the checkpoint of the step before (open)

**Found by** an independent check under faults. It is what the fix of `stop-during-commit-replays-interval.md` has left.

**How it shows.** SIGTERM comes in a pass that takes one rank three seconds longer. The stop saves step 31 and not step 30, so the resume replays
from the last periodic checkpoint. The bits are the same. A kill or a pause around a stop often does that too.

**Cause.** By reading, the view that covers for the late rank lets `Stopping.open` close at its first step, without asking whether a resume could prove it.

**Not fixed.** No fix has been tried.

**Test.** An expected failure in `tests/open/test_repeats.py`.
