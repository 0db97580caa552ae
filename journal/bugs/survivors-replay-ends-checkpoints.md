# A long replay behind a survivor ended the periodic checkpoints

**Found by** the check of `periodic-checkpoints-stop`, on a busy host. No release had it.

**How it showed.** After three of four workers were killed, the job ran 800 steps with no checkpoint, at `--checkpoint-every 0.3`.

**Cause.** A replay that lasts an interval begins a checkpoint. None is made while a survivor waits ahead, so that one never ended, and no other was due.

**Fix.** Such a replay begins none.

**Test.** `test_checkpoints_go_on_after_a_long_replay_behind_a_survivor`, in the simulator.
