# Packing chunks for slow links

## Problem

At 500 Mbit/s a step is nearly all wire time, and no schedule sends less. Only fewer bytes can help,
and no bit may change.

## Options

`experiments/packing_ways.py` codes real gradients of a young GPT in chunks of 256 KiB. Each cell is
the size after coding: for one machine's sum of 8 micro-batches, and for the sum of 8 machines. Half
of the traffic is of each kind. Speeds are for one core of a busy machine.

| Way | float32 | Under bfloat16 autocast | GB/s |
| --- | --- | --- | --- |
| Zstandard, level 1 | 0.936, 0.938 | 0.726, 0.873 | 0.5 to 1.0 |
| Exponents as 3-bit distances from the largest of 32 | 0.858, 0.858 | 0.858, 0.858 | Only its size was computed |
| Byte planes and Zstandard | 0.835, 0.824 | 0.545, 0.710 | 0.3 to 0.7 |
| The same, with the sign moved so that the exponent has its own plane | 0.842, 0.832 | 0.558, 0.719 | 0.3 to 0.6 |
| **Byte planes, with hardly any search for repeats** | 0.850, 0.852 | 0.559, 0.737 | 0.6 to 1.2 |

## Choice

Byte planes, with the short search. They are as small as packed exponents on float32, and much
smaller under autocast, where sums of a few bfloat16 values end in zeros. A library does the coding.
Packed exponents would run near the speed of a copy, and so would also suit links of a few Gbit/s.
But they save 14% at most, and would be a second format in C.

The data threads call Python for it. A chunk takes 4 ms on such a link, so the call costs nothing.

A sender packs when its sockets were full for long enough that the link carried under 150 MB/s, one
core can keep up with it, and the data shrank by 5%. The header says whether a chunk is packed, so
machines need not agree. The checksum is that of the plain bytes.

## What it gains

On 8 namespaces at 500 Mbit/s, on a quiet machine, float32 took 1,769 ms a step against Gloo's
1,926. Before packing stayed on, a busy machine gave about 2,060. Under autocast we have only runs on
a busy machine, from 1,412 to 2,061 ms, where the packed bytes need about 1,200. We have not found
where the rest goes.

## Wrong guesses

- That giving the exponent a plane to itself would help. It was worse in all four cases.
- That packing on several threads would be faster. In an agent it cost 7 ns a byte against 1.7
  alone, and so switched itself off at every other step. With a lock that makes the threads take
  turns it costs 2. The rest had gone into passing the interpreter's lock around.
