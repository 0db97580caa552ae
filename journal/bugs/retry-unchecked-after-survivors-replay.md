# A retry that gave other bits was committed after a survivor's replay

**Found by** `test_a_retry_that_gives_other_bits`, while `../matched-passes.md` was being built. No release had it.

**How it showed.** The survivor had the results of step 5 when the other rank died. After the replay the new worker gave other bits for that step,
which was committed though the two held different sums. The job exited 4 only before step 6, and blamed the update.

**Cause.** An agent kept a step's earlier results only through a view that starts from live workers. The replay now starts from a checkpoint.
The simulator's quick tests did not show this.

**Fix.** The agent keeps them through any view in which a survivor waits ahead.
