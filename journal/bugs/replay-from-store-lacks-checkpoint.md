# `replay` from an object store lacked its checkpoint

**Found by.** An independent test of the operator's tools.

**How it showed.** For a job with `--recover origin` and an unseeded first state, it exited 4 and
said that no machine had a checkpoint.

**Cause.** Only the newest checkpoint before the step was downloaded, and the rerun starts from an
older one.

**Fix.** The scratch job's own history says where it will start, and that checkpoint is the one
downloaded.

**Test.** `test_a_replay_from_a_store_gets_the_checkpoint_at_which_it_starts`, in
`tests/stores/test_stores.py`.

**Cost.** None.
