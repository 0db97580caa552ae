# A new `cycle` could not resume under Python 3.14

**Found by** an independent test, on real processes. No release had it.

**How it showed.** A resume exited 1 if a pass had made an `itertools.cycle` that was in its first round.

**Cause.** Python 3.14 keeps the index -1 during that round, where 3.13 keeps 0. `Wrapper._move` rejected it.

**Fix.** A checkpoint holds 0 under each Python. After each part of a cycle is set, its index is made to agree with whether it still has a source. Just to allow -1 would let damaged data make Python read from a source that is gone.

**Test.** `test_a_cycle_that_a_pass_has_made_goes_on_in_any_round`, which failed only under 3.14.

**Cost.** None.
