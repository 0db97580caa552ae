# Waking up: the event loop, spinning and pinning

## The problem

On one machine a committed 4 KiB step took 2.6 to 3.3 ms, where adding up the parts had suggested
1.2. And 8 workers at 64 MiB took 22 ms, although the sum alone takes 6. No function stood out in
the profile. What the steps have in common is six or more hops between sleeping processes.

## What we tried

`experiments/spinning_and_pinning.patch` has the switches. Each cell is the p50 of three runs, in
ms, on a quiet machine with 32 virtual cores.

| 8 workers, 4 KiB | |
| --- | --- |
| asyncio's own loop | 2.92, 2.67, 2.64 |
| uvloop | 2.72, 2.56, 2.38 |
| Workers spin before they sleep | 2.17, 2.15, 2.07 |
| The agent too | 2.24, 2.00, 2.19 |
| The coordinators too | 2.23, 1.70, 1.84 |
| One coordinator, no spinning | 2.10, 1.85, 1.91 |

| 64 MiB | 8 workers, buffer | Its p99 | 8 workers, arrays | 32 workers, buffer |
| --- | --- | --- | --- | --- |
| Nothing pinned | 18.3, 20.1, 20.4 | 36, 56, 31 | 42.0, 33.6, 40.7 | 38.3, 38.0, 35.6 |
| Sum threads pinned | 15.2, 12.8, 15.1 | 18, 15, 20 | | |
| Workers too | 15.3, 13.4, 13.2 | 17, 16, 16 | 28.1, 25.8, 29.3 | 36.1, 34.5, 35.6 |
| And 32 threads, not 16 | 13.1, 13.3, 14.5 | 16, 15, 17 | | |

The clue was that spinning, which should not matter to a 22 ms step, took 4 ms off it and halved its
tail. Our reading is that in a virtual machine the scheduler wakes threads on the waker's core, and
spreads them only later. We did not trace the scheduler, but pinning behaves as that predicts.
Larger chunks, our first guess, changed nothing.

## Decision

- Sum threads and workers each get a share of the cores, but only where a share is at least two
  cores for each thread. On the target's four-core machines nothing is pinned.
- A worker spins for up to 4 ms, and only if its last step was that short. So it stops by itself on
  real steps and on a loaded machine. Going by the last answer, as we first did, made workers spin
  between a step's buckets, on the cores that the sums needed.
- Agents and coordinators did not spin at first. The second round, below, changed that.
- Workers' `malloc` keeps freed memory. The NumPy example spent a quarter of its CPU time faulting
  its temporaries in again: 300 steps took 7.4 and 7.2 s before, and 6.0 s twice after.
- uvloop went, although it was 0.2 ms faster. After a connection reset it dropped a reader with
  data unread, and left a dead handle that crashed the next `accept` on that descriptor. The fault
  tests and the outside check each found this.

Overlapping a commit with the next step would hide the synced write, but the loop would then see
uncommitted steps.

## The second round: a timeline

The goal is half of Gloo's bare all-reduce at 4 KiB, which takes about 2.5 ms on this machine.
`experiments/step_timeline/` stamps calls in every process with one clock. These are medians in
microseconds, for 8 workers with `part.buffer` and three coordinators on one disk. The stamps
themselves add about a tenth at 4 KiB. Each column is one run. The last two had the zero-filled log
described below.

| From, to | 4 KiB, `7d32c6c` | 4 KiB, awake | 64 MiB |
| --- | --- | --- | --- |
| The agent commits, and sends 8 `Go`s | 130 | 95 | 300 |
| The first worker's loop body, four seedings, ids and contribution | 160 | 105 | 405 |
| The agent reads 8 contributions | 170 | 145 | 320 |
| The sum | 35 | 25 | 5,840 |
| 8 results, the state's sample, 8 `Done`s, the vote | 305 | 240 | 960 |
| The leader wakes, and sends the entry to a follower | 115 | 45 | 240 |
| The follower wakes, and queues the write | 105 | 60 | 205 |
| Its disk thread wakes | 50 | 40 | 90 |
| SQLite's transaction and `fdatasync` | 420 | 280 | 570 |
| The mark, the follower's loop wakes, and acknowledges | 105 | 80 | 70 |
| The leader learns the entry, and the agent hears | 200 | 90 | 305 |
| The step | 1,795 | 1,205 | 9,305 |

No piece is large but the sync, which overlaps the leader's own already. What stood out is that the
first call after a sleep costs three times what the next seven do: 40 against 14 for reading one
contribution. The coordinators only ever make first calls. Threads moved to another core in fewer
than one step in ten, so it is the sleep that cools a core. At 64 MiB the sum also empties the
caches, and the same code takes 3.5 ms. We found no way round that.

