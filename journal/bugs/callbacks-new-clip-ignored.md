# A new `max_grad_norm` had no effect

**Found by** an independent test of the Trainer.

**How it showed.** A callback changed it, and every step was still clipped to the first value.

**Cause.** The loop read it once.

**Fix.** `samestep.torch.train` takes a function as `clip`, and the mixin's reads the argument at each step.

**Test.** tests/trainer/test_trainer_meddling.py, with `clip`.

**Cost.** Once such data has changed, each new worker sends the job back to a checkpoint.
