# A compiled evaluation before the loop depended on the workers

**Found by** an independent attempt to break the fixes to the model's state.

**How it showed.** Its sums differed in their last bits between one worker and four.

**Cause.** The fix for `compile-remembers-shapes` took effect only at the first step.

**Fix.** An evaluation applies it too.

**Test.** `tests/pytorch/test_compiled.py`.

**Cost.** As for that bug.

**Other ways.** What was compiled before that stayed: see `compile-keeps-general-kernels`.
