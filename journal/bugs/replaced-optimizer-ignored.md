# A replaced optimizer was never stepped

**Found by** an independent test of the Trainer.

**How it showed.** A callback assigned `trainer.optimizer`, and the thawed layers did not train.

**Cause.** The loop takes the optimizer once.

**Fix.** The job exits 2 in that pass, and names `add_param_group`. A restarted worker would build the first optimizer, and the saved state would not fit it. The scheduler, the model and the arguments are checked alike.

**Test.** `test_a_replaced_optimizer_is_refused_by_name` in tests/trainer.

**Cost.** Such a program, which the stock Trainer runs, must be edited.
