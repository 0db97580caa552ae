# Mixtures

## Problem

A place in the run must give a source and a record with no state, and each pass over a source must
hold each of its records once. So it is not enough to know the source at a place: we need the
number of that source's draws before it.

## Options

These were weighed on paper, and only the last was built.

| Option | What goes against it |
| --- | --- |
| Hash the place and pick by weight | The count of earlier draws takes a walk from the start |
| Give each place to the source that is furthest behind | The same, or a table as long as the run |
| A fixed period with exact counts, shuffled inside | Draws come out of order within a period, so a pass starts before the last one ends. Small weights need long periods |
| **Halve the sources, and give one half `floor(p * share)` of the first p places** | The pattern of sources is regular, not random |

The regular pattern does no harm, since the records behind it are shuffled, and it gives every step
and every slot nearly its exact shares. The error is under one draw for each halving. The tests
find less than 3 with five sources, at every place of twelve epochs.

Weights are read as the decimals that were typed, so 0.7 and 0.3 are exactly 7 in 10. Others are
rounded to 30 bits, which keeps products within 64.

## What an epoch is

It has as many places as the sources have records together, so `epochs=1` costs the same with any
weights. Draws run on across epochs. Were they to restart, a source drawn at half its size would
repeat some records in epoch 2 while others had never been read.

## With blocks

Version 1 of the order put lanes before the interleave, so that each lane drew a run of each source.
That let passes overlap, and could give a whole step to one source. Version 2 chooses the source
first. See [dealt-lanes.md](dealt-lanes.md).
