# The order

## Problem

Each rank must find its records at any step of 3.2 billion, at any world size, at once. A stored
permutation is 25.6 GB. Any cursor other than the step number would have to be moved at a resize.

## Options

| Option | Result |
| --- | --- |
| A stored permutation | 25.6 GB a machine for each epoch. Not built |
| An affine map, `a * i + b` | Kept as the control in `tests/data/test_shuffle_quality.py`. It fails the tests of neighbours, one rank's stream, two epochs and avalanche at all five sizes |
| Feistel on the bits of the place | Just above a power of two, half of all values walk again. It needs a special case for an odd number of bits. Not built |
| **Feistel on a grid of √N by √N** | Less than one row is spare, so under one value in 56,000 walks again at 3.2 billion. It costs one division |

A round adds a keyed hash of one coordinate to the other. There are 8 rounds, and 24 up to 65,536
records, where a coordinate has few values and a round mixes less. Every statistic in the tests is
within 5 standard deviations of uniform, down to an epoch of 2 records.

The seed is hashed into the key and the epoch is a separate tweak, so seed 1 in epoch 0 is not seed
0 in epoch 1. Because the tweak is given for each value, one call also serves many passes of a
mixture's source, or many windows of the block order.

## NumPy or C

`python journal/experiments/order_numpy.py`, in millions of ids a second on one busy EPYC core:

| | 52 at a time | 16,384 at a time |
| --- | --- | --- |
| NumPy | 0.6 | 10.5 |
| C, groups of 8, baseline x86-64 (an earlier version) | 12 | 42 |
| **C, groups of 32, AVX-512 where there is one** | 40 | 114 |

The goal was 50 times Grain, which is 10 million on a quiet core. NumPy reached that only in the
bare permutation, with nothing left for the step's arithmetic, and the block order calls it twice.
The tests hold the C to a reference in plain Python integers.

A wrong guess: that C would make it needless to compute many steps in one call. The NumPy calls
around the permutation cost more than it does for 52 ids, so the feed still works 16,384 ids ahead.

## A batch that changes

`global_batch=[(first_step, size), ...]` stores one (epoch, place) for each phase. Any step is then
a bisection and a division. A property test compares that with walking through the steps.
