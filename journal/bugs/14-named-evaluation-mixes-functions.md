# Two functions under one name give a mixture of their sums (open)

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** Two ranks passed one name, and functions that sum to 640 and 64,000. Both got
32,320, with exit 0. The program breaks the rule for a name.

**Cause.** Parts are shared out by name alone, and none is computed twice.

**No fix.** These ways were worked out against the existing tests. None was built in this round.

| Way | What it breaks |
| --- | --- |
| Every rank computes part 0, and a difference stops the job | A run without faults repeats no call. And a name is the one way to put a timing in the state |
| The same, but only for a key that repeats on each rank | The "rounded timing" of `tests/promises/test_evaluations.py` is 0.0 on rank 0 and 0.1 on rank 1, every time |
| On a difference, one rank computes all | No mixture, but rank 1 gets 640 for its own setting, in silence |
| Put what the function is bound to in the key | A counter or a starting time splits correct ranks, and defeats the stored sums. `../stored-evaluations.md` has an earlier try |

The second row is the reason. That correct program and this one give the same kind of results: one
key that is steady on each rank, and differs between ranks. The first must get equal sums on every
rank, and the second must not. No check of results can serve both. A fix needs the program to say
which keys may differ, which is a change of the interface.

**Test.** `test_ranks_that_give_one_name_to_two_functions_get_their_own_sums_or_a_stop` in
`tests/promises/test_evaluations.py`, which is expected to fail.
