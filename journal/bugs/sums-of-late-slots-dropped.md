# Sums that only slots from 2,047 on returned were dropped

**Found by** an independent test of the PyTorch connector.

**How it showed.** The name was absent from `step.metrics`, with exit 0.

**Cause.** A slot says that it has sums in 11 bits of a shared counter, so only the first 2,047 did.

**Fix.** If a step has more slots and none of those has sums, all slots say so in a further round,
which is in no digest.

**Test.** `test_a_sum_counts_whichever_slot_returns_it` in `tests/pytorch/test_sums.py`.

**Cost.** That round, in jobs of over 2,047 slots whose loss function returns no sums.

**Other ways.** A wider counter would have changed the digests of stored runs.
