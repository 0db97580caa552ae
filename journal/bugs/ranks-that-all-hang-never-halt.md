# Ranks that all hung for good were replaced for ever

**Found by** reading [the waits](../waits.md).

**How it showed.** A job whose every rank hangs at one step got new workers after 30 deadlines, 60, 120 and so on. It held its machines, and never exited.

**The fix.** If they hang at that step after a third replacement too, the job exits 1. That is 450 idle deadlines, or seven and a half hours by default, and ten times that for ranks that keep at work. A pool halts only once a second machine has hung there.

**Tests.** `tests/simulation/test_limit_stories.py` and `tests/faults/test_limits.py`.
