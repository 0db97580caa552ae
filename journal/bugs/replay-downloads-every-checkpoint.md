# `replay` of a job on a store downloaded every kept checkpoint

**Found by** an independent test of the fix of `new-shared-folder-strands-checkpoints`.

**How it showed.** It filled `$TMPDIR`, and exited 2.

**Cause.** A rerun has the job's history in a scratch folder, and so took the job's shared folder for a former one
of its own.

**Fix.** The rerun's history names no shared folder.

**Test.** `test_a_replay_fetches_only_the_checkpoint_that_it_begins_from`, in `tests/stores/test_tenancy.py`.

**Cost.** None.
