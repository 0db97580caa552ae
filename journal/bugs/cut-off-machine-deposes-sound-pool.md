# One machine that was cut off for a while made a sound pool end all its workers

**Found by** an independent test of the fix of [`cut-off-machine-holds-the-set`](cut-off-machine-holds-the-set.md). No release had it.

**How it showed.** One of the three machines of a pool of 3 to 4 lost the others for 20 s, but not the folder. It formed a new set of coordinators, and every machine ended its workers.
The job replayed, or exited 2 if it had data that cannot be saved.

**Cause.** A machine gave up on any set with too few machines that it could not reach, though it had fewer still.

**Fix.** Each such machine keeps rewriting a file in the shared folder, and counts the files that change. Its time against the set runs only while they make the pool's least.

**Test.** `test_a_short_set_gives_way_only_to_stranded_machines_that_could_train`, in `tests/launcher/test_pool_sets.py`.

**Cost.** At each look, a stranded machine writes one small file and reads the others'. Machines that are enough in number, but cut off from each other too, still form a set in vain. Their patience doubles each time.
