# Each resume on empty disks repeated a review that ends in doubt

**Found by** an independent test of a pool. 0.5.0 has it too.

**How it shows.** A pool is stopped during the review of a finding that has a doubt, such as a flip on rank 0. Each resume exits 4 with "If the program is sound, resume it". No commit is lost.

**Cause.** The halt is what clears the review. But the shared history gets a bad halt only from a run that has made progress, and this one only replays.

**Fix.** A halt that acquits goes to the shared history, as a stop or a finish does.

**Cost.** One more write to the shared folder at such a halt.

**Test.** `tests/interface/test_reviews_on_empty_disks.py`, which was an expected failure. It has a new `--dir` in place of a pool's new coordinators.
