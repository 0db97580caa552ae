# A folder that was written late had later weights

**Found by** an independent test of the Trainer.

**How it showed.** Rank 0 was killed in a save, and the folder got the weights from after the next `on_step_begin`. No release had this.

**Cause.** The next rank 0 wrote it from the state at the end of that pass.

**Fix.** A pass that changes the weights after its save notes that as carried data. The loss of a worker then replays the pass, and its save.

**Test.** `test_a_kill_during_a_save_leaves_no_folder_missing_and_no_draft` in tests/trainer.

**Cost.** If the program has callbacks, each rank digests the weights twice at a save.
