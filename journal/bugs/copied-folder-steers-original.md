# A copy of a running host's folder stopped the original job

**Found by** a review of the fix of `old-folder-steers-another-job`, and then reproduced on real processes.

**How it showed.** The `--dir` of a running `launch` was copied. `samestep stop --dir copy` then stopped the original job.

**Cause.** The copy said that it was launched, and had the original's addresses and job id. That was all that the client checked. While a run was starting in a copy, its old addresses were trusted too.

**Fix.** `run.json` records its folder's inode. A folder with another inode is not live unless it is locked, and its addresses are not dialled. `status` reads such a copy's ledgers, and `stop` and `resize` refuse it by name.

The folder's path would not do. One folder has several paths, through mounts and containers, and a copy on another host often has the same one. Nor would its lock: a job goes on when one host's launcher has died, and a login node sees no other host's locks.

**Test.** `test_a_copy_of_a_running_hosts_folder_does_not_steer_the_original`.

**Cost.** On a mount that invents inode numbers, another host must name the job with `--coordinators`. A snapshot of the whole file system keeps the inode, and so still reaches the job.
