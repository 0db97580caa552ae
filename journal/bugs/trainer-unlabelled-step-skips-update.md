# A step with no label made no update

**Found by** an independent test of the Trainer.

**How it showed.** After a step whose labels were all -100, the losses departed from the stock Trainer's.

**Cause.** Every slot had the weight 0, so no parameter had a gradient. The stock Trainer has gradients of zeros, and applies the momentum.

**Fix.** If slot 0 has no label, it collates the others. If none has any, it gives gradients of zeros.

**Test.** tests/trainer/test_trainer_meddling.py, with `unlabelled`.

**Cost.** A job of 0.5.0 exits 4 if it replays such a step.
