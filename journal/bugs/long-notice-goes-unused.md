# A pool's machine left at the first step's end, however long its notice

**Found by** [the bad hour](../churn.md).

**Fix.** In a pool with no spare, it begins another step while it has notice for 2.25 usual steps. It does so three times at most.

| Option | Why not |
| --- | --- |
| Stay while one step and a quarter is left | A large sharded step varies by 30%. To lose one costs a step, and to win gains a 25th of one |
| Stay for the whole notice | `drain --within 3600` would take an hour, and every SIGTERM nearly 30 s |

So it gains nothing where a step takes over 53 s of a notice of 120.

**Test.** `test_a_leaver_with_no_heir_uses_its_notice`.
