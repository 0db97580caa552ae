# A second optimizer's parameters were never trained

**Found by** a trial as a new user, with Muon and AdamW.

**How it showed.** The tutorial said to remove `optimizer.step()`, since `train` does that. With two optimizers, the second one's parameters got gradients and no
update, and the job exited 0.

**Cause.** `train` took one optimizer. Any other in `state` got its gradients in the pass, and nothing checked that they were used.

**Fix.** `train` takes a list. And the job stops if an optimizer of `state` has made no update when the loop ends, although its parameters got gradients.

| When to stop | Trouble |
| --- | --- |
| Never: step all of the state's optimizers | A program that steps its second one in the pass would do so twice |
| In the first steps, as for lost gradients | A GAN steps one optimizer every few steps, or only after a warm-up |
| **When the loop ends, with a line in the log after 20 steps** | A user who reads no log loses the run, but gets no wrong model |

A replacement has not seen the earlier passes, and plain SGD keeps no state that would show them. But every worker sees the job's first state before its loop restores a later one.
So it keeps a digest of those parameters, and any change counts as an update. That also covers an update by hand. The check ends at an optimizer's first step.

An independent test ran a short trial of a GAN whose adversarial term has a weight of 0 until a late step. The first version refused it. Gradients of zero no longer count.

Only the first optimizer of a list has its update shared by a machine's workers, which keeps the order of the updates.

**Test.** `tests/pytorch/test_several_optimizers.py`.
