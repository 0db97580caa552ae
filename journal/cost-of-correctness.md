# What the fixes cost

d97963f and c825c67 took turns on a virtual machine with 32 AMD EPYC cores that ran nothing else, three
times each. `docs/performance.md` has the commands. These are all the runs, in their order.

| Figure | d97963f | c825c67 |
| --- | --- | --- |
| 8 workers sum 64 MiB, median step in ms | 14.1, 13.5, 14.1 | 33.8, 34.4, 35.8 |
| Their peak memory, MiB | 942, 942, 942 | 1,524, 1,652, 1,397 |
| 8 workers sum 4 KiB, ms | 3.7, 3.5, 6.5 | 4.7, 4.6, 3.8 |
| The GPT under `train`, ms | 375, 279, 308 | 318, 282, 393 |
| Its memory, GiB | 1.88, 1.92, 1.90 | 2.91, 2.91, 2.92 |
| The gap after a killed worker, s | 0.12, 0.13, 0.16 | 1.38, 1.21, 1.25 |
| The gap after a killed leader, s | 0.04, 0.04, 0.04 | 0.05, 0.05, 0.04 |

The fixes were measured only together, so what follows is by reading.

- The large sum takes 20 ms more, since each worker copies its result: `bugs/result-changes-in-child.md`.
  `samestep.torch` does not make that copy.
- The GPT's step is level within the noise. Its memory has grown by each worker's own weights
  (`bugs/15-data-ptr-goes-stale.md`), and by the modules that each now imports for itself.
- A new worker takes a second longer for the same imports: `bugs/18-template-imports-too-early.md`.

Nothing was tuned. Jobs on several machines were not measured again.

## After the fixes to security, waits, links and keys

d97963f and a958fca, in the same way. The GPT was not measured again.

| Figure | d97963f | a958fca |
| --- | --- | --- |
| 8 workers sum 64 MiB, median step in ms | 14.1, 14.6, 14.7 | 35.6, 39.2, 38.3 |
| Their 99th percentile, ms | 20.1, 20.9, 21.0 | 72.5, 60.4, 63.6 |
| Their peak memory, MiB | 945, 945, 945 | 1,862, 1,412, 1,413 |
| 8 workers sum 4 KiB, ms | 3.6, 3.7, 2.9 | 3.9, 4.0, 3.4 |
| A step of a tiny model on 4 workers, ms | 6, 6, 7 | 9, 9, 8 |
| The gap after a killed worker, s | 0.12, 0.15, 0.12 | 1.27, 1.27, 1.31 |
| The gap after a killed leader, s | 0.03, 0.03, 0.04 | 0.05, 0.05, 0.04 |

The large sum is about 4 ms slower than at c825c67. Which fix costs that was not looked for.

## After the fixes to lone survivors, ends and hosts

d97963f and 64a5bf3, in the same way.

| Figure | d97963f | 64a5bf3 |
| --- | --- | --- |
| 8 workers sum 64 MiB, median step in ms | 16.0, 14.2, 14.9 | 37.2, 38.1, 42.7 |
| Their 99th percentile, ms | 21.8, 19.1, 21.1 | 57.3, 50.1, 67.6 |
| Their peak memory, MiB | 945, 945, 945 | 1,735, 1,544, 1,416 |
| 8 workers sum 4 KiB, ms | 5.3, 3.3, 3.2 | 4.0, 3.9, 5.5 |
| A step of a tiny model on 4 workers, ms | 10, 7, 7 | 11, 9, 13 |
| The gap after one of them is killed, s | 0.11, 0.12, 0.15 | 1.32, 1.29, 1.48 |
| A step of that model on 2 workers, ms | 5, 6, 8 | 16, 16, 24 |
| The gap after one of those is killed, s | 0.12, 0.12, 0.13 | 1.51, 1.31, 2.04 |

A job of two compares its states, and copies them for a lone survivor, as `lone-survivor.md` says. The two shares were not measured apart.

## With keyed codes on vectors

d97963f and 0e057a3, in the same way.

| Figure | d97963f | 0e057a3 |
| --- | --- | --- |
| 8 workers sum 64 MiB, median step in ms | 16.6, 14.6, 14.9 | 45.4, 41.7, 39.2 |
| Their 99th percentile, ms | 20.9, 21.6, 20.4 | 61.3, 58.2, 47.7 |
| Their peak memory, MiB | 945, 945, 945 | 1,551, 1,742, 1,424 |
| 4 machines of 8 workers on one host sum 64 MiB, ms | 69, 70, 71 | 240, 225, 225 |
| Their 99th percentile, ms | 81, 81, 85 | 299, 264, 272 |
| A step of a tiny model on 4 workers, ms | 11, 9, 7 | 12, 11, 13 |
| The gap after one of them is killed, s | 0.14, 0.15, 0.14 | 1.54, 1.36, 1.54 |
| The gap after a killed leader, s | 0.04, 0.03, 0.05 | 0.05, 0.06, 0.05 |

The four machines pay for both the copies of results and the codes. `bugs/relay-alters-vectors.md` has the codes' own share.
