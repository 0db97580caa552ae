# Results with no copy

## The problem

Since [a result changed in a forked child](bugs/result-changes-in-child.md), each worker copied each result. For 64 MiB
on 8 workers that took a step from 15 ms to about 35 ([cost-of-correctness.md](cost-of-correctness.md)). The sum
reads 512 MiB and writes 64. The copies read 512 and write 512, so they moved nearly twice what the sum does.

## Options

| Option | Verdict |
| --- | --- |
| Lend the agent's memory until the array is dropped | That was the bug: the parent drops it while a child still looks. A kept result also kept a descriptor |
| Count forks, and never give back what was lent across one | Buffers do so. A bare system call is not counted |
| **A private mapping that holds a lock** | Chosen |

The worker opens the region again through `/proc/self/fd`, takes a shared `flock`, maps it privately and closes it.
A lock belongs to the open file, and a mapping keeps that alive, in whichever process it is. So the kernel does the counting,
and no message changes. A pool reuses only a region that it can lock. It sets a locked one aside until the next step,
so that thousands of keys of one size cost one try each, and lets go of one that stays locked for over two steps.

Each mapping is made when its values are final. So it does not matter whether a write or `mlockall` copies its pages,
which is what [broke the mapping that was kept across steps](locked-memory.md).

No manual promises that a mapping keeps a lock. A worker tries it once on a page, and copies if it fails.

Arrays under 2 MiB are still copied, and so are tensors, which programs change in place: a write to a private mapping
takes a fault for each page. A program that writes to a result through `torch.from_numpy` pays those faults.

## Figures

2a9d4b1b and the changed code took turns on an idle virtual machine with 32 AMD EPYC cores:
`benchmarks/main_job.py`, 8 workers, median step in ms.

| | Copied | Held |
| --- | --- | --- |
| 64 MiB | 37.7, 33.4, 34.0 | 16.8, 15.1, 14.9 |
| Its 99th percentile | 67, 44, 46 | 29, 27, 30 |
| Its memory, MiB | 1,668 each time | 1,205, 1,172, 1,158 |
| 64 MiB with `--state --refill`, which writes and reads everything | 63.6, 63.3, 57.4 | 44.1, 45.4, 40.8 |
| Its memory, MiB | 2,407, 2,245, 2,245 | 1,783, 1,781, 1,782 |
| 2 MiB, the least that is held | 6.0, 6.1, 5.7 | 6.0, 5.0, 4.7 |

The changed code also had [forked roles](quick-start.md), which save 11 MiB, and a quicker parser that
[gained nothing](remaining-gaps.md). A step of 4 KiB takes 4 ms, so the sum has about 11 for its 576 MiB, or 55 GB/s.
