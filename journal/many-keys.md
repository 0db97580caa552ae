# Three hundred keys in one step

Times are for 8 workers and 64 MiB on 20 cores of a 32-core AMD EPYC virtual machine, whose other
cores were busy. Each is the p50 of three runs that took turns. Runs of one program differed by 15%.

## The problem

The first version took 154 to 183 ms for 300 uneven keys, against 35 to 42 for one. The agent's
main thread handled 2,400 contributions and 2,400 results one at a time. We had guessed 4 µs a
message. With the system call, the lease and the bookkeeping it was nearer 25.

The first cure was to pack small keys in `map_reduce`, which has all of a slot's keys at once, so
every rank makes the same packs with no talk. The explicit form stayed at 7 times one key.

## Options for the explicit form

Ranks may call in any order, and a key may depend on another's result.

| Option | Result |
| --- | --- |
| Send small contributions in batches | Built first. It is still per key: 80 ms |
| Pack by the previous step's keys | Not built. A dependent key would deadlock in its pack, and a new worker has no previous step |
| Bundle between a worker and its agent only | Not built. Between machines each key would still be a reduction, and `map_reduce` would need its own packs as well |
| Agree on the packs before sending them | Not built. A round trip for each pack, to catch what most programs never do |
| Pack in the order of calls, and fall back after a stall | Not built. Half a second a step, and a slow rank looks the same |
| Pack in the order of calls, offer the pack at once, and compare on the side | Kept |

We had rejected the last one, believing that only a stall could show that ranks differ. What makes
it work is that **every** small key goes in a pack, even alone, and that each pack's digest covers
the pack before it. Two slots' packs then agree up to some number and never again. A first
difference is between two packs that both exist, so comparing neighbours in a ring finds it. And no
key can complete both in a pack and alone, so taking packs apart needs no undoing.

Whether a key is packed depends on its spec alone. If buffers and plain arrays had different limits,
one rank's key could be in a pack and another's not, and no comparison would see it.

`map_reduce` now only sorts its keys and contributes them, so there is one mechanism.

| ms a step | Before | After | Against one key |
| --- | --- | --- | --- |
| 300 keys, `part.buffer` | 79.6 | 18.3 | 7.2x, now 2.0x |
| 300 keys, `map_reduce` | 26.7 | 23.2 | 1.38x, now 1.35x |
| 300 keys, `part.buffer`, 2 machines of 4 over loopback, two runs | 162 | 109 | Now 1.07x |

One key got faster too ([sharing-a-sum.md](sharing-a-sum.md)). The goal of 1.25x is missed on one
machine. A second set of runs gave 1.93x and 1.23x, so `map_reduce` is at its edge.

## Sizes

Single runs, before the later gains. Larger packs delay the first sum, and a lower limit leaves more
keys to travel alone.

| Packed below, pack size | `part.buffer` | `map_reduce` |
| --- | --- | --- |
| 512 KiB, 4 MiB | 17.9 | 26.8 |
| 1 MiB, 4 MiB | 17.0 | 20.4 |
| 1 MiB, 8 MiB | 16.1 | 23.4 |
| **2 MiB, 4 MiB** | 15.6 | 19.9 |
| 2 MiB, 8 MiB | 17.5 | 21.6 |
| 2 MiB, 32 MiB | 18.7 | 25.3 |

So a buffer under 2 MiB is copied. A step of one 1 MiB buffer is no slower for it (2.3 ms against
2.4). A lone key of 4 KiB pays about 20 µs in the worker for being a pack of one, and its step 2 to
6% (1.47 to 1.50 ms in one comparison, 1.32 to 1.40 in another).

## What failed

- **Streaming stores only from 256 KiB.** We thought that small copies should stay in the cache.
  But a pack's lines were last read by the agent's cores. Streaming from a few KiB saved 1 to 1.4 ms.
- **Checksumming a pack's keys on another thread.** It takes the loop 0.3 to 0.9 ms a pack, so we
  moved it. That was slower, 19.6 against 19.3 ms and 26.5 against 24.7, presumably for the hops.
- **A fixed 4 MiB for each open pack** broke the test that many slots need few buffers. A pack now
  starts at the size that it came to last time.
- **Copying out only results under 16 KiB.** A program that kept a 20 KB histogram from each step
  held 1,384 MiB of packs after 400 steps. Copying every small result would add 13 to 20 MiB of
  copying to each worker's step, so a worker starts copying once it sees an old pack still in use.
  The program now holds 13 MiB.
- **Leaving all differences to the agent.** A worker whose own 64 slots called in different orders
  could add none of them: 331 MiB. It now takes its later packs apart itself: 95 MiB.

In the simulator, slots now and then call in an order of their own, and differently in a retry.
It catches the planted bug in which machines never compare their packs.

Groups, idle ranks and slots that call in different orders came later, in
[keys-in-any-order.md](keys-in-any-order.md).

## What is left

The goal allows 2.3 ms for 300 keys. On an idle core, one worker's loop over them takes 4.2 ms:

| ms | |
| --- | --- |
| The benchmark's own filling and stamping (`experiments/own_share.py` gives 0.9 with its check) | 1.0 |
| `part.buffer` | 0.9 |
| `part.contribute`, with 20 MiB of copying | 1.8 |
| `step.result` | 0.6 |

In a job it takes 6 to 11 ms, since the sum is using the memory and the neighbouring cores, and the
slowest worker sets the pace. After the last sum, 300 digests add about 1 ms to the vote and the
commit. Closing the gap would take `buffer`, `contribute` and `result` in C, and a vote that lists
a pack's digests as one array.
