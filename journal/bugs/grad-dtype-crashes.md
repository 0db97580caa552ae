# A parameter with its own `grad_dtype` crashed both loops

**Found by** an independent test of suspected bugs in the interface and the connectors.

**How it showed.** bfloat16 parameters with float32 gradients gave exit 1 at step 0.

**Cause.** Buckets, gradients and placeholders all took the parameter's dtype.

**Fix.** All three ask `gradient_dtype`. The update of such a model is not shared, since the shared
rules and the norms assume one dtype for a weight and its gradient.

**Test.** `WiderGradients` in `tests/pytorch/test_plain_twins.py`, which compares `train` and
`backward` bit for bit with a loop that has no samestep. It fails on d97963f.

**Cost.** None for other models.

**Other ways.** The first attempt held.
