# Some resumes have no self-test (a limit)

**What remains is a limit of the contract, and is not fixed.** The program breaks rule 1, where the one check that could show it would harm correct programs. [The manual](../../docs/determinism.md#breaches-that-no-check-sees) states it, and its test stays.

**Found by** listing what the fixes of [`self-test-skipped-with-carried-data`](self-test-skipped-with-carried-data.md) and [`self-test-misses-frozen-files`](self-test-misses-frozen-files.md) had left.

**How it shows.** A pass draws from libc's `rand`, so a resume should exit 4. It exits 0 with another model if the tested rank has a file open for writing, or if the job has carried data and `--recover lossy`.

**Cause.** The self-test stands back where a restart would spoil that file, or lose that data.

**Why it is open.** Restarting such a writer left Parquet files unfinished, in correct programs. No fix has been tried for `--recover lossy`.

**Test.** An expected failure in `tests/open/test_self_test_gaps.py`.
