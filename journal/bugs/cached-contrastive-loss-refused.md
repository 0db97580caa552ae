# A loss that runs backward inside backward was refused

**Found by** an independent test, after reading sentence-transformers' cached losses.

**How it showed.** A contrastive loss encodes its batch without a graph, and again in small groups from a hook during backward. The job exited 2 at step 0, and
told the program to change a checkpoint that it did not have.

**Cause.** Each gradient is sent when autograd first accumulates it, and a second one cannot be added to what has been sent.

| Option | Trouble |
| --- | --- |
| Always send when backward has ended | Every job would lose the overlap, and a sharded one would hold all its gradients |
| Run the step again after a second gradient | Its keys would differ, so a worker could not remember this without changing the digests. Every step would run twice |
| **Hold a slot's gradients from the first that comes in an inner pass** | A gradient that the outer pass has already sent cannot grow |

**Fix.** The last. Autograd's task number tells an inner pass. A graph with a reentrant checkpoint holds its gradients from the start, which covers a shared layer whose
first gradient is the outer pass's. Only a program's own hook or Function that does so is still refused, and the message now says that.

**Test.** `EncodesAgainInBackward` and `CheckpointsASharedLayer` in `tests/pytorch/plain_twins.py`.
