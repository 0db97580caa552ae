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

The header says whether a chunk is packed, so machines need not agree. The checksum is that of the
plain bytes.

## What it gains, and the switch that lost it

Packing costs 160 lines and is the only reason that the data threads call Python, so we measured it
again in order to delete it. `benchmarks/slow_links.py`, 8 namespaces, real gradients, medians of 5
steps in ms. The variants took turns, at a load of 6 to 16 on 32 cores.

| Link | Gradients | Never packed | The first switch | Always packed |
| --- | --- | --- | --- | --- |
| 1 Gbit/s | float32 | 1,016; 1,016 | 873; 871 | 876; 871 |
| 1 Gbit/s | autocast | 1,021; 1,031 | 949; 962 | 705; 759 |
| 500 Mbit/s | float32 | 2,096 | 1,800 | 1,930 |
| 500 Mbit/s | autocast | 2,358 | 1,610 | 1,581 |

So packing gains a steady 14% on float32 and about 30% under autocast, and it stays. What was not
steady was the switch. It judged a link by the time for which a socket was full. A vector that fits
the buffers never fills one, and a link that packing has relieved looks fast, so the better packing
worked the sooner it was turned off.

Now the kernel says for how long each connection had bytes under way (`tcpi_busy_time`), and only a
step that was sent plain is judged. Two slow steps turn packing on, for the slow links alone, so that
a zone's own traffic stays plain. Slow means that those links together carried under 150 MB/s.
Every 32nd step is plain again, the same one on all machines. Packing stops until that step if the
data shrinks by under 5%, or if it cannot keep well ahead of the link. That is timed by the clock and
not by CPU time, since on a machine with no core to spare the work is taken from the program.

We did not choose by timing steps with and without. The search for a schedule times the same steps,
and each would take the other's trials for its own.

## Wrong guesses

- That giving the exponent a plane to itself would help. It was worse in all four cases.
- That packing on several threads would be faster. In an agent it cost 7 ns a byte against 1.7
  alone, and so switched itself off at every other step. With a lock that makes the threads take
  turns it costs 2. The rest had gone into passing the interpreter's lock around.
