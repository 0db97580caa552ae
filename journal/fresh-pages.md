# Fresh pages set the large step's time

**The problem.** The large target's step took twice its arithmetic. [A rehearsal on 8 real machines](large-target.md#a-rehearsal-on-8-machines) took 82 s a step: 70 in the slowest machine's nine slots,
which should take 31.5, and 11 for the norm, the trial update and the new weights. The cores were idle 64% of the time, and the links most of it.

A sampling profile of one worker, over 90 s, had 18 s in making gradients, 13.5 in getting shared memory, 5 in copying and adding, and 3 in the rest of autograd, which frees them.

These virtual machines give a free page back to their host within seconds. So a page costs what its past was:

| Filling 512 MiB | Seconds |
| --- | --- |
| Memory that the process already has | 0.02 |
| Fresh huge pages that were freed a moment ago | 0.03 |
| Fresh small pages, likewise | 0.3 to 0.6 |
| Either kind, after five idle seconds | 1.2 to 1.5 |

A machine takes about 21 GiB of fresh pages a step for gradients of over 32 MiB, which `malloc` always maps anew, 12 for subtrees, and 3 for the new weights.

## What was tried

Each row is one run on 8 machines. Rows 2 and 3 ran side by side on different machines, and so did rows 4 and 5, so a tenth between them means little.

| | Change | Steps, s | A slot, s | Peak, GiB | Kept |
| --- | --- | --- | --- | --- | --- |
| 1 | None | 83, 81 | 4.3 to 12.9 | | |
| 2 | Threads make a slot's regions once it has room, and a *courier* thread copies and adds its gradients | 64, 67 | 4.5 to 8.2 | 13.2 | Yes |
| 3 | Row 2, with torch's `THP_MEM_ALLOC_ENABLE` | 64, 69 | 4.3 to 6.5 | 13.1 | No |
| 4 | Row 2, and `malloc` maps nothing, and keeps its heap until the step ends | 66, 62, 60, 67 | 3.9 to 7.0 | 14.7 | No |
| 5 | Row 4, and a sent subtree's memory goes back to the worker (`experiments/lent_subtrees.patch`) | 58, 59, 55, 61 | 3.8 to 7.9 | 15.3 | No |

The peaks of rows 4 and 5 are of longer runs, which reached a checkpoint's time. After as many steps as row 2's they were 13.5 and 14.6.

**Huge pages were a wrong guess.** The table of pages promised ten times. But the threads that make regions take the pages that were just freed, so the gradients got cold ones, at the same price for either size.

**A heap that keeps everything fragments.** The freed gradient of the head is split by small blocks, so the embedding's needs another half GiB. Private memory stayed at 2.4 GiB, where it had touched 1.6. With real
activations nothing would bound that. The heap now keeps 192 MiB to spare, which serves the layers' gradients and not the two largest. That was not timed by itself.

**Using sent memory again was fastest, and left no slack.** The worker then holds its peak while the owner reaches its own. With the bounded heap, the whole target peaked at 15.41 of 15.68 GiB on 21 machines, the
least that add four slots at once, and at 14.74 on 15. A machine that runs out is lost, so a sent subtree is freed as before.

The courier takes only a gradient whose storage nothing else holds, since the program could otherwise write to it meanwhile. Every run had the same norms.

## Each change by itself

Four machines on an idle 32-core host, which keeps its pages, in three rounds taken in turn. The spare heap is in all but the first row, so each of those has its gain too.

| | The median step, s | The largest peak, GiB |
| --- | --- | --- |
| Before, 43b85c13 | 15.18, 14.73, 15.15 | 3.93, 3.78, 3.79 |
| Only the regions made ahead | 13.36, 12.89, 14.00 | 3.85, 3.80, 3.78 |
| Only the courier | 14.15, 14.41, 14.41 | 3.79, 3.85, 3.85 |
| Both, d77050c3 | 12.94, 13.02, 13.52 | 4.00, 3.86, 3.84 |

```sh
python benchmarks/large.py --systems sharded --machines 4 --millions 400 --mib 4000 --slots=32 --copies=1 \
    --dtype=bfloat16 --balance --round-sums --simulate=0.9 --steps=4
```

## What is left

One arena for each machine, from which subtrees, sums, snapshots and new weights all come, would touch no fresh page and have one peak. It needs the agent to own the memory that workers write to, and [has since been built](arena.md).
