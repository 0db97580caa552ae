# Gradients stream

**The problem.** The large target has 3.0 GiB of bfloat16 weights, 17.9 GiB of state and 288 slots, on 15 to 32 machines of 16 GiB. A float32 partial
sum takes 6.0 GiB, and a machine kept one for each of its subtrees until its last slot. The owner then kept every machine's payload until the slowest had come.

## The budget

In GiB, with three copies and one worker. The job plans with five sixths of the 15.6 GiB that Linux reports, which is 13.0.

| Machines | 15 | 25 | 32 |
| --- | --- | --- | --- |
| Weights | 3.0 | 3.0 | 3.0 |
| State | 3.6 | 2.1 | 1.7 |
| Left for partial sums | 6.4 | 7.9 | 8.3 |
| At the step's end, in their place: the sums and the new weights | 3.6 | 3.3 | 3.3 |
| Float32: the width, and the sender's stack + the owner's | 1: 3.0 + 3.2 | 1: 3.0 + 1.9 | 1: 3.0 + 1.5 |
| The next width that would save bytes | 4: 8.9 + 2.4 | 4: 8.9 + 1.4 | 4: 8.9 + 1.1 |
| Rounded: the width, and the stacks | 2: 3.0 + 1.4 | 4: 6.0 + 0.7 | 4: 6.0 + 0.6 |
| The seconds to send a machine's subtrees at 300 MB/s, float32 and rounded | 213, 107 | 128, 43 | 96, 32 |
| The seconds of compute | 70 | 42 | 32 |

So with the default bits the target fits, and is bound by its links: every slot's gradient is sent as it is. Only rounding lets compute set the pace.
The last subtree and the new weights then still add about 8 and 11 s, which makes 51 s on 32 machines, or 71 steps an hour before any overhead.

**A wrong guess.** We expected that a machine short of memory could just send smaller subtrees of its run. That moves the memory and saves none. A
partial sum waits until its sibling exists, wherever it lies, and with runs the sibling is computed much later by the same machine. Each owner
would hold 1/N of N machines' stacks. Only the deal can change how many sums wait: machines take *turns*, so that siblings end together.
Promise 2 forbids that without `balance`, so there the check counts the run's stack, and names `balance` as a remedy.

## Back-pressure

| Option, of which the last was built | |
| --- | --- |
| One reduction on the data threads for each round of subtrees | The threads keep a chunk's payloads until all have come, so one late machine makes each owner hold a whole vector. Rounding would need new C |
| Stop reading a sender's socket | A socket carries many pieces, so the one that is needed can lie behind one that is refused |
| Block the worker inside backward | It is the tightest. But a worker there cannot give its state to a newcomer, whose slots it may be waiting for |
| **Owners ask for subtrees, and a worker waits between two parts** | A machine needs room for one whole gradient, which the new weights need anyway |

An owner always takes the subtree that comes next in a piece, and a worker waits only for subtrees of lower slots. So the lowest slot that is not yet given
always goes on. One case breaks that: a program that waits for a result while it still owes gradients. Its agent then says so, and nobody is held back meanwhile.
`test_stream_stories.py` plants a bug in each of the three rules.

A machine that holds a snapshot for new workers has a whole gradient less room. It used to keep that until the update. It now frees it once every machine has
said that its workers have the state, and until then holds its own workers back if it must. A newcomer can so delay a step that is short of memory by one transfer of the weights.

A leaf now travels as 16 bits. The old path widened it, which doubled the bytes of a machine with one slot.

## The deal

`benchmarks/large.py` with `round_sums`, 22 MiB of weights, simulated compute, and links and slots scaled to the target's ratio. The three deals ran side by side on
four busy cores, once each. `experiments/other_deals.py` has the losers. The times are those of the steps after the first or second.

| Machines, slots, and the width that fits | In turns | One subtree for each digit, large first | Runs |
| --- | --- | --- | --- |
| 5, 45, 8 | 16.3, 17.4 s | 16.6, 17.3 s | 20.7, 21.2 s |
| 5, 95, 4 | 19.3, 24.7 s | 49.7, 36.8 s | 48.7 s |

Where memory is short, the other two make machines wait for each other. In the first row no small subtree could come first: five single slots cannot
lie before aligned eights. That needs a count of slots that the width divides, as 288 is. So what the order gains by itself was not measured. The design's cap of two vectors a machine was not built, since the width
already sets the count of vectors, and the forecast of `balance` weighs the rest.

