# A bar of the steps that were left ended the job early

**Found by** an independent test of the fix for [bars-count-not-restored](bars-count-not-restored.md).

**How it showed.** With `tqdm(total=20 - job.first_step)` and a `break` on `bar.n`, a resume ended the job short of 20 steps, with exit 0.

**Cause.** A bar's count was always restored, though this one counts one process's passes.

**Fix.** That fix is undone for a file that names `first_step`.

**Test.** `test_a_bar_that_counts_from_the_first_step_begins_anew`.

**Cost.** In such a file, a bar that counts all steps and lacks `initial=job.first_step` still begins again at 0 in silence, as with 0.5.0.
