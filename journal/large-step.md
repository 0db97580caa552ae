# Rebuilding the large step

**Status: begun, and not on main.** [`experiments/large-step.patch`](experiments/large-step.patch) has three finished parts. This file has their figures, and the design of the rest as four pieces of work.
No step has been timed with any of it, so **no goal is shown to be met**. Paths are under `src/samestep/`, unless they begin with another folder of the repository.

```sh
git am journal/experiments/large-step.patch && python setup.py build_ext --inplace
```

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

## What is built

The host was overloaded, with a load of 65 on 32 cores. So these are bytes, page faults and one thread's CPU time, and the speeds are low: the old coder ran at 2 to 3 GB/s, where [it has run at 11](packing.md).
The data is real: `real_updates.py` trains a GPT of 5.6 million parameters on Python's library, with AdamW at 3e-4. The scripts named here are in the patch, under `journal/experiments/`.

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
The agents never turned their coder on there, so a build with only the new coder also sent 80 MB. Why they did not was not traced.

**The cost.** Applying a vector takes about 3 s of one thread, in every worker, where a copy did before. By these speeds one thread gains only on links below 0.9 GB/s for bfloat16, and 0.45 GB/s for float32.
So a job on one host or on fast links should be slower with the patch as it is. That was not timed. Piece 4 must mend it before a release.

### Kept pages, and less waiting in the backward pass

`malloc` maps every block of over 32 MiB anew. A preloaded library, `system/_kept.c`, now serves the backward thread's aligned blocks of 1 MiB or more from one stretch, of the largest parameter and 192 MiB.
What does not fit goes to `malloc`. It replaces the heap's padding. And the courier no longer counts the largest gradient against its 96 MiB.

| A slot at full size, three runs in turn (`backward_pages.py`) | Page faults | Kernel, s | Waits for additions, s | Peak, GiB |
| --- | --- | --- | --- | --- |
| Before | 450,734; 542,211; 472,787 | 1.43; 1.59; 1.57 | 0.31; 0.31; 0.34 | 4.27 |
| Kept pages | 40; 3,303; 29 | 0.03; 0.04; 0.02 | 0.30; 0.31; 0.31 | 4.15 |
| And the courier | 3,302; 26; 45 | 0.04; 0.03; 0.05 | 0.20; 0.28; 0.27 | 4.18 |

The gradients there are simulated, which matters only for their sizes, and there is no agent. Waits are wall time.
**The backward pass still waits:** 0.06 to 0.10 s on its way, and the rest at its end, for the embedding. To overlap that with the next slot, the worker must stop asking for room by the slot. That is piece 1.

The stretch stays resident between slots, 0.5 GiB more than before at the target's size, and no budget counts it yet. Real activations' gradients share it, and were not tried at a size that fills it.
An allocator for torch would have to be built against each torch, and [a heap that keeps everything](fresh-pages.md) fragments. The price of a preloaded one is that every `free` of every worker passes through it, which was not timed.

### Tests

| | |
| --- | --- |
| New, and passing | In `tests/faults/test_data_path.py`, every bfloat16 in either half of a word, and a difference that is passed on. `tests/worker/test_differences.py`: every 16-bit gap, all widths, a wrong base and each flipped bit. `tests/system/test_kept.py`. The zones in `tests/core/test_schedule.py`. In `tests/faults/test_sharded.py`, a real worker that is killed, or has a bit flipped, half way through the pieces |
| Seen to fail without their change | The coder's size, the zones, and the flipped bit, for which the job then goes back to step 0 |
| Under the address and undefined-behaviour sanitizers | The coder's and the differences' tests, with this CPU's widest instructions |
| Old, and passing | The quick tests of sharding in `tests/faults`, `interface`, `pytorch` and `simulation`. 13 of the slow ones in `tests/faults/test_sharded.py`. The planted bugs of sharding. 40 seeds each of `shards`, `holders` and `churn`. ruff and mypy |
| Changed | The simulator's sharded worker sends a difference of a varying size, and its check compares the whole message. `hardware.py` compares checksums in place of bytes. The courier's test has the new rule. `sharded_program.py` has the trap `applying` |
| Failing | None that was run |
| Not run | The whole suite, the searches, the thread sanitizer, `_kept.c` under any sanitizer or behind another allocator, real processes in several zones, a resume of a run of 0.6.0, and any other CPU |
| Missing | A planted bug for a difference on a wrong base. The simulator does not code real differences |

