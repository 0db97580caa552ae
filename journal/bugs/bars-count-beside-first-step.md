# Open: a bar's count begins at 0 in a file that uses `job.first_step`

It is what is left of [a find of an independent test of carried data](bars-count-not-restored.md).

**How it shows.** A loop that reads `bar.n` sees other counts after a resume, and nothing is named as lost. `initial=job.first_step` avoids it.

**Cause.** Such a bar may be meant to count only this process's passes, so it is left alone.

**An attempt that failed.** Restoring each bar whose count is not added to the first step [broke correct programs](bar-of-remaining-steps-restored.md), and was undone.

**Test.** `tests/open/test_unguessed_data.py`, an expected failure.
