# A reset of a sharded optimizer through an older variable did nothing

**Found by** an independent test of sharded training.

**How it showed.** A helper kept `optimizer.state` and cleared it in a pass. The job exited 0 with the bits of one that never had.

**Cause.** The guard took the dict's place, and the first dict stayed empty and unguarded.

**Fix.** The first dict gets an entry for each parameter, which refuses every use. A missing or replaced entry is refused after the pass or the step function.

**Test.** The rows with `alias` in `tests/pytorch/test_sharded_optimizer.py`. `HoldsTheOptimizersState` shows that such a variable alone stops nothing.

**Cost.** Such a program exits 2.