**One known gap.** A base is checked only after the commit. If a bit flips in the *owner's* weights between its digests and its trial, every other worker fails its check and is replaced.
In 0.6.0 such weights were published too, and only the other holders' updates could show it. They still run first, but this was not tested. It would be better for each holder to compare the base before it votes.

## The design of the rest

It is argued, and not built. Roles, numbered dealings and changes without a roll call are being designed beside it, and these points are common to both:

| Question | Answer |
| --- | --- |
| A partial sum's name | (step, piece, span), with no sender, view or dealing. Frames still bear their dealing. Memory is freed by the step, so that what an owner has taken can outlive a dealing |
| Who changes holders? | The leader, in a view or a `Change`. The budget comes with those, and never with a dealing |
| And owners? | The owner is the first of a copyset that is not covered. To move ownership, the leader reorders copysets, in a planned view until `Change` exists. There is no second field for owners |
| Room for a new dealing | None is reserved, since one more gradient, or owning all that one holds, is 3 GiB each on 15 machines. A machine that is dealt a slot below its unsent blocks, and lacks room, drops those, highest first, and computes them again if they are wanted. The leader ends the view if `Budget.allows(owners)` is false |
| A newcomer's weights | The state's blocks, named by hash and labelled with their step, from any trusted worker. With all of step s it applies the differences of s. If a commit overtakes it, it asks for the next list. Carried data comes from its donor, by the one admission |

A machine's memory is then five things, and one `Budget` counts them all: the weights, the pieces, the kept stretch, the arena, and a sixth for the program.

### First, one small commit

It lets the four pieces start at once, each with today's behaviour behind its interface.

```python
class Budget(Record):  # In core/entries.py, and the last field of `Shards`. Sizes are in bytes.
    width: int    # The most slots that a machine adds before their sum leaves.
    sending: int  # The arena's three accounts. See piece 1.
    owning: int
    errands: int
    kept: int     # The stretch of each worker.

# The port in protocol/ports.py. `take` gives None if the account is short, and `freed` is called later.
arena.take(account, size) -> Bytes | None
arena.resize(budget)

# In core/messages/shards.py.
Room(run, extents)       # To a worker: stretches of the arena, as offsets and sizes, that it may fill.
RoomWanted(run, slot, size)
BlockWanted(step, index) # To a worker, with an extent of `errands` for the copy.
BlockGiven(step, index, is_right)
```

### Piece 1: the arena, and room piece by piece

**Invariant: a steady step takes no fresh page, and the arena's resident bytes never pass the budget.** The agent makes one shared file, which each worker maps once, with `MADV_DONTFORK`.
Only the agent allocates, in grains of 256 KiB, by a pure class that the simulator runs too. An extent comes back when its last view has gone, as a region does today, and a dead worker's when it has been reaped.

| Account | Holds | Once the slots are given |
| --- | --- | --- |
| `sending` | Workers' leaves and stacks, and blocks that are unsent | Its room serves the holders' sums, the differences, and a restarted worker's state |
| `owning` | Subtrees on their way here, and the sums so far | It holds the sums of owned pieces |
| `errands` | Blocks for a newcomer or a checkpoint, and copies of pieces that are being saved | The same. It is never lent, so a recovery cannot wait for a slot |

