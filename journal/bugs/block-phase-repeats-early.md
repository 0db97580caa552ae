# A new phase in blocks repeated some records and left others unread

**Found by.** an independent test of suspected bugs in the interface and the connectors.

**How it showed.** Changing the batch halfway through a Parquet corpus, in the manual's way, read
1,203 of 6,400 records twice and 1,203 never.

**Cause.** The new phase cut a whole epoch into stretches, so its later lanes began the next pass at
once.

**Fix.** Version 2 of the order, which [dealt-lanes.md](../dealt-lanes.md) describes. A phase deals
what is left of the pass to all its lanes first. Mixtures and later phases no longer need a new
phase to change their batch.

**Test.** `test_shares_and_passes_are_those_of_the_full_shuffle`, in
`tests/data/test_block_promises.py`, over 80 seeded jobs with random sizes, weights, batches, lanes
and phases. On real processes,
`test_one_source_changes_its_batch_in_mid_epoch_and_reads_each_record_once` in
`tests/interface/test_phases.py`.

**Cost.** Neighbouring ranks decode more of the same blocks: 1.35 to 4.58 rows for each row used,
where it was 1.06 to 1.56. A stored job keeps version 1 and so keeps this fault, since its digests
depend on it.
