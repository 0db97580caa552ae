# A router's loss was weighted by tokens

**Found by** an independent test of the Trainer.

**How it showed.** `SFTTrainer` on a mixture of experts logged a first gradient norm 0.3% from the stock one.

**Cause.** TRL counts each micro-batch's auxiliary loss equally. The mixin weighted a slot's whole loss by its tokens.

**Fix.** TRL divides that term by `current_gradient_accumulation_steps`. The mixin sets this to the slot's tokens over the step's mean, which cancels the weight.

**Test.** tests/trainer/test_trainer_meddling.py, with `aux_loss`.

**Cost.** With such a loss, each worker collates the whole step once more. Such a job of 0.5.0 exits 4 at its resume.
