# A program can still be killed while it writes its own files (open)

It is what the fixes of `replaced-rank-0-ruins-export.md` and `stop-cuts-finally-at-5s.md` have left.

**How it shows.** A replaced rank 0 wakes, opens the file that its successor has exported, and takes longer than a deadline.
The file is cut, and the job exits 0. And after a failure or a resize, a `finally` block is killed after five seconds.

**Cause.** An agent waits a limited time for a worker that the job no longer needs, and `job.unhurried()` does not lift it.

**Not fixed.** With no limit, a hung worker would keep its machine for good. A program is safe if it writes under another
name and renames.

**Tests.** Expected failures in `tests/open/test_cut_exports.py`.
