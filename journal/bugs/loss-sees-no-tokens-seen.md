# `compute_loss` saw no earlier tokens

**Found by** an independent test of the Trainer.

**How it showed.** A schedule by `state.num_input_tokens_seen` never advanced.

**Cause.** The count was set to 0 around each slot, to measure that slot's share.

**Fix.** The count keeps its value, and the share is the difference.

**Test.** tests/trainer/test_trainer_meddling.py, with `tokens`.

**Cost.** None that is known.
