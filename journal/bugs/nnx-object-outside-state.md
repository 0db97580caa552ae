# An object of nnx outside the state began afresh

**How it showed.** An average that was left out of `state` summed to 62.01 after a kill and a resume, and to 61.55 without. The job exited 0.

**Cause.** The guard knew only objects with a `state_dict`, and the search does not enter a library's variables.

**Mend.** If the state has an object of nnx, the guard watches the others. It goes by their variables, since a clone begins with the same arrays.

**Test.** `test_an_object_of_nnx_that_changes_outside_the_state_is_refused_unless_it_is_scratch`. [The trial](../trainer-jax-trial.md) found it.
