# With `prepare=`, Parquet and Arrow blocks were decoded again in every step

It was found by an independent test of the data connectors.

## How it showed

`prepare` reads `part.records` from a Parquet corpus that decodes to over 32 MiB. That is the usual
way to tokenize one.

Expected: About as much reading as `part.records` does without `prepare`: 264 MB in 30 steps of a
128 MB corpus.

Got: 7,742 MB, which is the whole corpus twice in each step. On a corpus of 200 MB, on a busy
machine, a step took 149 ms in place of 9. The records are right.

## The cause

A preparer never calls `Feed.expect`, so `Feed.records` (`data/feed.py`) goes to `Reader.read`,
which fetches with `lanes=1`. `BlockStore` (`data/blocks.py`) then keeps one lane's blocks, or 32
MiB, while a part reads from many lanes.

## The fix

Each request tells the preparer how many slots its rank holds, and `Feed.records` sizes the cache for the lanes of that many.

It costs memory: each preparer may now keep as many decoded blocks as a worker without `prepare` does, where it kept 32 MiB.
Calling `Feed.expect` in the preparers was weighed and not built, since each would then read ahead the parts of the others too.

## The test

`test_preparers_do_not_read_the_same_blocks_in_every_step` in `tests/interface/test_prepare_blocks.py`.
