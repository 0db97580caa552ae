# Two survivors that made the same change are believed (open)

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** Ranks 0 and 1 of three add 1,000 to the weights in one pass, against the rules. With no fault the job exits 4. If rank 2 is killed in that pass, it exits 0 with the change.

**Cause.** A pass is matched once two processes agree on it.

**Why it is open.** The only evidence died with rank 2. All that the job receives is what a correct program, in which every rank adds 1,000, would send. Only running that pass again as rank 2 could tell them apart, and no live worker has the state before it. So every loss of a worker would need a replay from a checkpoint, or every step a copy of the state. [Matched passes](../matched-passes.md) has the cost of both. Neither was built.
