# A sharded job stopped when it pruned a layer

**Found by** an independent test of sharded training.

**How it showed.** A pass called `prune.l1_unstructured`, and the job exited 2 for an added parameter.

**Cause.** Parameters were compared by name, and pruning renames `weight` to `weight_orig`.

**Fix.** They are followed by object. Their names and their order come from the job's first state, before any restore, since the cut depends on them.

**Test.** `PrunesTwice` and `RenamesItsParameters` in `tests/pytorch/test_plain_twins.py`, which compares a stopped and resumed job with plain PyTorch.

**Cost.** `load_sharded` gives a renamed parameter under its first name.

**An attempt that failed.** Taking the names after the restore let such a job run, but refused its resume.
