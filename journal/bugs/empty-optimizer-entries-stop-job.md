# A look at `optimizer.state[p]` before `join` stopped the job

**Found by** an independent test of programs in PyTorch.

**How it showed.** Two workers exited 4 at step 1, for an optimizer that was laid out differently.

**Cause.** The empty entries counted among the state's first containers. No snapshot lists them, so only rank 0 kept them.

**Fix.** An empty entry that only its optimizer holds is no first container.

**Test.** `LooksUpTheOptimizersState` in `tests/pytorch/test_plain_twins.py`, which compares a stopped and resumed job with plain PyTorch.

**What is left.** An empty entry that the program also keeps in a variable counts as before.
