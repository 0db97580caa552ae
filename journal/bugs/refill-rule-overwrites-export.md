# A guess that a copy is filled anew let a rerun write a wrong export

**Found by** an independent test of [the fix for refilled copies](skip-refused-for-refilled-copy.md), which opened this again.

**How it showed.** With `if better: init[:] = w`, or a helper that reads `init` first, a rerun that skipped its loop wrote a wrong export over the right one, and exited 0.

**Cause.** A pattern on one line of the source was taken for proof that the first value is never used.

**Fix.** That rule is gone.

**Test.** `test_so_does_one_that_may_not_fill_its_copy_anew`, in `tests/interface/test_no_step_left.py`.

**Cost.** A program that really refills its copy is refused again.
