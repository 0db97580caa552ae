# What the backward pass wrote to a buffer was thrown away

**Found by** an independent test of the PyTorch connector.

**How it showed.** A gradient hook updated a persistent buffer. The buffer kept its first value for
the whole job, and the weights differed from plain PyTorch's.

**Cause.** Slot 0's buffers were copied between its forward and its backward pass.

**Fix.** They are copied after the backward pass.

**Test.** `WritesABufferInBackward` and `CheckpointsBatchNorm` in
`tests/pytorch/test_plain_twins.py`, which compares `train` and `backward` bit for bit with a loop
that has no samestep. It fails on d97963f.

**Cost.** The buffers leave later in the step. A BatchNorm under activation checkpointing now
updates its statistics twice in a step, as it does in plain PyTorch. That changes the digest of such
a job, so one that 0.3.0 began must be finished there.

**Other ways.** The first attempt held.
