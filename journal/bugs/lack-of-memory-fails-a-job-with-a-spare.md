# One machine with too little memory failed a job that had a spare

**Found by** an independent test of the known limits.

**How it showed.** One machine's worker had SIGKILL 20 times in step 10, and the job exited 1. Its spare was never tried.

**Cause.** [Only a pool](late-lack-of-memory-fails-a-pool.md) turned an older machine away for that.

**Fix.** So does any job that has enough machines without it. If a second machine fails in that step, the job still does.
`samestep run` ended with exit 2 when one of its agents was turned away. It now goes on if it has enough others.

**Tests.** The last two of `tests/simulation/test_hung_machine_stories.py`, and `test_run_goes_on_with_its_spare_when_a_machine_lacks_memory`.

**Cost.** A step that fits on no machine takes 20 more kills to fail the job, and the first machine exits 2.
