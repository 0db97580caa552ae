# A drain took the only copy of a named checkpoint

**Found by** an independent test of saved state.

**How it showed.** With no shared folder, `drain` of a job's one machine exited 0. `best` and the checkpoint of step 0 left with its disk.

**Cause.** A leaver waited only until others had a checkpoint that a resume could use. A shrink did not wait at all, and nor did a stop for lack of spares.

**Fix.** All three wait until members have [copied](../keeping-copies.md) each kept checkpoint that the leaver holds. A notice that runs out still ends the wait.

**Test.** `tests/simulation/test_copy_stories.py`, for whole files, blocks and sharded state.

**Cost.** A drain or a shrink takes as long as the copying does.
