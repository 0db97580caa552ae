# A sharded `step` that coupled its tensors late gave other weights

**Found by.** An independent test, before any release had it.

**How it showed.** Two machines ran 14 steps with `shard=True`, and exited 0. The figures are sums of the weights' magnitudes.

| A subclass whose `step` | Plain PyTorch | Sharded |
| --- | --- | --- |
| Clips all gradients together after six steps | 3,998.3 | 3,997.0 |
| Rescales all weights together in every tenth step | 3,318.9 | 12,638,978.5 |
| Clips once the loop has turned that on | 3,440.8 | 3,439.8 |
| Clips only the tensors of 4,096 elements or more | 3,394.9 | 3,394.6 |
| Skips the step if any gradient is not finite | 3,921.5 | 3,967.4 |

**Cause.** A holder runs `step` on one tensor. Only a trial of four steps on small tensors checked that this gives the same.

**Fix.** The trial is gone. Every update is watched, and is refused before the commit unless the code could not have told that it had only one tensor.
[The design](../other-optimizers.md#knowing-that-it-does-not) has the argument, and the options that lost.

**Test.** `test_a_step_that_needs_more_than_one_tensor_is_refused_when_it_does`, in `tests/pytorch/test_other_optimizers.py`.
