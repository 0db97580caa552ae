# Preparers kept the data set as it began

**How it showed.** A callback changed the data set at the end of each epoch. With `dataloader_num_workers=1` the job trained on the first one, and ended with a loss of 9.8 for 0.22.

**Cause.** Preparers are forked once. The stock loader forks in each epoch.

**Mend.** Each step digests the attributes of the data set and the collator, and what their own code reads. Once that differs, the worker collates with a preparer's seed, so it changes no bit who does. The digest has the first 256 items of each list or array.

**Test.** `test_a_changed_data_set_and_a_replaced_model_are_the_ones_that_are_used`. [The trial](../trainer-jax-trial.md) found it.
