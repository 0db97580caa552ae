# A mixture in blocks repeated a small source before it had read it

**Found by.** an independent test of suspected bugs in the interface and the connectors.

**How it showed.** Of 640 draws from a source of 640 records, 214 records never came.

**Cause.** Lanes far apart in the epoch were in different passes of the source. The manual called
that side by side.

**Fix.** Version 2 of the order, which [dealt-lanes.md](../dealt-lanes.md) describes. A source's
lanes share one pass, and end it together. The weaker promise is gone from the manual.

**Test.** `test_shares_and_passes_are_those_of_the_full_shuffle`, in
`tests/data/test_block_promises.py`, over 80 seeded jobs with random sizes, weights, batches, lanes
and phases. After every step, no record of a source has been read twice more than another.

**Cost.** Neighbouring ranks decode more of the same blocks: 1.35 to 4.58 rows for each row used,
where it was 1.06 to 1.56. A stored job keeps version 1 and so keeps this fault, since its digests
depend on it.
