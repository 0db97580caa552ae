# A machine on a copy of a pool's folder joined the original

**Found by** an independent test of the operator's tools.

**How it showed.** It took ranks and seats in the running job. Once it led, the history went to the copy and the checkpoints to the original, so no folder had the stopped job.

**Cause.** A copy has the set's addresses, its name and the run's token. Nothing that the set has written can tell the two folders apart.

**Fix.** A newcomer writes a file with a random name, and joins only when the set's file repeats that name. In a copy nobody answers, so the machine begins a set of its own there. If the folder cannot be written, a machine still joins when it has the set's own path.

**Test.** `test_a_machine_on_a_copy_of_the_folder_stays_out_of_the_running_pool`, in `tests/faults/test_pool_folders.py`. It failed before the fix.

**Cost.** A newcomer waits up to about three seconds more. Each host with a seat lists the folder whenever it rewrites the set's file.
