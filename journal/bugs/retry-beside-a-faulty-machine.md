# A retry beside a faulty machine exits 4, and names no suspect

Open. **Found by** a review of the known limits.

**How it shows.** A worker puts a wrong number into a sum once, and dies before the commit. The retry has the right sum, and the job exits 4 with "a retry gave other bits". The wrong sum is not committed.

**Cause.** An agent keeps only the checksum of each earlier result, and halts at a difference.

**Why it is open.** No fix was built. The first try has no digest for each slot, so a third opinion could name no machine. It could only confirm the retry, and would do that also for a program whose lost worker had data that `state` lacks.
To go on would then turn that program's exit 4 into another model.

**Test.** An expected failure in `tests/open/test_pool_gaps.py`.
