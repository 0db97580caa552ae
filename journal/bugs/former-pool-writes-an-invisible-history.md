# A former pool wrote a history that no reader saw

**Found by** an independent test of the operator's commands. 0.5.0 has it too.

**How it showed.** A pool's `--dir`s went on under `--hosts` or `run`, with a new `--checkpoint-dir`. The job stopped or finished well, but that folder "holds no run", and could not be resumed on empty disks.

**Cause.** The `--dir` still named the pool's set, so the leader wrote that set's files. Only a pool writes the marks that send readers to them.

**Fix.** A coordinator that no pool has started writes as that set only in a folder that has had it. Elsewhere it writes the history that readers follow.

**Cost.** One more read of the shared folder for each leader of such a job.

**What is left.** A folder that 0.5.0 has filled in that way needs `samestep adopt` on the job's own disks, as an independent test showed. The changelog has that step.

**Test.** `test_a_pools_dir_that_goes_on_by_itself_fills_a_new_shared_folder`, which failed before. The script that showed it passes.
