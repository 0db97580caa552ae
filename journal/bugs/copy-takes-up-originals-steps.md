# A copy that got a new shared folder took up its original's later steps

**Found by** an independent test of the fix of `new-shared-folder-forgets-later-steps`, which had caused it.

**How it showed.** A run was copied together with its shared folder at step 10, and the original went on to 30. The
copy's first start had a new `--checkpoint-dir` and `--until 15`, and stopped after 30 steps.

**Cause.** A job that leaves a shared folder takes up what that folder has beyond its ledger. The leader looked
both in the copied folder and in the one that the ledger names, which was the original's.

**Fix.** If the launcher knows the former folder under a name that the ledger lacks, only that one is read.

**Test.** `test_a_copy_that_leaves_its_copied_folder_does_not_follow_its_original` in
`tests/launcher/test_shared_folder.py`.

**Cost.** None.
