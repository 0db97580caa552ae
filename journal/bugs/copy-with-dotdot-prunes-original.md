# A copy of a run pruned its original, if the shared folder's path had `..` or a link

**Found by** an independent test of the operator's tools.

**How it showed.** With `--checkpoint-dir ../disk`, extending a copy of the run exited 0 and deleted the original's
final and named checkpoints.

**Cause.** A hole in the fix of `copy-uses-originals-shared-folder`: the two shared folders were compared by their
spelling.

**Fix.** They are compared as files.

**Test.** `test_a_copy_of_a_run_is_known_however_its_shared_folder_is_spelled`, in
`tests/interface/test_odd_programs.py`.

**Cost.** None.
