# `--until` with an edit can save a past state that the job never had (open)

**Found by** an independent test of saved state.

**How it showed.** An edit doubled one value in step 11 alone, and the checkpoint of step 12 had 288 for 144.

**Cause.** A large state is recorded only now and then, and the replay is checked at the next such step.

**An attempt that failed.** Refusing `--until` under an edit, at any step whose state the ledger lacks, made the reproduction hold. But it also refused an edit that only
adds logging, which `tests/postmortem/test_rebuilt_states.py` and the simulator require to work, so it was taken back. Running those steps with the edition that committed them was not tried.
