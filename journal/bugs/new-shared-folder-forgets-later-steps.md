# A resume with a new `--checkpoint-dir` ignored the later history in the former one

**Found by** an independent test of the ledger and the disks, and again by another (`new-folder-drops-later-commits`).

**How it showed.** A job stopped at step 20 with `--dir X` and the folder A, and went on to step 100 with `--dir Y`. Resumed with X and a
new folder B, it committed steps 20 to 99 again with other bits, although `status --dir X` had said 100.

**Cause.** The ledger was compared only with the new folder. The former one was opened only for its checkpoints.

**Fix.** If the new folder has no history, or is one that the job had left, the leader first takes up the former one's. That is only read. The launcher
also sets a ledger aside that differs from it only by failed starts, as it would for the present folder.

Three cases stay as they were, since there the user means to leave that history: a copy of a run, a new folder that holds a backup's
history, and a ledger that has diverged, for which a new `--checkpoint-dir` is the stated remedy. A former folder that cannot be read is
passed over with a warning, because that may be the reason for the move.

The first version also followed a folder that had only been given by mistake, to a start that was interrupted, and so took up another job
(`test_a_folder_that_was_given_by_mistake_is_no_former_one`).

**Not chosen.** Copying the history's files in the launcher, which writes to a folder that is not yet claimed, and leaves half a history if it is cut
short. Refusing in the launcher, which cannot tell this from a ledger that lags behind its fellows.

**Since then.** The leader refuses such a start, until the user gives the former folder or [`samestep adopt`](../runs.md).

**Tests.** `test_a_new_folder_is_refused_until_it_has_what_only_the_former_one_has` and `test_a_copy_with_a_new_folder_does_not_follow_its_original`, in
`tests/launcher/test_shared_folder.py`.

**Cost.** A former folder that hangs holds up the first start with a new one.
