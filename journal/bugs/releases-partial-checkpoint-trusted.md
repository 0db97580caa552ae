# A checkpoint of 0.5.0 that lacks data is restored all the same

**Open.** An independent test of upgrades found it.

**How it shows.** 0.5.0 stops a job that has `losses = [update(x) for x in steps]`, or a list of DataFrames. This version resumes it without the earlier items, as 0.5.0 would, and exits 0. It names the DataFrames, and not the comprehension.

**Cause.** 0.5.0 did not save those. Its checkpoint has no trace of the first, and lists the second together with threads and futures, which need nothing.

**Why it stays.** Counting either as lost would refuse long jobs that 0.5.0 resumes rightly: one with a list of futures, or with a comprehension whose result is dropped. A replay for short jobs alone was not tried. Give `--recover origin` at the first resume.

**Test.** `tests/open/test_older_gaps.py`.
