# A fork went on without data that a resume would refuse to lose

**Found by** an independent test of saved state.

**How it showed.** A fork between checkpoints began a shuffled loader afresh, and parted from its parent at step 36.

**Cause.** A rerun ignored what its workers could not restore.

**Fix.** The rerun's checkpoint records that in `lacks`, and the fork's run is refused by name unless it is `lossy`. The rerun itself is not refused, since `fork` has no option to accept a loss.

**Test.** `test_a_fork_whose_rerun_could_not_restore_some_data_is_refused_by_name`, and the reproduction.