### Options

The machine was shared, so compare within a row. Each figure is the median of 5 or more runs' p50,
in ms, taken in turn. `experiments/step_variants/` has the first three.

| Option | Without | With | Verdict |
| --- | --- | --- | --- |
| A core for each coordinator | 1.43 | 1.34 | In a real job that core may be a worker's |
| Sync on the loop, with no thread | 1.43 | 1.37 | It silences heartbeats. A second thread could take the loop over, but this bounds the gain |
| Poll in C, without the GIL, rather than in Python | 1.05 | 1.02 | Not worth a module |
| The agent polls | 1.43 | 1.29 | Kept |
| The coordinators too, while no write is under way | 1.39 | 1.05 | Kept |
| Offer the core to others every 0.1 ms, not at every turn | 1.38 | 1.35 | Kept |
| Send each `Go` and result at once, not at the turn's end | 1.53, 1.35 | 1.41, 1.31 | With polling it is within the noise |

| One synced write alone, microseconds | |
| --- | --- |
| `Ledger.write`, while the write-ahead log grows | 514 |
| Afterwards | 345 |
| With `COMMIT` as a cached statement, which was kept | 323 |
| One statement and a temporary trigger, with no checksums | 296 |
| A plain file, which would be a new format | 239 |

Filling the write-ahead log with zeros at the start (`experiments/wal_laid_out.patch`) took the
first row to 371. It was merged and taken out again. It helps only the first 150 steps, so only
benchmarks, and three fault tests stopped meeting their faults: the full disk was never asked for
room, and a truncation cut off only zeros.

### Decision

The agent and the coordinators now follow the workers' rule (`system/polling.py`): poll for up to
4 ms, and only after a step that was that short. Together they then use 3.4 cores instead of 1.35.
At 5 ms a step they use 0.6, as before. They stop whenever one of their own threads has work, since
a polling loop hardly lets go of the GIL.

We had believed that `sched_yield` made spinning harmless. With 8 workers on 4 cores it made a step
take 3.5 ms instead of 2.7. So a process whose yield is taken up now sleeps through its waits for
20 ms. Against `7d32c6c`, that case went from 3.4 to 2.9 ms, and on a busier machine from 3.8 to 3.2.

| ms a step, 8 workers, 4 KiB | `part.buffer`: `7d32c6c`, now | `map_reduce`: `7d32c6c`, now | Gloo |
| --- | --- | --- | --- |
| Load average 17, with the zero-filled log and the early sends | 1.47, 1.14 | not run, 0.98 | 2.43 |
| Load average 20, on the other 12 cores and the same disk | 1.62, 1.40 | not run, 1.18 | 2.56 |
| Load average 30 | 1.69, 1.37 | 1.41, 1.12 | 2.57 |
| Load average 25, with much noise | 1.83, 1.44 | 1.51, 1.38 | 2.55 |

So a step lost about a fifth. On a busy machine `map_reduce` mostly meets the goal, and `part.buffer`
misses it by a tenth, since a busy disk slows us and not Gloo. The final code was not timed here on
a quiet machine; `earlier-figures.md` has the later figures. Packing small keys, which came at the
same time, costs a lone key about 0.08 ms.

### Wrong guesses

- That the two thread hand-offs were the main cost. Removing both gains 4%.
- That SQLite called `fsync`, or that seeding and digests were large. It calls `fdatasync`, four
  seedings take 30 microseconds, and the sample of a small state takes 10.
- That `Committed` and `Go` woke a worker twice. They leave in one system call.
- That a third writer slows the shared disk. Two take as long as three.
- That giving the coordinators cores of their own would keep them warm through a 64 MiB sum.
  Nothing showed above a noise of 10%.

## On a machine that ran nothing else

The fifth that polling gained above did not show there. At 4 KiB, three alternating runs of 2,000 steps:

| p50, ms | Before polling (`7d32c6c`) | After (`8d87884`) | Gloo |
| --- | --- | --- | --- |
| `part.buffer` | 4.32, 2.46, 2.97 | 3.01, 3.08, 3.24 | 7.25, 5.49, 5.41 |
| `map_reduce` | 3.33, 2.13, 2.45 | 3.12, 2.44, 2.44 | |

Everything takes twice as long on that host, Gloo too, and we did not find out why. So the gain is
shown on one host and absent on another, and we claim none.

### Measured once more

Six alternating pairs of runs at 4 KiB, on two quiet machines:

