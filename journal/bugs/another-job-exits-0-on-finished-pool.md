# Another job exited 0 on a finished pool's folder

**Found by** an independent test of pools.

**How it showed.** A launch with other arguments said that the job had finished, and trained nothing.

**Cause.** The halt in the folder was taken for its own.

**Fix.** The last view's launch is compared first. That costs one reading of the history.

**Test.** `test_a_pools_machine_does_not_report_the_job_that_its_folder_has_finished`.
