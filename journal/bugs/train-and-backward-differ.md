# `train` and `backward` gave other bits to an optimizer that calls BLAS

**Found by** an independent test of the PyTorch connector.

**How it showed.** With an optimizer that takes `torch.dot` of each gradient, the two loops ended
with other weights and digests.

**Cause.** Under `backward`, and for small models, each bucket was divided whole, and a gradient was
a view at any offset of it. BLAS gives other bits at another alignment.

**Fix.** That optimization is gone, with its thread. Every gradient is a tensor of its own, aligned
as autograd's are, also on a device.

**Test.** `HandsGradientsToBlas` and `SmallModelForBlas` in `tests/pytorch/test_plain_twins.py`,
which compares `train` and `backward` bit for bit with a loop that has no samestep. It fails on
d97963f.

**Cost.** Under `backward` the division no longer overlaps the commit. That was not measured by itself. A stored run whose optimizer depends on alignment
replays with other bits.

**Other ways.** Padding each parameter inside its bucket would have kept the overlap, but a bucket's
length is in the digest.
