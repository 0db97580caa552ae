# Taking checkpoints off the step's path

## The problem

A periodic checkpoint held the job up for 1.06 ms for each MiB of state, and the steps after it lost
0.64 more. The goal for the first figure was a tenth of that. All figures here are in ms for each
MiB, for 4 workers with 512 MiB each (`benchmarks/checkpoints.py`), on an AMD EPYC in a virtual
machine. Those two were taken on a quiet one. Most others were taken while other jobs used half or
all of its 32 cores, so they differ by a factor of two from run to run.

## What the parts cost by themselves

| One process | |
| --- | --- |
| Copying into fresh shared memory | 0.85 |
| The same with `pwrite`; with the pages mapped first | 0.55; 0.90 |
| The same on 4 threads | 0.31 |
| Copying into used memory | 0.064 |
| XXH3, and then NumPy's maximum to find NaNs | 0.041 + 0.040 |
| Our checksum and the maximum, in blocks of 256 KiB that stay in the cache | 0.052 |
| Our checksum alone | 0.036 |

Every rank digested its state before and after a checkpoint's body, in two passes each time.

## What we changed

**The memory is mapped ahead.** Keeping one buffer for good would be simplest, but by default it
would hold a whole state idle for five minutes to save a second. So the agent tells the donor when a
checkpoint is less than 20 s away, and the donor maps the memory on a thread. It keeps the memory if
the next one is as near, and otherwise empties the file on a thread. Before, whichever process
closed the file last freed its pages, and that could be the agent's event loop. This turns 0.85
into 0.064 on the step's path. The work is still done, on another core if there is one.

**One pass digests and finds NaNs.** Adding a float's fraction mask to its magnitude carries into
the sign bit only for a NaN. That works on whole 64-bit words, for every width, so it is two more
operations in the checksum's loop. It takes 0.081 to about 0.04.

**Only the donor digests before the body.** A body that changes the state on the donor is caught
there. One that changes it only elsewhere shows as drift in the digests after the body, which every
rank still makes. So the check is as strict, with five passes over a state in place of eight.

**Up to four threads.** In one later run, 512 MiB were digested in 34 ms on one thread and in 11 on
four. Four processes at once took 44 and 20. A copy that goes around the cache took 38 ms where
NumPy's took 61. In a real job the threads at first gained nothing in some ranks: a digest's wall
time equalled its CPU time, as if its threads shared a core. Each now gets cores of its own.

**The file is synced every 8 MiB.** The ledger's commits were waiting behind one sync of the whole
file. In two pairs of runs, the later steps lost 0.42 and 0.42 before, and 0.14 and 0.12 after.

| After | The checkpoint's step | A step that only compares the states |
| --- | --- | --- |
| Version 0.2.0, which did not compare a state of this size between checkpoints; quiet | 1.06 | |
| Memory ahead, one pass, the donor alone, and threads; quiet | 0.29 | 0.14 |
| The copy around the cache | 0.19 | 0.08 |
| Threads on cores of their own: three runs, the first beside the least other work | 0.11, 0.19, 0.30 | 0.04, 0.06, 0.15 |

The last two rows are within the noise of each other, so the trace is the only evidence for pinning.

## What we did not build

- A copy made while the body runs. A body may change buffers, such as BatchNorm's, and put them
  back, so the copy could hold values that were never the state.
- A fork that writes the file. The next update would then fault on every page, and the weights that
  `samestep.torch.train` shares would change under the fork.
- A share of the copy for each worker. The donor's threads use the same cores with no new messages.
- Taking the donor's first digest from its copy, on a thread. That is about a third of what is left.

A checkpoint by name, by `--keep-every` or at a stop is not announced, so it pays for fresh memory.
With a model of a thousand tensors, listing them takes 24 ms each time, and a checkpoint lists them
four times on the donor. A tiny model's comparison at every step is nearly all that: 0.26 ms for 16
tensors, and 0.02 ms for one NumPy array.

## Wrong guesses

- We thought that mapping pages in one call would make fresh memory cheap. It gained nothing.
- When four ranks took 70 ms to compare 512 MiB, we blamed the memory's bandwidth. Four bare
  processes did the same in 20.
