# A rank with no part had other derived weights

**Found by** an independent test of the gaps that the journal and the manual had listed.

**How it showed.** Pruning after a small named evaluation, or reading `weight` under the older `weight_norm`, exited 4 on several workers.

**Cause.** Only a forward pass computes such a `weight`.

**Fix.** After a commit every rank computes it, also for the older `weight_norm` and `spectral_norm` if their parameter had a gradient. An evaluation's sums count which ones its parts computed, and every caller then computes those, in a replay too.

**Test.** `PrunesAfterAnEvaluation` and `AveragesNormedWeights` in `tests/pytorch/test_plain_twins.py`, which compares a stopped and resumed job with plain PyTorch.

**Cost.** One more computation of each such weight in a step and in an evaluation. Those evaluations store one more key.