- The file is longer than the budget. If an account has the bytes but no gap fits, as for a `whole` tensor, the arena punches holes in free extents and goes on at the end. So fragments cost fresh pages, but never a wait or an overdraft.
- Threads touch what the first step will need while the program starts. A machine with ample memory touches only what it uses.
- A worker asks for a few pieces' room ahead, and no longer for a slot's. The *courier* waits for room, and lives as long as the run, so the next forward pass overlaps the last addition. `finish(part)` goes through it too.
- The gate's proof stays. A worker has its own stack's room for sure, so it waits only for blocks of lower slots, which owners take without fail. So the job's lowest slot never waits for good.
- A program that *withholds* a slot, and `--recover origin`, need unbounded room. They may draw on all that the machine has left, and then exit 2 with the numbers, where today Linux kills them.
- Early chunks and the data threads' buffers come from `malloc`, with a limit of a quarter of the *host's* memory. Give them a line in the budget. They are a suspect for the one run in which a machine took 3.17 GiB of its 3.

**New:** `core/shards/extents.py`, `transport/arena.py`, `worker/sharded/grants.py`. **Edits:** `transport/array_lender.py` (an offset), `protocol/member/shards/gate.py` and `sums.py`, `protocol/member/reduction.py`, `agent/data_path.py`, `worker/sharded/gradients.py`, `worker/body/run.py`, `torch/sharded/courier.py` and `optimizer.py`.
**Deletes:** gifts, `allocate_for_good`, the trims in `data_path.py`, and the sharded uses of `Pool.expect` and `Pool.trim`. Unsharded jobs keep `Pool`.
**Done when** a steady step's faults and kernel time are near none in both processes, the referee holds every account at every event, and a job with room for two slots waits for almost none.

### Piece 2: one budget, and then ownership by link

One pure function, `budget.plan(footprint, placement, stock, machines, slots, balance)`, gives a `Budget` or says what is lacking. The leader stores its answer in the view.
At step 0 the leader knows no sizes, so agents call the same function, as they do for the placement. A stored view has none, and is planned when it is read.

- `Footprint` gains the largest tensor, for `kept`. The worker's refusal before the loop calls the same function.
- Without `balance` the width is given by the ranks' runs of slots, and the function only checks that it fits. A job that 0.6.0 ran must not be refused: try the smallest memories of the tests against both.
- Count a difference at the weights' full size, in `sending`'s room. Noise does not shrink, and a guess must not cost a machine.
- `errands` is a checkpoint's share of the weights, three batches of pieces, and eight blocks for newcomers. `kept` may be cut to nothing before the width is halved.

**Ownership.** Votes give each machine's rate in and out, from the times that its links were busy. The leader reorders copysets so that each owner's bytes, over its rate, are even.
It does so only for a gain of a tenth of a step that has lasted three steps, and only as `Budget.allows`. No state moves, and with three copies a machine can give all its pieces away.

That relieves only what a slow machine receives. Nine slots leave as two or three blocks, which are 45 to 67 s at 103 MB/s, and eight aligned ones as one block.
So the dealer must count a machine's *blocks* against its link too. And make differences `balanced` in `plans.py`, so that the slices' shares take relaying from slow machines. They are passed on by those shares already, but teach the leader nothing.

**New:** `core/shards/owners.py`. **Edits:** `core/shards/budget.py` and `placement.py`, `protocol/leader/recovery/shards.py`, `protocol/member/shards/pieces.py` and `saving.py`, `worker/sharded/fit.py`, `agent/stripes.py`, `protocol/member/plans.py`.
**Deletes:** `core/shards/room.py`, `Pieces.budget` and `batch`, the leader's own `budget`, and `Steps._width`.
**Done when** no machine passes its stated memory through bursts of losses and saves, in a cgroup, and a machine with a third of the link costs under a tenth of the step.

### Piece 3: one copy of the weights

**First, no snapshot.** That is all that the target needs, with its one worker on a machine. Outside the step function, a donor hashes its state where it lies, and gives the list of blocks with the header and the small values.
It then computes as usual, while a thread answers `BlockWanted`. The file's bytes and the blocks' names stay those of today, and so do the routes and the receivers. A checkpoint's share is read in the same way.

