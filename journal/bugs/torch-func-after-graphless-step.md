# `torch.func.grad` failed in the step after one with no graph

**Found by** a reading of the fix of `no-grad-phase-called-cut.md`, and then on a real job.

**How it showed.** A loss that called `torch.func.grad`, and began with steps under `no_grad`, raised "don't yet support saved tensor hooks".

**Cause.** One doubtful step puts the next under hooks for saved tensors, which those transforms refuse.

**Fix.** In that one step, the function through which torch forbids hooks is wrapped, and removes ours first.

**Test.** `test_torch_func_works_after_a_step_with_no_graph`, in `tests/pytorch/test_stops.py`.

**Cost.** It depends on a private function of torch. A detached loss that calls `torch.func` first is stopped only at the job's last step.

**Other ways,** neither built. Running the slot again without hooks would repeat a call with no fault. A `TorchFunctionMode` could see the graph, but turns off
torch's fast paths, and so could change that step's bits.