## What it costs where memory is ample

Four machines of one slot, 0.14 GiB of float32 weights and links of 1,200 Mbit/s, old and new in turn. The four cores were shared with other work, and the host's load was about 80.

| | The median step of each run | The largest machine's peak |
| --- | --- | --- |
| Before | 2.98, 4.33, 2.87 s | 1.20 to 1.23 GiB |
| After | 3.31, 8.95, 3.65 s | 1.15 to 1.19 GiB |

The new path was slower in each pair. One of its steps took 18 s, and we did not find out whether the host was the cause. It does more work: a subtree is copied into memory of its own and
then added, where the data threads used to add chunks from the cache. 
On an idle host, a4e8fe7d and 013c7d6a ran in turn with `benchmarks/large.py --systems sharded --machines 8 --millions 100`, on links with no cap. The later one has the mended budget too.

| | The median step of each run | The largest machine's peak |
| --- | --- | --- |
| Before | 2.15, 1.93, 2.05 s | 2.09, 2.20, 2.23 GiB |
| After | 2.33, 2.12, 2.25 s | 1.81, 1.77, 1.74 GiB |

So it costs a tenth of the time, and brings the peak under its goal of 1.84 GiB, with checkpoints only at the start and the end.

## Rounding at every node

`experiments/rounded_sums.py`: a bfloat16 GPT of two layers learns the text of Python's library, with 32 slots, AdamW and clipping. Each figure is the mean loss of 25 steps.

| Up to step | 25 | 50 | 75 | 100 | 125 | 150 | 175 | 200 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Float32 tree | 4.0071 | 3.0115 | 2.7986 | 2.7133 | 2.6122 | 2.5792 | 2.4947 | 2.4395 |
| Rounded | 4.0071 | 3.0111 | 2.7989 | 2.7121 | 2.6103 | 2.5788 | 2.4925 | 2.4400 |
| Float32 tree, another order of the data | 4.0093 | 3.0062 | 2.8634 | 2.7592 | 2.6870 | 2.5996 | 2.4828 | 2.4336 |
| Rounded, in that order | 4.0093 | 3.0068 | 2.8628 | 2.7606 | 2.6868 | 2.6056 | 2.4892 | 2.4367 |

Rounding moved the loss by at most 0.0064, and the order of the data by up to 0.075. That is a small model and a short run. With 288 random slots, a sum's relative
error is 0.37%, against 0.17% for rounding once. It stays off by default, because it gives other bits than an unsharded job.

## New weights as differences

This was measured, and not built. In those runs zstd took the new weights to 0.68 of their size, and their differences from the old ones to 0.24 to 0.28.
At the target that would save 4 to 5 s of a step, beyond coding the weights alone. Agents would have to keep and read the old weights, which the loop may have changed.

## Frozen parameters

The cut cannot depend on `requires_grad`, since a worker that restarts after a thaw must find the same one. So a frozen tensor keeps its place in the cut, its pieces
are empty files, and the first update that has a gradient for it makes its state. The check before the first step counts only what is not frozen. The width must be the
same on every machine, so it counts everything.

## A rehearsal

Fifteen machines on one host, with a sixteenth of the target's parameters and of its memory, 288 slots and simulated compute. There was one run of each.
The rounded one saved a checkpoint after step 0. The one with float32 sums was stopped after its second step.

| | The largest machine's shared memory, sampled every few seconds | Times 16 | All its memory |
| --- | --- | --- | --- |
| Rounded | 819 MiB | 12.8 GiB | 1.38 GiB |
| Float32 | 906 MiB | 14.2 GiB | 1.43 GiB |

The rest, about 0.55 GiB, is mostly libraries and freed heap, and should not grow with the model. The largest tensor's gradient adds 0.5 to 1 GiB at full size. So we expect
about 14.3 GiB with rounding. With float32 it is up to 15.7, though about 1.3 of that is subtrees in flight, whose limit does not grow either. That is too near to be sure of.
Four cores carried all fifteen machines, so the times say nothing of the target's.

```sh
python benchmarks/large.py --systems sharded --machines 15 --millions 100 --mib 1000 --mbit 400 \
    --slots=288 --dtype=bfloat16 --balance --simulate=1.3 --steps=3 --checkpoint 0 --round-sums
```

Real machines then showed [what this budget had left out](sharded-memory.md).
