# A bar's count began at 0 in a file that uses `job.first_step`

It is what was left of [a find of an independent test of carried data](bars-count-not-restored.md).

**How it showed.** A loop that read `bar.n` saw other counts after a resume, and nothing was named as lost.

**Cause.** Such a bar may be meant to count only this process's passes, so every one was left alone.

**Fix.** `relative.py` follows both the first step and the count. If they never meet, the count is restored. The bar is left alone if the first step places it, or the count is an offset: in a sum, an index or a comparison. If they meet in another way, the count is named as unsaved.

**Cost.** That last case replays from step 0, or exits 2 in a long job. A bar that is now restored has a keeper.

**An attempt that failed.** Restoring each bar whose count is not added to the first step [broke correct programs](bar-of-remaining-steps-restored.md).

**Test.** `tests/state/test_exempt_data.py`.
