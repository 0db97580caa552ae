# One job ran twice on an object store

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** A running job was started again on empty disks, with the same URL. Both exited 0 with
different digests, and the first only logged "have diverged".

**Cause.** A store has no locks, and nothing stood in for them. A failed copy never stopped a job.

**Fix.** Where there are no locks, the leader rewrites `samestep.lease` every two seconds. A newcomer watches
it: if it changes, the newcomer exits 2, and after ten unchanged seconds it takes over. No clocks are compared.
Behind that, a leader that finds the folder held by another run, or its history diverged, halts with exit 2.
A good end needs a successful copy, so at most one start succeeds even where locks silently fail.

Halting on divergence alone was not enough: a mistaken second start could then end the first, and prune its files.

**Test.** `test_a_running_job_is_not_started_a_second_time_from_the_store` in `tests/stores/test_tenancy.py`, and
`test_a_run_whose_history_went_on_elsewhere_halts` in `tests/launcher/test_shared_folder.py`.

**Cost.** After a kill, a start with other coordinators' addresses waits 12 s. The lease takes a read and a write every
second or two. A write that is delayed past a takeover can still leave a file of the losing history. Both runs then
halt, and the file has to be deleted by hand. Closing that needs a history whose files are named by their start alone,
and created exclusively, which is another format.
