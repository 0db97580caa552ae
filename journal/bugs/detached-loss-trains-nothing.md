# A loss that was always detached trained nothing, with no error

**Found by** a review of what the fix of `loss-without-graph-counts-as-zero.md` had left.

**How it showed.** The loss function ended in `.detach()`. The job exited 0 with no gradient in any step. Plain PyTorch raises.

**Cause.** A loss with no graph counts as a zero gradient.

**Fix.** `torch/graphs.py` looks at each step in which no slot gave a gradient. If a slot's loss is finite and not zero, and
autograd made a node while the function ran, the next step watches whether it saves tensors for a backward pass. If so, the graph was
cut, and the job exits 2. If not, as under `no_grad`, that may be a phase, so the job exits 2 only at its last step, if no step had a gradient. Nothing more is sent, so no digest changes.

**Test.** `test_a_loss_that_trains_nothing_is_named` and the test after it, in `tests/pytorch/test_stops.py`.

**Cost.** A program that skips two whole steps in a row by a detached loss is stopped, until it returns `loss.requires_grad_()`, as plain
PyTorch would ask. The first fix went by the node alone: see `no-grad-phase-called-cut.md`.

**Other ways.** Stopping at every step with no graph is simpler, but a model must have a parameter that trains, so `no_grad` is
the one way to write a calibration phase. A flag in the step's sums would have changed the digests of stored runs.

**Limit.** Only a worker that has run from step 0 knows that no step had a gradient. After a resume from a later checkpoint,
a job that is wholly under `no_grad` does what it says, and ends.
