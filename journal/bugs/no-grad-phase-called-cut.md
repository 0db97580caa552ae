# A phase under `no_grad` was stopped if the model had a custom `autograd.Function`

**Found by** an independent test of the fix of `detached-loss-trains-nothing.md`.

**How it showed.** Calibration steps with a straight-through estimator exited 2 at step 0, with "the loss has no graph".

**Cause.** That fix took a new autograd node for a graph, and `Function.apply` makes one even with the grad mode off.

**Fix.** A node only raises the doubt. The next step runs under hooks for saved tensors, which torch calls only when it records.

**Test.** `test_some_losses_may_have_no_graph`, in `tests/pytorch/test_stops.py`.

**Cost.** A detached loss is stopped one step later. The hooks also [broke `torch.func`](torch-func-after-graphless-step.md).

**Other ways.** Running the slot again under the hooks would repeat a call with no fault.
