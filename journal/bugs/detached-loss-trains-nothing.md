# A loss that is always detached trains nothing, with no error (open)

It is what the fix of `loss-without-graph-counts-as-zero.md` has left.

**How it shows.** The loss function ends in `.detach()`. The job exits 0 with no gradient in any step. Plain PyTorch raises.

**Cause.** A loss with no graph counts as a zero gradient.

**Not fixed.** Stopping at every such loss would refuse a masked batch that returns a constant, and a phase under `no_grad`.

**Test.** An expected failure in `tests/open/test_silent_results.py`.
