# A kill reset a set that only the step function fills

**Found by** an independent test of faults.

**How it showed.** The step function counted the records that it had seen, and later scaled its gradient by that count, against the third rule. After a kill the job exited 0 with 220 for 210.

**Cause.** All that only the step function changes counted as a cache, which has no keeper.

**Fix.** A [tally](audit-advances-a-generator.md) is no cache. The loss of its rank now costs a replay from a checkpoint.

**What is left.** A retry with no lost worker advances it once more, and a resize gives it other records.

**Test.** `test_a_kill_does_not_reset_a_tally`, in `tests/state/test_tallies.py`.