| p50, ms | | | | | | | Median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Polling | 3.29 | 3.99 | 3.34 | 4.41 | 3.65 | 5.52 | 3.82 |
| Not polling | 4.04 | 3.51 | 3.82 | 4.75 | 4.60 | 4.88 | 4.32 |

Polling won four pairs, and the median by 12%, so it stays. The evidence is weak. In the last three
pairs a step often took over 4 ms, and polling then turns itself off.

## Looking for copies of the model

At each check of the state, a worker looks for a copy of the model in the variables that the code
after the loop reads (`state/loop_variables.py`). A small state is checked at every step. In a
py-spy profile of `benchmarks/main_job.py --size 4KiB`, over 5,000 steps on a busy machine, that
took 437 of the workers' 2,953 busy samples. Walking the program's objects took 278, of which 104
went to asking whether a class is the program's own. Looking up the variables took 92.

Three changes leave every answer as it was:

- Whether a class is the program's own is now remembered.
- The walk returns at once for a number, a string or `None`.
- Nothing is watched if the state has no array, since then nothing can be a copy. This helps only
  programs with such a state, as that benchmark has.

Their gains were not measured one by one. We did not choose to look less often: a copy that only
rank 0 keeps would be lost if that rank died between two looks.

## What the new checks cost a small step

The proofs, the whole-state comparison and the watch on the loop's variables made the 4 KiB step
slower than 0.2.0's. With 8 workers on a quiet 32-core machine, five alternating runs of 1,500 steps
gave a p50 of 3.67 to 4.24 ms (median 4.08), against 2.91 to 3.38 (median 3.27). That was after the
three changes above, which a comparison of four pairs could not tell from noise: 3.71 against 3.89.

In four earlier pairs p99 was also about twice p50, where 0.2.0's was 1.5 times. We suspected the
look for unsaved objects, which was 343 of the 2,953 samples. Each rank times its own, so the more
ranks there are, the more steps wait for one. We aimed all ranks' looks at the same moments of the
wall clock (`experiments/aligned_checks.patch`). In the two calm pairs of five, p99 was still 1.7 to
2.2 times p50, and in the others both versions had tails of 8 to 16 ms. With no gain to show, we took
it out. The idea may still pay with hundreds of ranks, where we have not tried it.

## Getting the small step back: the goal of 3.3 ms was missed

All figures are p50 in ms, for `benchmarks/main_job.py --size 4KiB` with 8 workers, on a quiet 32-core
virtual machine. The variants took turns, and each builds on the one above.

| Variant | Four runs | Median |
| --- | --- | --- |
| `6cfad21`, eight runs | 2.82 to 3.87 | 3.11 |
| Before | 4.50, 4.30, 4.41, 3.70 | 4.36 |
| Poll after steps of up to 10 ms, not 4 | 3.46, 4.18, 3.61, 3.57 | 3.59 |
| Pause for 2 ms, not 20, when another thread takes the core | 2.77, 2.88, 2.87, 3.49 | 2.87 |
| Digest the state only every 64 steps | 2.71, 2.90, 2.74, 2.87 | 2.80 |

So half of the loss was a threshold. A step of 4.1 ms never began to poll, and so never got below
4 ms. And one of the kernel's threads, passing any of twelve processes, put that one to sleep for five
steps. The digest, which we had suspected, costs 2% and stays.

A short pause hurts where cores really are scarce. So it starts at 2 ms and grows sevenfold with each
taken offer. With a longest pause of 32 ms, 8 workers on 4 cores took 7.3 ms for 2 MiB, against 5.9
before: they now polled in such steps, and each offer lost them their turn. The longest is now 2 s.

| As it is now, four runs each | `1f57569` | Now |
| --- | --- | --- |
| 4 KiB | 4.40 (3.18 to 4.75) | 3.69 (3.58 to 3.88) |
| 4 KiB, on 4 cores | 4.82 (4.36 to 6.53) | 5.25 (4.18 to 5.64) |
| 8 MiB | 6.63 (6.38 to 6.89) | 6.72 (6.40 to 7.33) |
| 2 MiB, on 4 cores | 6.18 (5.32 to 8.19) | 6.51 (5.87 to 7.41) |

The ranges overlap in every row. The fixed pause of 2 ms gave 2.87, so the growing one seems to give
up much of the gain, though the two were not timed together. Still open is a rule that knows whether
the machine has a core for every process, and need not find out by losing turns. A worker also makes
about 590 calls in a step, where `6cfad21` made 375, and no one of them is large. On 4 cores the p99
of these short runs is 12.7 ms against 9.2. We take that for the looks outside the state, which are
frequent in a job's first few hundred steps, but did not check it.

