# Two fault tests could fail on a sound product

**Found by** CI. The first kept all of the round's first fixes from landing.
An independent reader found both old checks wrong, and both new ones as strict. At its request the twin may not pass its last step.

## The twin of the outside check was timed

**How it showed.** `test_promises_hold_under_random_faults[5-brief]` came through all its faults. Then its twin, the same 3,001 steps with no fault, was killed after 120 s.

**Cause.** The limit was on the whole run, and so asked for 25 steps a second. On three free cores that run takes 70.5 s under 0.5.0 and 72.1 s with the fixes, in one run each.
In the failed run, the struck job made 29 a second while it had no fault. The twin's output was not kept, so a hang is not ruled out.

**Fix.** The twin must commit a step in every 60 s, as the struck job must. That notices a hang sooner than before, and a failure prints the twin's log. It asks for no speed.

**Test.** `tests/promises/test_twin.py`.

## The soak took a late pool of threads for a leak

**How it showed.** In one of six runs, `test_a_short_soak` counted 35, 11, 12 and 36 threads in an agent, by quarter.

**Cause.** A resize had dismissed that agent. It started again as a spare, and its 24 data threads came only with its next large sum.

**Fix.** The data threads have a name. The count leaves out as many of them as the fixed pool has, and no more. The quarters and the slack are the same.

**An attempt that failed.** Taking the higher of the first two quarters as the base was less strict, and was taken back.

**Test.** `tests/soak/test_growth.py` plants a leak of each kind of thread.
