# Each resume on empty disks repeats a review that ends in doubt (open)

**Found by** an independent test of a pool. 0.5.0 has it too.

**How it shows.** A pool is stopped during the review of a finding that has a doubt, such as a flip on rank 0. Each resume exits 4 with "If the program is sound, resume it". No commit is lost.

**Cause,** from reading. The halt is what clears the review. But the shared history gets a bad halt only from a run that has made progress, and this one only replays.

**Why it is open.** There was no time to try a fix. Counting a halt that acquits as progress, in `coordinator/shared_history.py`, is the one to try.

**Test.** An expected failure in `tests/open/test_faulty_hardware.py`, with a new `--dir` in place of a pool's new coordinators.