Each rank used to time its own checks of the state's layout. With hundreds of ranks nearly every step
would have waited for one. They now fall on multiples of a power of two, so they coincide. That was
not measured at such a width.

## Counting runnable threads: 3.3 ms again

All figures are p50 in ms for 8 workers, on quiet virtual machines of 32 cores. Each table is from
another machine, and their speeds differ by a third, so compare within a table.

### Where the time went

We first switched the rule for polling off and on.

| 4 KiB, three runs each | | | |
| --- | --- | --- | --- |
| `6cfad21` | 2.90 | 3.02 | 3.68 |
| The growing pause, as above | 3.63 | 4.09 | 4.42 |
| Never poll | 4.30 | 3.85 | 3.96 |
| Always poll, and yield every 0.1 ms | 3.15 | 3.06 | 2.72 |
| Always poll | 2.94 | 2.50 | 2.97 |

So the growing pause was as good as no polling. It grew unless 39 in 40 offers of the core went
untaken. We take it that the threads behind each commit's three syncs took more than that. The checks,
which we had blamed, were not the loss.

`experiments/step_timeline/` then gave the critical path, in microseconds, from one run each.

| From, to | Never poll | Always poll |
| --- | --- | --- |
| The agent commits, and sends 8 `Go`s | 470 | 290 |
| It reads 8 ends of passes and 8 contributions | 965 | 635 |
| The sum, and 8 results | 450 | 260 |
| It reads 8 `Done`s, and votes | 670 | 445 |
| The leader makes the entry, and a follower's disk thread has it | 645 | 390 |
| SQLite's transaction and sync | 595 | 555 |
| The acknowledgement, the leader, and the agent | 485 | 450 |
| The step | 4,280 | 3,030 |

**The floor.** A lone `fdatasync` of 2 KiB takes 220 to 245 there, and waking another process through
a pipe under 10. Eight hops and one sync would allow about 0.4 ms. The rest is Python on cold caches:
the agent runs 46,000 bytecodes in 1,700 calls for a step, and is busy for nearly all of the first four
rows. It reads 32 messages and writes 24, and no function has a twelfth of its bytecodes. Only an
agent whose small path is in C would come near the floor, and decisions are kept out of the C.

### The rule

`/proc/loadavg` says how many threads are runnable at this instant. That is the rule that the last
section asked for, which need not lose turns to find out.

| Rule | 32 cores, 4 KiB | 4 cores, 4 KiB | 4 cores, 2 MiB |
| --- | --- | --- | --- |
| `1f57569` | 4.68, 4.84, 4.80 | 4.58, 5.43, 5.07 | 5.99, 5.33, 6.10 |
| Poll while each runnable thread has a core, and yield | 3.53, 3.39, 4.28 | 4.88, 6.18, 5.68 | 7.78, 6.74, 7.32 |
| The same, with no yield | 2.96, 3.17, 3.33 | | |

The yield lost in all three pairs, and went. We do not know why it costs so much. On 4 cores we guessed
that a thread which woke had to wait behind a poller, and so asked for half of the cores to be idle.
That gave 2.69 on 32 cores against 3.62 for `1f57569`, but did not mend 4 cores:

| On 4 cores | 4 KiB | 2 MiB |
| --- | --- | --- |
| `1f57569` | 5.14, 4.03, 4.46 | 5.21, 5.28, 5.36 |
| Poll while half of the cores are idle | 6.00, 4.87, 5.17 | 6.28, 6.07, 5.57 |
| Never poll | 5.34, 4.31, 3.63 | 5.80, 5.41, 5.81 |
| Having found less room than that, rest for 10 ms | 4.79, 4.12, 3.84 | 5.58, 5.79, 5.77 |

So polling through the commit, when the cores really are idle, slows the crowded part of the step that
follows. Our reading is that the scheduler favours threads that have slept. The rest on 32 cores gave
3.01, 3.01 and 2.56. To keep a passing burst from costing a large machine, a process now rests only
if it finds more runnable threads than cores. `earlier-figures.md` has the figures of that final rule.

The count is of the whole machine. In a container with a few cores of a busy host nothing polls, which is
safe. A quota of CPU time is not seen, and was not by the old rule either.

### Smaller things

- Once rank 0 carried a value of its own, as the benchmark's does, no rank's findings equalled the merged
  ones, and all 8 were merged in full. They are now compared with the last rank's. Those functions were 8%
  of the agent's bytecodes. The gain in time is below our noise.
