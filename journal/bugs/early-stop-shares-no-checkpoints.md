# A stop before the first step left a new shared folder with a history and no checkpoints

**Found by** reading, in an independent test of the operator's tools, and then reproduced.

**How it showed.** A job was resumed with its first `--checkpoint-dir`, and stopped while it waited for a machine. The
folder said `stopped`, but had no checkpoint from which other machines could go on.

**Cause.** A stop always writes the history. Agents copied their files only once a run could no longer be refused.

**Fix.** An agent that exits also copies its own checkpoints, if the shared folder is claimed for its job.

**Not chosen.** Leaving the folder empty at such a stop. Other machines would then begin the job again without a word.

**Test.** `test_a_new_shared_folder_gets_the_checkpoints_at_a_stop_without_a_step`, in `tests/launcher/test_kept_files.py`.

**Cost.** That exit waits for the copy, for as long as a launcher waits after a stop. Files on absent machines stay there.
