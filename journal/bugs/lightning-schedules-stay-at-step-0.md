# A Lightning module's counters stayed at 0

**Found by** an independent test of the Trainer.

**How it showed.** Under the manual's recipe, a phase that began by `global_step` or `current_epoch` never began.

**Cause.** Lightning returns 0 for both if no trainer is attached. The recipe also gave the slot as `batch_idx`.

**Fix.** The recipe supplies all three from the step's number.

**Test.** `test_a_lightning_module_sees_the_counters_that_its_own_trainer_would_give` in tests/trainer.

**Cost.** Programs that copied the recipe must copy it again.
