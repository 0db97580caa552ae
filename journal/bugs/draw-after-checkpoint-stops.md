# A draw after `job.checkpoint` stopped the job now and then

**Found by.** An independent test of the Python interface.

**How it showed.** A pass named a checkpoint and then drew from the state's `RandomState`. Thirty
passes were accepted, and the next exited 2.

**Cause.** The generator's inner table counted as one of the program's arrays, which must not change
after the call. It is renewed once in 624 words.

**Fix.** The arrays that stand for a generator or for `bytes` are left out of that comparison. They
are digested and saved as before.

**Test.** `test_a_draw_may_follow_a_named_checkpoint`, in `tests/interface/test_draws.py`.

**Cost.** None.
