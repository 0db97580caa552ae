# A step of a mixture in blocks could hold one source alone

**Found by.** an independent test of the data connectors.

**How it showed.** A mixture of 70% and 30% in Parquet gave steps of 0% or 100%, in 40 of 40 steps.

**Cause.** The source followed from the place in the epoch, with a period of 10, and a step's places
lay a lane's stretch apart.

**Fix.** Version 2 of the order, which [dealt-lanes.md](../dealt-lanes.md) describes. Each column
has the source that it has under the full shuffle, and only the record is chosen by lanes.

**Test.** `test_shares_and_passes_are_those_of_the_full_shuffle`, in
`tests/data/test_block_promises.py`, over 80 seeded jobs with random sizes, weights, batches, lanes
and phases. `tests/data/test_order.py` pins both versions, and
`tests/postmortem/test_first_order.py` extends, resumes, replays and forks a run of d97963f.

**Cost.** Neighbouring ranks decode more of the same blocks: 1.35 to 4.58 rows for each row used,
where it was 1.06 to 1.56. A stored job keeps version 1 and so keeps this fault, since its digests
depend on it.
