# A callback copied weights that were not rank 0's

**How it showed.** With first weights that differ between ranks, a copy made in `on_train_begin` differed too, with no error. Under DDP it is made after the broadcast.

**Cause.** The first events come before `join`.

**Mend.** If they made tensors and `join` then changes the model, the job exits 2 and asks for `set_seed`. A lone worker that restarts at step 0 with other weights exits 2 as well.

**Test.** `test_a_copy_of_weights_that_rank_0_did_not_have_is_refused`. [The trial](../trainer-jax-trial.md) found it.
