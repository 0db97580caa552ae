# Slots sent zero gradients once torch's grad mode had been left off

**Found by** an independent test of the PyTorch connector.

**How it showed.** Rank 0's evaluation called `torch.set_grad_enabled(False)`. From then on its slots
trained nothing. The loss was 4.19 on one worker and 0.32 on two, in place of 0.019, with exit 0.

**Cause.** A loss with no graph counts as a zero gradient, and the mode outlived the call that set it.

**Fix.** The mode is put back after each part of an evaluation, and after each call of the loss
function. If the program's other code has left it off, and a loss then has no graph, the job exits 2.
Plain PyTorch raises there too.

**Test.** The two tests of the grad mode in `tests/pytorch/test_evaluation_modes.py`.

**Cost.** A loop that froze the model by leaving the mode off is stopped. No restore brought that mode back.

**Other ways.** Stopping at every loss with no graph would refuse a masked batch that returns a constant,
and a phase under `no_grad`. For a function that always returns `loss.detach()`, see
`detached-loss-trains-nothing.md`. Turning the mode on for each call would silently train what the loop meant to freeze.
