# A value that is read from the state after `join` is the restored one (open)

**Found by** an independent test of ordinary programs.

**How it shows.** `base_lr = optimizer.param_groups[0]["lr"]` stands between `join` and the loop. A resume reads the decayed rate, and ends in another model, with exit 0.

**Cause.** `join` returns with the restored state, and nothing compares one launch's variables with another's.

**Not fixed.** Both ways were reasoned about, and neither was built. Comparing samples between launches would stop `start = state["epoch"]`, which is
right only because it reads the restored value. The two programs do the same, and differ only in what they mean. Restoring when the loop begins would
give that second program a wrong answer instead. The manual now says to read first values before `join`.

**Test.** An expected failure in `tests/open/test_silent_results.py`.
