# Extending a copy of a run deleted the original's final model

**Found by** an independent test of suspected bugs in the operator's tools.

**How it showed.** A project with `run` and `shared` was copied, and the copy was extended by `--dir` alone.
It wrote to the original's shared folder, and pruned the original's last checkpoint.

**Cause.** `run.json` held the shared folder's absolute path, and nothing showed that `--dir` had been copied.

**Fix.** It also notes where `--dir` was. For a run of an earlier `samestep run`, the secret's path tells. If the
folder is now elsewhere, and this job's shared folder lies at the same relative place, that one is used.
Otherwise, if the original is still there, the copy exits 2 unless it is given `--checkpoint-dir`. The
reading tools do not follow the original's history from a copy. A run that was only moved goes on as before.

**Test.** `test_a_copy_of_a_run_leaves_the_originals_folder_alone`, in `tests/launcher/test_shared_folder.py`.

**Cost.** A copy whose original cannot be seen from its machine passes for a move.
