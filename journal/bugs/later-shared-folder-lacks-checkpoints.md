# A shared folder that came later lacked the earlier checkpoints

**Found by.** An independent test of the operator's tools.

**How it showed.** A job got its `--checkpoint-dir` at a resume, and then moved to an empty disk.
`best`, the first checkpoint and those of `--keep-every` stayed behind.

**Cause.** Agents wrote only new checkpoints there, while the history named them all.

**Fix.** Once a run can no longer be refused, each agent copies what only its own folder has. Its
next save waits for that, and so does its exit. A copy that fails is logged and tried again.

**Test.** `test_a_shared_folder_that_comes_later_gets_the_checkpoints_that_are_kept`, in
`tests/interface/test_kept_checkpoints.py`.

**Cost.** That run's first checkpoint comes later, by the time of the copies. Files on machines that
take no part in the run are not copied.
