# The block order

## Problem

Parquet is decoded a row group at a time. Under the full shuffle a step of 26,700 records touches
about 26,600 groups of 1,000 rows, so a job would decode its corpus a thousand times an epoch. The
order had to give each rank locality without knowing the world size, and without a table.

All figures are from `python benchmarks/data/blocks.py`. The current ones are in
[docs/data.md](../docs/data.md).

## Locality without a world size

One shuffle window for the whole job scatters each group over hundreds of ranks. A window for each
rank would make the order depend on the world size.

What is fixed at every world size is that a rank holds neighbouring *columns* of each step. So the
columns are cut into a fixed number of lanes, and each lane works through its own stretch of the
shuffled blocks. Lanes take unequal shares when the batch does not divide, and the shares change
with a ramp and in an epoch's last step. A lane's stretch is made exactly as long as all that it
will take, which is a closed form, so nothing is padded or dropped.

With W ranks and L lanes, at most W - 1 lanes are shared, so the job decodes at most about
1 + W / L times what it must.

## Uneven blocks without a table

Every file ends in a short group, and shuffling unequal blocks needs their running sum.

| Option | Cost |
| --- | --- |
| A running sum over shuffled groups | 26 MB and a pass over 3.2 million groups, for each epoch. Not built |
| Even cuts of the ids | After the first file each cut straddles two groups: twice the decoding |
| **All whole groups first, then all leftovers** | Two numbers a file. Only leftovers straddle |

Where groups have no usual size, as when a writer cuts them by bytes, the cuts are even and four
groups long, so that one decode in five is wasted.

## How many lanes

The error is that of a step's mean on fully sorted data at the target's size. Independent draws
give 1.0. Memory is for the whole job, with groups of 2 MB.

| Lanes | Window | Memory | Error | Files in a step |
| --- | --- | --- | --- | --- |
| 1 | 2 | 4 MB | 29.8 | 28 |
| 128 | 2 | 0.5 GB | 10.2 | 280 |
| 1,024 | 2 | 4 GB | 3.6 | 1,806 |
| 1,024 | 8 | 16 GB | 2.0 | 5,570 |
| **4,096** | **2** | 16 GB | 1.9 | 5,669 |

Quality follows memory, however it is spent. Lanes also raise the world size that the order suits,
so memory goes to lanes.

## What failed

- **A fixed 4 GiB for the job.** That gave the target 1,024 lanes, and 4,096 ranks then touched
  4.77 times too many groups. The budget now grows to 1/256 of the corpus.
- **Lanes barely above the world size.** 100 ranks on 128 lanes decoded 2.05 times a corpus of
  2,000 groups, and 256 ranks 2.58 times. Hence at least 128 lanes, and thousands where they fit.
- **A window of two on a small corpus.** 512 ranks on 2,000 groups decoded 2.41 times. A rank had
  only four groups of its own, so its two edges and the epoch's short last step, which is cut
  differently, outweighed them. With under four groups a lane the window is now one: 1.78.
- **Least-recently-used alone** keeps spent groups until the cache is full, at twice the size of
  the windows. A group is now dropped when its last row is read.

pyarrow's default group of a million rows would make 128 lanes take tens of gigabytes. So a file
with a group above 16 MiB is copied with groups of about 1 MiB, as a gzip file is copied.
