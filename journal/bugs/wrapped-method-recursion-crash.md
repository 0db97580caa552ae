# A method that its object holds ended the job with `RecursionError`

**Found by** an independent test with 31 new scripts.

**How it showed.** The manual's recipe for Accelerate in bfloat16, with a counter that decides a call of the model, exited 1 at step 1. So did a loop with torchmetrics. 0.5.0 did so too.

**Cause.** The reading of calls found a bound method's code by looking its name up on its object. Where the object holds that method, or a wrapper of it, under that name, this never ended.

**Fix.** Such a method is known by its own function.

**Test.** "a held method" and "a wrapped method" in `tests/state/test_guarded_output.py`.

**Cost.** None.
