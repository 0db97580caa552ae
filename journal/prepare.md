# Loading that runs ahead

samestep read a part's records ahead, but decoding, tokenizing and collating them ran inside the
step, where an accelerator waits for it. Under DDP a `DataLoader` hides that work. One cannot be
used as it is: its workers' random numbers depend on how many batches each has made, and its order
is fixed before a resize or `balance` says which slots a rank holds.

`prepare=function` runs in processes that are forked when the loop begins. A request is three
numbers, and the process reads the records itself.

- **A part that was not foreseen also goes to those processes.** Running it in the worker would save
  a wait. But the worker has today's variables and the processes have those of the fork, and it may
  have more threads. The bits would then depend on the guess.
- **A process that dies is not forked again,** for the same reason. Its worker is replaced, which
  takes the path that is tested and proved anyway.
- **Processes, not threads.** The global random generators are seeded for each part, and threads
  share them.
- **Values are written as snapshots are,** into a new file in shared memory. Nothing is pickled, and
  the worker uses large arrays where they lie. A pool of files would save fresh pages, but the
  program may keep or change a batch, and that cost falls on the other processes.
- **A value is not kept for a repeated body.** It is made again, so a change in place cannot leak
  into a retry.

## Against a DataLoader

`benchmarks/prepare_vs_loader.py`, with four processes each, side by side on a quiet 32-core AMD
EPYC. Medians of three runs, in ms a step.

| Batch | `prepare` | `DataLoader` |
| --- | --- | --- |
| 3 MB, with a model of 2 ms | 11.7 (11.4 to 11.9) | 13.2 (12.6 to 13.6) |
| 39 MB, copied into a mapping of the file | 35.5 (32.9 to 39.5) | 28.2 (27.9 to 28.6) |
| 39 MB, written with `pwrite` | 30.6 (26.9 to 32.8) | 30.2 (27.9 to 32.7) |

The first version lost on large batches. A `DataLoader` stacks straight into shared memory, while a
function returns a finished batch that must be copied there. Through a mapping, Linux cleared and
mapped each page before the copy. `pwrite` does neither. The first row is from before that change.

We then guessed that the rest was `malloc`, which maps a fresh batch of over 32 MiB every time. With
`MALLOC_MMAP_MAX_=0` the step took 29.9 (25.8 to 30.0). That is within the noise, so it was left.
