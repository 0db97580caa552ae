# A replaced `trainer.model` was not evaluated

**How it showed.** After `trainer.model = other`, `evaluate` gave the loss of the trained model.

**Cause.** The shared evaluation used `model_wrapped`. The stock loop uses `model`.

**Mend.** It uses `model`.

**Test.** `test_a_changed_data_set_and_a_replaced_model_are_the_ones_that_are_used`. [The trial](../trainer-jax-trial.md) found it.
