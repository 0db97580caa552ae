# Rebuilding the large step

**Status: built, and timed here on one host.** [Real machines ran it later](the-real-tail.md). The stand-in's goal **was missed: 50.4 s, for 48.** 0.6.0 takes 61.3. This file has the first three changes, [the stand-in](#the-stand-in), and what became of the rest of the design.
Paths are under `src/samestep/`, unless they begin with another folder of the repository.

## The problem

On 32 real machines, a step of 1.6 billion parameters took 80 s in one run and [120 s in another](where-the-time-goes.md), where the limit is 40.5. The machines had 0.2 GiB to spare.
Of the 80 s over the limit in the second run, 25 went to new weights, 13 to the last partial sums, and 39 to slow slots and the wait for them. A *vector* below is 3.2 GB.

| Goal | 0.6.0 | Aim | Limit |
| --- | --- | --- | --- |
| Steps an hour on 32 real machines | 45 | 75 | 89 |
| On 15, where memory is short | About 18 | 38 | 46 |
| A machine's peak on 15 and on 32, with faults, GiB | 15.5 | 14 and 12 | 13.7 and 11 |
| A step of a scaled stand-in on one host, in the target's seconds | 62 | 48 | 40 |
| From the launch to the first commit | 255 to 309 s | The program's start and a step and a half | |
| Real compute on links of 2,400 Mbit/s, beside FSDP2 | 1.7 times | 2.5 times | |

**No bit and no digest may change.** That rules out a sum on a grid of integers, which needs one vector but is a third way to add. Sharded weights would need 140 s of traffic for 32 s of compute.

## The first three changes

The host was overloaded, with a load of 65 on 32 cores. So these are bytes, page faults and one thread's CPU time, and the speeds are low: the old coder ran at 2 to 3 GB/s, where [it has run at 11](packing.md).
The data is real: `real_updates.py` trains a GPT of 5.6 million parameters on Python's library, with AdamW at 3e-4. The scripts named here are in `experiments/`.

### A coder for 16-bit words

The data threads' coder knew only 32-bit words, and so sent every second bfloat16 exponent whole. Now a run of 2 KiB says whether it is *paired*, and then both exponents are coded.

| At step 199 (`gradient_coder.py`) | Size before | After | GB/s before: coding, expanding | After |
| --- | --- | --- | --- | --- |
| bfloat16, one slot | 0.719 | **0.606** | 1.8, 2.8 | 1.7, 2.7 |
| bfloat16, eight slots with `round_sums` | 0.726 | **0.612** | 2.0, 2.7 | 1.8, 2.7 |
| Eight such slots, added in float32 | 0.556 | 0.556 | 1.6, 2.2 | 1.5, 2.3 |
| float32 | 0.725 | 0.726 | 2.5, 3.6 | 2.5, 3.7 |
| float16 | 0.840 | 0.840 | 5.4, 2.2 | 5.1, 2.4 |

Speeds are with AVX2, as medians of five in turn. Steps 0, 10 and 100 gave the same sizes within 0.02, and bfloat16's speed was between 17% lower and 13% higher than before.
A fifth of that model is an embedding whose gradient is mostly zeros. Dense normal values go from 0.86 to under 0.73, which is the figure to plan with.

A first trial moved the signs in every run, which would disturb the nearly empty low planes of float32 sums. The engine does not know a subtree's dtype, so each run looks at 64 of its own words. A wrong guess costs only bytes.

### New weights as differences

The owner's trial subtracts the old weights' bits from the new as integers, sorts the gaps' bytes into planes, and gives them to Zstandard (`worker/sharded/differences.py`).

| Size (`weight_differences.py`) | Step 0 | 10 | 100 | 199 | Made, GB/s | Applied, GB/s |
| --- | --- | --- | --- | --- | --- | --- |
| bfloat16 | 0.248 | 0.212 | 0.190 | **0.180** | 0.5 to 0.7 | 1.0 to 1.3 |
| float32 | 0.495 | 0.571 | 0.584 | **0.579** | 0.6 to 0.7 | 0.9 to 1.2 |

| Other codings, at step 199 | bfloat16 | float32 |
| --- | --- | --- |
| The new weights' own planes | 0.670 | 0.835 |
| Their exclusive or with the old | 0.209 | 0.598 |
| Gaps, with Zstandard's level 1 | 0.192 | 0.583 |
| **Gaps, with its shortest search for matches** | 0.181 | 0.579 |
| The gaps' entropy; and given the old exponent | 0.170; 0.142 | |

Coding by the old exponent could save 0.4 s of a link at the target's size, so it was not built.

