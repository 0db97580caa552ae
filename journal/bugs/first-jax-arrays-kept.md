# The first arrays of a JAX state were never freed

**How it showed.** Without donation, each worker held the first weights and moments beside the present ones.

**Cause.** Three tables held the dicts and tuples that the state had at `join`, which have no weak references.

**Mend.** Each lets go: of a container that nothing else refers to, of the children of a freed node, and of the first values once the loop has begun.

**Test.** `test_the_first_arrays_are_freed_once_training_has_replaced_them`. [The trial](../trainer-jax-trial.md) found it.
