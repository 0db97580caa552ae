# An older machine whose program no longer starts fails its pool (open)

**Found by** the simulator's `lasting`. It was not run on real processes.

**How it shows.** A worker dies, and each new one on that machine exits before its first step. After three, the job fails, though the other machines are sound.

**Cause.** `leader/newcomers.py` turns a machine away for that only while it is a newcomer.

**Why it is open.** No fix was tried. `_lack_of_memory` has the rule that is needed, and could take this failure too.

**Test.** `tests/open/test_lasting_faults.py`.
