# Under `balance`, a stop that meets a late rank omits the checkpoint of the step before (partly open)

**Found by** an independent check under faults. It is what the fix of `stop-during-commit-replays-interval.md` has left.

**How it shows.** SIGTERM comes in a pass that takes one rank three seconds longer. The stop saves step 31 and not step 30, so the resume replays
from the last periodic checkpoint. The bits are the same. A kill or a pause around a stop often does that too.

**Cause.** `Stopping.open` closed at any view's first step, without asking whether a resume could prove it.

**Fix.** If live workers hold the state and the step before has no checkpoint, the view runs its first step, saves it, and closes at the next.

**What is left.** A stop must end even if that step cannot. So the step gets one try, and none if it has missed a deadline, or if the view only
saves the survivors of a job that lacks a machine. The state of the step before is gone by then, so only a replay from the last periodic checkpoint could
rebuild it. That is the very work that the resume does, and a stop under a time limit cannot afford it. This was reasoned about, and not built.

**Tests.** `test_a_stop_that_meets_a_late_rank_saves_the_step_before_too` on real processes, and
`test_a_stop_that_meets_a_lost_machine_saves_the_step_before_too` on the simulator. What is left has an expected failure in `tests/open/test_repeats.py`.

**Cost.** Such a stop takes one more step and one more checkpoint, as any other does. If that step hangs, it takes one more deadline.
