# `run` waited for ever for an agent that it had dropped

**Found by** an independent test of the fixes to pools.

**How it showed.** With `--min-machines`, an agent was turned away, and the job then waited for more machines, since each rank had a list of its own.

**Cause.** The launcher decided by a count that the job could do without that agent. The leader has other reasons to refuse a size.

**Fix.** If the leader refuses the size that is left, `run` exits 2, as 0.5.0 did.

**Test.** `tests/launcher/test_dropped_agents.py`.

**Cost.** None.