- **No save is torn.** The thread checks each copy against the list. After the commit, the worker waits for the copy in hand, copies the rest of a checkpoint's share into `errands`, and refuses that step's other blocks. Only then does it apply a difference.
- A step function may change the state for a moment. A block that fails its check therefore drops the run, and the donor gives the rest first. So `DropRun` stays for that, and no longer for room.
- A machine that writes a whole checkpoint, for want of a shared folder, holds its vote until it has read the weights, as it does for the pieces.

**Then, one copy for several workers.** Each maps the machine's copy privately, by `worker/machine_memory.py`. The workers meet after the commit, share the pieces to apply, and meet again, so a difference is decoded once on a machine.
A page that a pass has written is compared and written back at the next meeting, as `torch/shared/one_copy.py` does. A tensor that has an alias, or is NumPy's, stays private and is counted for each worker.
A worker that dies between the two meetings leaves the copy half applied. Each piece then matches its base, its result or neither, and only in the last case does the machine fetch the weights again.

**New:** `state/lent_blocks.py`, `worker/lending.py`, `torch/sharded/one_copy.py`. **Edits:** `state/state.py`, `worker/session.py`, `protocol/member/state_transfer.py`, `steps.py` and `blocks/swarm.py`, `protocol/leader/membership/entering.py`.
**Deletes:** `Session._make_room`, `Echo`, `has_copy`, `all_have_state`, `drops_runs`, `StateTransfer.release`, `_resting` and `with_few_donors`. The lines of those in `gate.py` go after piece 1 has landed.
**Done when** a donor's peak is that of any machine, it computes all its slots, and a checkpoint that races an update restores whole, with and without `balance`.

### Piece 4: the tail on all cores, the start, and the measurements

- `Holder` gives `make` and `apply` to a pool of the worker's cores, since both let go of the interpreter's lock. It joins them before the commit reaches the loop. A piece's apply follows its own `Update`, which reads the old weights.
- torch's own updates may use that pool, with the caller's flush-to-zero mode. A program's function stays on one thread, since the global generators are seeded for each piece.
- Time a job on one host. If differences still lose there, let the owner store the planes uncoded while its agent does not compress. `Ends` and the checks stay the same.
- Step 0 is sent uncoded, since `Stripes.compresses` begins false. Begin with it on between hosts, and find why it stayed off in the job above. Build the pieces while the first slots run.
- Write the stand-in in `benchmarks/`, beside `large.py`: nine slots a machine, a link on which a gradient takes 3.05 slots' time, and memory scaled with the model.
  **Make its differences no smaller than 0.21 in bfloat16 and 0.58 in float32, and its coded gradients no smaller than 0.72.** Print all three. `large_job.py`'s simulated gradients have not been checked against these.

**New:** `benchmarks/large_stand_in.py`. **Edits:** `worker/sharded/holder.py` and `differences.py`, `torch/sharded/update.py`, `protocol/member/shards/step.py`, `benchmarks/large_job.py`, and one line of `agent/stripes.py`.
**Done when** the tail's CPU time is spread over the cores, and each piece's gain has been timed by itself on the stand-in.

### What that should give

On 32 machines with even links of 300 MB/s: 32 s of slots, 5.5 for the part of the last block that the last backward pass does not hide, 1 for the trial, 2 for the differences and 1.5 to update and apply.
That is 42 s, if the earlier blocks have left by then. The aim of 48 s leaves 6 for slow machines, which cost far more than that in the second real run.

## Next steps, in order

1. Apply the patch, run the tests that it has not had, and have its changed tests checked independently. Raise `handshake.PROTOCOL` if a release has had its present number, since the coder and the differences change the wire.
2. Land the coder. Land the differences with piece 4's threads, and the kept pages once the budget counts them.
3. Make the small commit of interfaces, and start the four pieces. The stand-in comes first in piece 4, since the others measure on it.
4. Merge in the order 2, 1, 3. Ownership by link and the copy for several workers come last.
5. When the stand-in takes 48 s, run 32 and 15 real machines, and compare the digests with those of 0.6.0. Then time real text beside FSDP2, in both dtypes, with one and four workers.