- A worker was meant to hold back the end of its pass until its next message, but the wait for the next
  order sent it at once. Those 8 messages arrive while the agent would idle anyway, and holding them
  back would make a kill in the body look like one in the pass. So the branch went.

## The gap after a kill

A killed worker cost 0.11 s where `1f57569` lost 0.08, and a killed leader 0.03 for 0.02. This is the new
worker's time for a tiny model with AdamW. The rows of CPU time are from a busy machine, and the rest from a quiet one.

| Part | ms | In `1f57569` |
| --- | --- | --- |
| Two forks of the template, until the program begins | 25 to 33 | The same |
| The program up to `join`, and the restore | 23 to 35 | The same |
| The first body, with 1,000 page faults, and the proof's | 17 | 13 |
| Four searches for objects outside the state (CPU time) | 10 | About 7 |
| The look for carried data: the first, which reads the loop's bytecode (CPU time) | 8 | Under 5, for another check |
| The same, at each of the next eight steps (CPU time) | 2 each | None |

The election and the new view take under 30 ms even on a crowded machine. The difference is the look for
carried data, which every worker also makes in the first three steps of any view. It is a check, so it stays.
The search no longer enters samestep's own globals, and each function is disassembled once. Neither was timed alone.

A fork that waits in reserve would save the first row. We did not build it: it is one more process that a
fault can strike, for 30 ms an hour.

We first blamed that search. Under our stamps it took 5 ms and not 2, and looked like the
whole cause. But the stamping module counted as the program's own code, so the search began at its frame, and
walked the script's syntax tree.

## What the glance costs

After the fixes for [keepers](keepers.md), libraries' data, whole digests and the first state in `join`, efea05b5 and 90a4e18d took turns on an idle
virtual machine of 32 cores. These are all the runs.

| | efea05b5 | 90a4e18d |
| --- | --- | --- |
| 4 KiB from 8 workers, p50 in ms | 4.45, 4.06, 4.71 | 5.95, 4.42, 5.78 |
| 64 MiB | 16.5, 15.4, 16.8 | 18.2, 16.3, 17.4 |
| To a NumPy job's first step, s | 1.61, 1.41, 1.43 | 1.47, 1.38, 1.51 |
| The gap after one of 4 workers is killed, s | 0.37, 0.24, 0.24 | 0.30, 0.23, 0.27 |
| The GPT under `train`, ms | 303, 320, 351 | 278, 344, 446 |

Only the short steps lost in every pair, by about a millisecond. In a py-spy profile at 4 KiB, `Glance.sees_news` had 1,615 of the workers' 4,921 busy samples.
It runs at every check of the state, and so at every step of a small one, between the result and the vote. Two costs were needless:

- Its keys were pairs of a code object and a name. Python does not cache a code object's hash, and a script's covers all of its functions. That was about 470 samples.
- Each `id` calls the audit hook of `start/files.py`, which is Python code. That was about 250. `object.__hash__` tells objects apart as well.

| 4 KiB, p50 in ms, six runs in turn | | Median |
| --- | --- | --- |
| efea05b5 | 4.39, 4.36, 3.60, 4.73, 3.57, 3.90 | 4.13 |
| The glance as it was | 5.06, 4.60, 4.94, 5.21, 4.36, 4.56 | 4.77 |
| **Without those two costs, which was kept** | 4.76, 4.18, 4.17, 4.31, 4.99, 3.72 | 4.25 |
| Also with short cuts for functions, classes and modules | 4.30, 4.90, 5.13, 4.62, 5.05, 3.89 | 4.76 |
| No glance, which gives wrong answers | 3.73, 3.71, 3.99, 4.78, 4.22, 3.48 | 3.86 |

So the glance is all of the loss. The kept version won five pairs of six, but the ranges overlap, and the fourth row shows how large the noise is: alone and warm, at its best of 200, a glance at a like script
took 379 microseconds before, 264 as kept, and 242 with the short cuts. A `try` in place of `suppress` in `attributes_of` took another 20 off each, and all rows but the first have it.

Two larger gains were left, since each would see less or later. Most of the values are attributes of libraries' modules, but a program may set one of those. And a glance after the vote
would cost no time, but would report a change one step later.

The same profiles show no other large and safe gain. A tiny torch model's worker spends a ninth of its time on the state's digest, and nothing else of ours has as much. Of 8,461 samples of the GPT under `train`, with 4 workers on a busy host,
comparing the weights had 354, copying them back 297, copying the gradients 314, the search for NaN 225 and the division 217. Each is one pass over memory, so only fusing or dropping passes would gain, and that was not tried.
