# A sharded job stopped if a layer thawed in another group

**Found by** reading the sharded optimizer, and then reproduced.

**How it showed.** A frozen layer was moved to a group with `amsgrad`, and thawed. The job exited 2.

**Cause.** A holder built a thawed parameter's state with the groups of its own first step.

**Fix.** It uses those of the step in which it builds the state.

**Test.** `RegroupsAndThaws` in `tests/pytorch/test_plain_twins.py`. That program exited 2 before.

**Cost.** None.
