# A setting that only the first workers made before the loop was not restored

**Found by** an independent attempt to break the fixes to the model's state. It was never released.

**How it showed.** With `if job.first_step == 0: dropout.p = 0.1`, a resume exited 4.

**Cause.** The first fix for `setting-turned-back-is-not-restored` took the code before the loop to
do the same in every worker.

**Fix.** Changes count from `join` again, and a setting that this code has touched is saved whatever
its value.

**Test.** `OnlyAFirstWorkerPreparesASetting` in `tests/state/test_layouts.py`.

**Cost.** None.

**Other ways.** The first attempt held.
