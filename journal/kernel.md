# A C kernel for the sum and its checksum

## Problem

On one machine the fastest MPI takes about 45 ms to sum 64 MiB from 8 ranks. A committed step
should take a quarter of that, and must also make NaNs canonical and hash the result. In NumPy,
that work alone takes 22 ms at best. NumPy also adds in the calling thread's floating-point
mode, which any imported library may have set to flush subnormals to zero.

## NumPy against C

`python journal/experiments/fold_variants.py`, on a 32-core AMD EPYC (Zen 4) virtual machine with
a load of 5 to 7 from other work. Inputs are 64 MiB of float32 in memfd memory with 4 KiB pages.
Python threads take 2 MiB pieces. Cells are ms, the median of 11 turns.

| Inputs x threads | 8 x 4 | 8 x 16 | 32 x 4 | 32 x 16 |
| --- | --- | --- | --- | --- |
| NumPy and XXH3, blocks of 256 KiB | 62.8 | 135.4 | 197.6 | 408.4 |
| NumPy and XXH3, blocks of 2 MiB | 21.9 | 27.1 | 72.9 | 76.1 |
| **C** | 11.2 | 7.7 | 39.6 | 20.9 |
| C, reading inputs in turn, not eight side by side | 18.7 | 8.4 | 69.2 | 30.3 |
| C, no read-ahead | 13.8 | 7.4 | 45.9 | 22.5 |
| C, no streaming stores | 13.1 | 7.6 | 43.7 | 21.1 |
| C, no checksum | 11.7 | 7.2 | 37.0 | 19.6 |
| C, blocks of 256 elements, not 1,024 | 12.1 | 7.2 | 46.3 | 22.7 |
| C, blocks of 4,096 elements | 11.4 | 7.1 | 37.2 | 19.5 |

NumPy is caught between two limits. Blocks small enough for the cache mean thousands of calls that
each hand the GIL over, so more threads make it slower. Big blocks send every intermediate sum
through memory. With 16 threads C moves 80 to 105 GB/s, and no variant does much better: that is
this machine's memory. The finer choices matter on four cores, where one core's loads in flight
are the limit. Differences under 10% are noise. So is the script's one-thread column, which jumps
by 60% between runs of the same code.

A call with 8 inputs of 4 KiB takes 2.3 microseconds in C and 13.6 in NumPy.

Numba was not tried, since each agent would load LLVM for the sake of one loop. The C module
builds in 5 s and uses the stable ABI, so one wheel serves Python 3.11 and later.

### Pieces and threads

| ms, inputs x threads | 8 x 4 | 8 x 8 | 8 x 16 | 8 x 32 | 32 x 4 | 32 x 8 | 32 x 16 | 32 x 32 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 256 KiB | 12.3 | 16.8 | 18.9 | 21.2 | 40.8 | 27.3 | 31.2 | 34.8 |
| 512 KiB | 11.1 | 9.3 | 12.3 | 13.0 | 39.0 | 24.6 | 21.0 | 23.5 |
| 1 MiB | 10.3 | 7.8 | 8.4 | 9.3 | 39.4 | 23.4 | 17.3 | 17.6 |
| 2 MiB | 11.1 | 7.0 | 6.2 | 7.1 | 37.2 | 26.4 | 19.0 | 16.8 |
| 4 MiB | 10.7 | 7.8 | 6.6 | 7.2 | 37.8 | 27.2 | 23.0 | 19.6 |

Pieces of 2 MiB on 12 to 16 threads are best. With many threads each piece costs about 70
microseconds however small it is, which looks like the price of handing the GIL over.

### Wrong guesses

- Prefetching 512 bytes or 1 KiB ahead gained nothing. A whole page ahead did, which fits a
  hardware prefetcher that stops at the end of each page.
- Streaming stores were expected to matter most in the fold, but the output is a ninth of its
  traffic. They matter in `copy`: 8 threads copy 64 MiB each in 11.5 ms, against 20 with `memcpy`,
  and 32 threads in 24 against 35. Writing 64 bytes at a time with AVX-512, or four pages side by
  side, was no faster than SSE2.

## The checksum

Chunks are summed on different machines, and are cut differently in every layout, but the ledger
needs one value for a result that is the same in all of them. XXH3 cannot be combined from pieces.
Hashing fixed blocks with it would tie every cut to the block size for ever, and hashing the
assembled result is one more pass, of 2.7 ms on one core, at the very end of the step.

So each 8-byte word is mixed with its position, and the mixed words are added. The mixer is
SplitMix64's, which is a bijection: a change within one word always shows. What an additive
checksum risks is that two changes cancel. `python journal/experiments/checksum_mixers.py` counts
that among 2^49 pairs of opposite changes to one bit:

| Multiplications | Bit 63 (a float's sign) | Bit 62 | Bit 31 | Bit 0 | GB/s: AVX-512, AVX2, SSE2 |
| --- | --- | --- | --- | --- | --- |
| 0 | always | always | always | always | |
| 1 | 2^-22 | 2^-24 | 2^-30 | 2^-31 | |
| **2** | 2^-47 | 2^-49 | none seen | none seen | 25.5, 11.6, 5.0 |
| 3 | none seen | none seen | none seen | none seen | 20.3, 7.5, 3.7 |

Two multiplications are therefore not a full 64 bits against the worst pair of flips found, but
miss it once in 10^14. A third would cost a third of the speed on CPUs without AVX-512.

XXH3 is twice as fast in cache (51.5 GB/s against 25.9) and about the same from memory (24.4
against 22.6). Inside the fold, the checksum's cost is lost in the noise.

## The same bits everywhere

The loops are plain C, compiled three times on x86-64 and chosen at import. The tests run all
three. Each call sets the default floating-point mode and restores the caller's. In a one-off
check, every dtype and op over 15 inputs of random bits gave one digest from GCC 12 and Clang 14
on x86-64 and from GCC 12 for aarch64 under QEMU. Speed on ARM has not been measured.
