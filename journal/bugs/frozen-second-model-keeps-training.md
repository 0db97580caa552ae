# A second model that the loop froze went on training

**Found by** an independent test of the PyTorch connector.

**How it showed.** A critic outside `model` was frozen in the loop, and its optimizer went on
stepping. It applied the last gradient again at every step, and the job exited 0.

**Cause.** Gradients were cleared only for the model and for the tensors that still required one.

**Fix.** The inventory lists every tensor that a step could train, frozen or not, and all of them
lose their gradient before each slot. So do those that the last step listed, since the loop may have
taken a module out of its optimizer.

**Test.** `FreezesASecondModel` and `DropsAModelFromItsOptimizer` in
`tests/pytorch/test_plain_twins.py`, which compares `train` and `backward` bit for bit with a loop
that has no samestep. It fails on d97963f.

**Cost.** One assignment for each frozen tensor in each slot. Not measured.

**Other ways.** Clearing the gradients when the pass ends would be simpler. But the code after the
loop could then no longer look at the last ones, which it always could. Holding the last step's list
strongly would keep replaced parameters alive, and the snapshot's labels depend on which are, so the
list is weak.
