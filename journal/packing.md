# Compressing chunks

## Problem

At 500 Mbit/s a step is nearly all wire time, and no schedule sends less. Only fewer bytes can help,
and no bit may change. We first used Zstandard on slow links, and then replaced it by a coder of our
own that is fast enough for nearly any wire. Our first choice was the wrong one.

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

## First choice: Zstandard

Byte planes, with the short search. They are as small as packed exponents on float32, and much
smaller under autocast, where sums of a few bfloat16 values end in zeros. A library does the coding.
Packed exponents would run near the speed of a copy, and so would also suit links of a few Gbit/s.
But they save 14% at most, and would be a second format in C.

The data threads call Python for it. A chunk takes 4 ms on such a link, so the call costs nothing.

The header says whether a chunk is packed, so machines need not agree. The checksum is that of the
plain bytes.

## Two switches that lost its gain

Packing costs 160 lines and is the only reason that the data threads call Python, so we measured it
again in order to delete it. `benchmarks/slow_links.py`, 8 namespaces, real gradients, medians of 5
steps in ms. The variants took turns, at a load of 6 to 16 on 32 cores.

| Link | Gradients | Never packed | The first switch | Always packed |
| --- | --- | --- | --- | --- |
| 1 Gbit/s | float32 | 1,016; 1,016 | 873; 871 | 876; 871 |
| 1 Gbit/s | autocast | 1,021; 1,031 | 949; 962 | 705; 759 |
| 500 Mbit/s | float32 | 2,096 | 1,800 | 1,930 |
| 500 Mbit/s | autocast | 2,358 | 1,610 | 1,581 |

So packing gains a steady 14% on float32 and about 30% under autocast, and it stayed. What was not
steady was the switch. It judged a link by the time for which a socket was full. A vector that fits
the buffers never fills one, and a link that packing has relieved looks fast, so the better packing
worked the sooner it was turned off.

In the second switch the kernel says for how long each connection had bytes under way
(`tcpi_busy_time`), and only a step that was sent plain is judged. Two slow steps turn packing on, for the slow links alone, so that
a zone's own traffic stays plain. Slow means that those links together carried under 150 MB/s.
Every 32nd step is plain again, the same one on all machines. Packing stops until that step if the
data shrinks by under 5%, or if it cannot keep well ahead of the link. That is timed by the clock and
not by CPU time, since on a machine with no core to spare the work is taken from the program.

We did not choose by timing steps with and without. The search for a schedule times the same steps,
and each would take the other's trials for its own.

That one was never timed as it really ran, and it failed both ways. On capped links, with busy
cores, it gave up, as the next table shows. On a flat network it turned itself on, because a peer
that is short of CPU makes a link look slow. In a GPT's job it did so on 12 to 25 of 32 machines,
whose agents then took 450 to 740 ms of CPU a step in place of 250. 1f57569 has the fault too: 348 ms
for 8 buckets on 64 machines, of which 195 were outside the kernel, against 97 for one key.

## Choice: a coder that needs no careful switch

A coder at 1 GB/s under the interpreter's lock does harm when it is wrongly on, so it needs a
controller, and no controller that we built could tell a slow link from a slow machine. At 10 GB/s a
mistake costs little. `core/reduce/_compression.h` sends each exponent as a distance of three bits,
and leaves out the zeros of a plane that is mostly zeros. It is plain loops over bytes, laid out so
that the compiler vectorises them.

| Data | Size | With Zstandard |
| --- | --- | --- |
| Real float32 gradients: one machine's; the sum of 8 | 0.859; 0.859 | 0.850; 0.852 |
| The benchmarks' normal random numbers | 0.859 | |
| Under autocast | 0.650; 0.841 | 0.559; 0.737 |

| GB/s on one core, from the cache | SSE2 | AVX2 | AVX-512 |
| --- | --- | --- | --- |
| Compressing float32; expanding it | 4.0; 5.5 | 6.8; 8.5 | 11.0; 13.4 |
| Under autocast | 3.5; 4.2 | 5.5; 6.2 | 6.8; 8.5 |

In a job, expanding reads and writes cold memory. Asking for the next 2 KiB of both ahead of time
took that from 5.9 to 8.6 GB/s.

It is on if a machine's links carry under 1 GB/s together. If all its peers are on its own host, the
bar is 150 MB/s. We first left it off there, which failed a job on a capped loopback device. Data that
grows is given up after a few KiB. The next figures are ms for real gradients on 8 namespaces, with
each build's own switch. They are medians of 15 steps, in turn, at a load of 30 to 50 on 32 cores.

| Link | Gradients | Never | Zstandard | Now |
| --- | --- | --- | --- | --- |
| 1 Gbit/s | float32 | 1,097; 1,117 | 1,079; 1,214 | 911; 1,060 |
| 1 Gbit/s | autocast | 1,064; 1,167 | 1,056; 1,065 | 841; 914 |
| 2.5 Gbit/s | float32 | 529 | 479 | 431 |
| 2.5 Gbit/s | autocast | 441 | 426 | 329 |

On 64 machines with no cap it takes a step from 718 to 620 ms, in a job that turned it on and off step
by step. The agent's CPU time rises by 26 ms, and the whole machine's falls by 87
([flat-step.md](flat-step.md)). Forced on over loopback, at 3 GB/s, it costs 10%. So the best threshold
is somewhere between 0.3 and 3 GB/s, and we did not look for it.

Zstandard is still an eighth smaller under autocast, where it took 705 to 759 ms when forced on.
Planes of half bytes would win back about half of that, by our count of the zero bits, for twice the
work on sparse planes. We did not build them. The loser is `agent/compressor.py` at 3386a56.

## Wrong guesses

- That a second format in C was not worth 14%. It was the largest gain left in the main job, and it
  replaced about as many lines as it added.
- That giving the exponent a plane to itself would help Zstandard. It was worse in all four cases.
- That Zstandard on several threads would be faster. In an agent it cost 7 ns a byte against 1.7
  alone, and so switched itself off at every other step. With a lock that makes the threads take
  turns it cost 2. The rest had gone into passing the interpreter's lock around.
