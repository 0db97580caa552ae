# A callback's plain attributes were lost

**How it showed.** A callback kept an average of the weights, and loaded it in `on_train_end`. After a kill of rank 0 among three, the job exited 0 with the right digest, and saved another model. A counter that acted later stopped the job with 4.

**Cause.** The step function could not reach the callback, so a new worker began it afresh. The search did not enter a library's callback at all, nor an exportable one that no variable held.

**Mend.** The step function's closure has the callbacks and their code, and the search gets the `vars` of a library's.

**Test.** `tests/trainer/test_trainer_callbacks.py`. [The trial](../trainer-jax-trial.md) found it.
