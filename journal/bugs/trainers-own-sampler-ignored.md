# A trainer's own sampler was passed over

**Found by** an independent test of the Trainer.

**How it showed.** A sampler that was assigned to the trainer, or chosen in `_get_dataloader`, had no effect.

**Cause.** Only classes were checked for refused methods, and the loader was not checked.

**Fix.** The instance and the loader that was built are checked too, so the job exits 2, as the manual says.

**Test.** `test_a_sampler_that_is_assigned_or_chosen_in_a_private_method_is_refused` in tests/trainer.

**Cost.** None that is known.
