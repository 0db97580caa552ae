# A new rank lacked a text that names a rank

**Found by** an independent test of the fixes to carried data. No release had it.

**How it showed, and the cause.** [The rule for rank 0's path](new-rank-gets-rank-0s-path.md) also dropped a text that is set at a given step, so the job exited 1 or 4.

**Fix.** A text is left out only if the test above its assignment names it.

**Test.** `tests/state/test_made_texts.py`.
