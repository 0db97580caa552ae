# A fork at a finished job's end trains in the modes that the last pass left (open)

It is what the fix of `38-extended-job-left-in-eval.md` has left.

**How it shows.** The last pass of 4 calls `model.eval()`. A fork at step 4, run to 8, does all its steps in eval mode and exits 0.
A fork at step 3, and the same job extended in place, train as they should.

**Cause.** By reading, the fork begins from the final checkpoint, which holds the modes as the last pass left them. An extension
replays that pass, which is no longer the last.

**Not fixed.** No fix has been tried.

**Test.** An expected failure in `tests/open/test_silent_results.py`.
