# A lock that one fork happened to find held ended the whole job

**Found by** an independent test of the fix for `prepare-hangs-on-other-pools`, which had brought it.

**How it showed.** `prepare` shared a lock with a thread that reports metrics. A replacement forked its preparers
while that was held, and the job exited 2. Before, that rank had missed its deadline and been replaced.

**Cause.** The deadlock was real, but was reported as a mistake in the program, which stops the job at once.

**Fix.** It is an exception of that worker, like the death of a preparer. The worker is replaced, and three such
failures at one step stop the job with the same words.

**Test.** `test_a_lock_that_one_fork_finds_held_costs_only_that_worker`, in
`tests/interface/test_prepare_beside_the_program.py`.

**Cost.** A function that always deadlocks takes three starts to be named, and exits 1.
