# A function among a tree's leaves was refused

**How it showed.** `eqx.nn.MLP` in `state` exited 2, for its activation.

**Cause.** Only static fields could hold functions.

**Mend.** Such a leaf is a node with no children, whose form is the function. So it may move with its tree, and a new one is refused.

**Test.** `test_functions_in_a_tree_stay_the_programs_own_wherever_the_tree_goes`. [The trial](../trainer-jax-trial.md) found it.