- A difference begins with `Ends(base, result)`, the checksums of the old and the new weights. Only `result` enters a digest, so the coding is free to change.
- Only the owner knows its size. So the size is in the `Spec`, and `Started` announces it.
- The owner [checks its base](bugs/base-checked-after-the-commit.md) against the digests that the ranks compare before the commit.
- After the commit each worker copies a piece, checks the base, adds the gaps, checks the result, and only then writes it back. So no piece is ever half written but by a death.
- **A half-applied step** is a dead worker, whose successor fetches the weights whole, as before. A worker whose check fails says why and sends itself SIGKILL.
  It first left as a crash does. But the agent counts a crash after the commit as a failed pass, and the test's whole job went back to step 0.
- **It goes down the team tree.** The owner heads each team that it is in (`Router`'s `root`). Counted from the plans of 32 machines in two zones, differences cross the border once, for 16 times.
  Each machine still sends as much. Making 759 plans takes 0.24 s of the event loop in a step, for 0.04 s, since sizes never repeat.

| A real job of four machines, one run each | MB a step, 0.6.0 | With differences | The digest of both |
| --- | --- | --- | --- |
| bfloat16 | 80 | 52 | 83aa289ed2991a1d |
| float32 | 159 | 130 | 9d0e156407a2d8d8 |

That is `samestep run --machines 4 --no-self-test benchmarks/large_job.py --millions 6 --slots 4 --steps 8 --copies 2 --tokens 32`, with real compute, on a loopback device of its own that was capped at 600 Mbit/s.
The agents [never turned their coder on](bugs/gradients-went-uncoded.md) there, so a build with only the new coder also sent 80 MB.

**The cost.** Applying a vector takes about 3 s of one thread, in every worker, where a copy did before. So it runs on [all the worker's cores, and fast links get the weights whole](tail-on-all-cores.md).

### Kept pages, and less waiting in the backward pass

`malloc` maps every block of over 32 MiB anew. A preloaded library, `system/_kept.c`, now serves the backward thread's aligned blocks of 1 MiB or more from one stretch, of the largest parameter and 192 MiB.
What does not fit goes to `malloc`. It replaces the heap's padding. And the courier no longer counts the largest gradient against its 96 MiB.

| A slot at full size, three runs in turn (`backward_pages.py`) | Page faults | Kernel, s | Waits for additions, s | Peak, GiB |
| --- | --- | --- | --- | --- |
| Before | 450,734; 542,211; 472,787 | 1.43; 1.59; 1.57 | 0.31; 0.31; 0.34 | 4.27 |
| Kept pages | 40; 3,303; 29 | 0.03; 0.04; 0.02 | 0.30; 0.31; 0.31 | 4.15 |
| And the courier | 3,302; 26; 45 | 0.04; 0.03; 0.05 | 0.20; 0.28; 0.27 | 4.18 |

The gradients there are simulated, which matters only for their sizes, and there is no agent. Waits are wall time.
The backward pass still waited then: 0.06 to 0.10 s on its way, and the rest at its end, for the embedding. [The arena](arena.md) moved that into the next slot.

The stretch stays resident between slots, 0.5 GiB more than before at the target's size, and the budget counts it. Real activations' gradients share it, and were not tried at a size that fills it.
An allocator for torch would have to be built against each torch, and [a heap that keeps everything](fresh-pages.md) fragments. The price of a preloaded one is that every `free` of every worker passes through it, for [a few nanoseconds](tail-on-all-cores.md#one-host).

The simulator does not code real differences. The coder's and the differences' tests run under the address and undefined-behaviour sanitizers.

## The rest of the design

| Planned | What became of it |
| --- | --- |
| An arena with three accounts, and room piece by piece | [Built](arena.md), with no accounts of its own |
| One budget, made by the leader, and ownership that follows the links | Built: [the budget](one-budget.md), and [slow links](slow-links.md) |
| No snapshot | [Donors and checkpoints read the weights where they lie](lent-weights.md). A receiver still has a second copy |
| One copy of the weights for a machine's workers | Not built. [They decode each difference once](decoding-once.md) |
| The tail on all cores | [Built](tail-on-all-cores.md) |

## The stand-in

`benchmarks/large_stand_in.py` gives each machine a network namespace, nine slots, and a link on which a gradient takes 3.05 slots' time. Memory shrinks with the model. All times below are the target's.
By default it has 8 machines with one copy, and so each owns four times the target's share. With 18 GiB they add four slots at once, as the target's 32 do. With the target's 15.68 they add two, as 15 machines do.

**The simulated steps must pack no better than real ones.** `benchmarks/large_packing.py` checks that before each run. They now have no momentum, so that every step moves the weights as far, and one gradient in 64 is 32 times larger.
That changed the job's digests, so 0.6.0 is given this checkout's program. The gradients' mark is that of dense normal values, and the real ones above packed to 0.61.

| Size | Real AdamW at 3e-4 | Simulated: the median of 12 steps, and the range |
| --- | --- | --- |
| Differences, bfloat16 | 0.21 | 0.233 (0.204 to 0.241) |
| Differences, float32 | 0.58 | 0.615 (0.457 to 0.619) |
| Coded gradients, bfloat16 | 0.72 | 0.735, of the last step. Without the large ones, 0.714 |

**The result depends on how much of a core the scaled work gets.** A model of a sixteenth of the size, on a clock four times as fast, gives the code a quarter of the target's work in each second. The goal was set at that size, with 16 machines of two cores.
A quarter of the size at four times the speed gives it all of the target's work, but then eight machines share one host's memory, which real ones do not. Both were run, on 32 idle cores, in turn, with equal digests.

| A plain step, s | 0.6.0 | Now | Aim |
| --- | --- | --- | --- |
| `--machines 16 --millions 100 --clock 4 --copies 3 --gib 19`, at 7c1916fd | 62.5; 61.3; 60.8 | **50.7; 50.4; 50.2** | 48 |
| `--millions 400 --clock 4`, at e2c049bc | 73.9; 70.3; 68.0 | **60.7; 60.3; 59.4** | |

In the first row a machine sends 2.39 vectors for 3.33, and its peak rose from 1.47 to 1.55 GiB. Its own code takes 82 core-seconds for 68. That row's phases were not recorded.

| Where the second row's time goes, in the middle runs | 0.6.0 | Now | Planned |
| --- | --- | --- | --- |
| From the commit to the first slot: updates, and new weights | 5.1 | 7.5 | 1.5 |
| Slots, with their waits for additions and room | 48.9 | 45.7 | 31.5 |
| From the last gradient to the norm | 4.8 | 3.6 | 5.5 |
| Trials, and new weights on their way | 10.8 | 4.0 | 2.5 |
| Vectors sent | 3.01 | 2.14 | |
| A machine's core-seconds: its own code; the kernel | 71; 32 | 82; 20 | |
| Page faults, as GiB of small pages | 4.8 | 0.2 | |
| The highest peak, of 4.5 GiB | 3.94 | 4.16 | |

So there the links no longer set the time, and the cores do. A slot that should sleep through most of 3.5 s took 4.7, without its waits.
And the work after the commit took 7.5 s, where [one holder by itself](tail-on-all-cores.md) would take 2.1. We suspect the one host's memory for both, and have not shown it. Real machines must tell.
**The peak is higher than before,** by 0.2 GiB. The arena, the kept stretch and the hands all add to it, and we did not part their shares. The hands' share [has been removed since](tail-on-all-cores.md#memory), and these were not run again.

### Each change by itself

One run each, of two plain steps, with `--clock 2` on four cores of a busy host. So a machine has half a core, and no hands. All five had one digest.

| | A plain step, s | Vectors sent | Kernel, s |
| --- | --- | --- | --- |
| 0.6.0 | 59.1; 58.0 | 3.01 | 38 |
| The first three changes, at 537e2180 | 48.5; 51.2 | 2.14 | 23; 37 |
| And the arena and the budget, at 3cb6f0d3 | **48.1; 49.7** | 2.13 | 16; 20 |
| That, without differences | 52.8; 52.8 | 2.56 | 15 |
| That, with no coder at all | 51.5; 51.3 | 2.84 | 16 |
| With `--gib 15.68`, three steps: 0.6.0 | 77.5; 76.5; 75.1 | 4.51 | 43 to 48 |
| The same, with the arena and the budget | **49.7; 54.0; 52.4** | 3.43 | 28 to 30 |

### The start

From the launch to the first commit is the program's start and little more than a step. With four machines and 200 million parameters, the last worker began its slots after 15 s of the host's, and the commit came 26 s later, for 24 in later steps.
In the first row above, step 0 ended at 78 to 81 s, for 99 to 123, though the faster clock makes each second of the imports four. In the second row it ended at 102 to 110 s, for 111 to 138, and sent 2.12 vectors for 3.52.
The 255 s of 15 real machines were mostly one slow step, and have not been measured again.

## What is left

The stand-in's last seconds are in the cores: the additions beside the slots, and the update's many passes over each piece.
Run 32 and 15 real machines, and compare the digests with those of 0.6.0. Then time real text beside FSDP2, in both dtypes, with one and four workers.
