# Doing DDP's job

The aim was DDP's result in a few lines, the same bits at any world size and after any restart,
and at most half of DDP's time not computing.

## A loop, not a wrapper

A wrapper like DDP's would reduce inside the user's own `loss.backward()`. But a step may be
abandoned and run again with other slots, so the runtime must be able to call the forward pass.
Hence `backward(job, model, loss)`, which sets `.grad` and the buffers only after the commit.

The price is that `if step % k == 0: optimizer.step()` would silently drop data, so the first two
steps check that gradients were applied or cleared. Parameters' version counters looked enough for
that, but fused optimizers do not raise them, so an optimizer hook is used as well.

## Weights

Each slot sends its gradient times its count of records or tokens, and the sum is divided by the
total. Both ride on copies that are needed anyway. Scaling the loss instead would allow a copy that
bypasses the cache, 4.8 ms against 7.3 for 64 MiB, but a count of thousands can overflow float16
inside the backward pass. We kept the safe one.

The copy out cannot be dropped in favour of a copy-on-write mapping: clipping writes to every
gradient, and faulting in 64 MiB costs about 40 ms against 8 for the copy.

## Buffers come from slot 0

Averaging suits BatchNorm's statistics, but not a queue of samples, a unit vector or a running
maximum, and we cannot tell which a buffer is. Slot 0's values are valid for all of them, are what
DDP keeps, and do not depend on the world size. Every slot starts from the step's old buffers.

## Buckets

They are a function of the model alone. Reductions match by key, so each is sent as soon as it is
full, and an unused parameter delays only its own bucket. We timed the stretch from the last rank's
last gradient until the optimizer may start, on 8 workers with 16.4 million parameters:

| | Median | Tenth percentile |
| --- | --- | --- |
| DDP on Gloo, with bucket views | 123 ms | 88 ms |
| 2 MiB buckets | 30 ms | 26 ms |
| 8 MiB, chosen | 25 ms | 21 ms |
| 25 MiB | 24 ms | 20 ms |

The commit is 5 ms of ours. We had expected small buckets to shorten this stretch, and they did
not. Of the two that tie, 8 MiB leaves less to send after the backward pass on a slow network.

The total weight first travelled with the flags of used parameters, after the last bucket, so no
bucket could be copied out until all were summed. It is now sent before the backward pass.

## Measuring on a busy machine

Most of this ran on a 32-core AMD EPYC at a load of 30 to 60. The first run of
`benchmarks/gpt_vs_ddp.py` on 8 workers, before that last change, gave 1.01 of DDP's time not
computing, and the next gave 0.60. The change cannot explain more than 10 ms of that. A control
with only a barrier showed the rest: waiting for the slowest rank cost about 200 ms a step, as much
as all of samestep's figure. A third run, at a load of 5 to 17, gave 0.25. On 32 workers two runs
gave 0.44 and 0.55. The table in `docs/pytorch.md` is a later run of three rounds, with the same
`malloc` settings for every system, which gave 0.68 and 0.65. We count the aim as missed. What is
left above the barrier is probably the two passes over the gradient, into shared memory and out.

## A profile

Timers around each phase, on 8 workers with 20 cores, in ms a step. The step took 230, and 182 in
processes that exchange nothing.

| Phase | ms |
| --- | --- |
| Waiting: for the slowest rank, the last bucket's sum and the commit | 13 to 34, by rank |
| Scaling the gradients into shared memory, and sending them | 11 |
| Dividing them out of it | 6 |
| Clipping and the update, beyond what they take alone | about 5 |
| The state's digest, and planning the buckets | 1 |

So the guess above was half right: the two passes are a third of it, and waiting is more. Clipping
and the update are probably slower because every rank now asks for memory bandwidth at once.

| Change | Result |
| --- | --- |
| **Divide on a thread, during the vote and the commit** | From the last gradient to the last optimizer's start (`journal/experiments/gpt_tail.py`): 13.3 and 13.4 ms became 9.7 and 10.4 |
| Scale in place, then copy around the cache | The pass took 12 to 17 ms, against 10 to 14. Dropped |

Whole steps varied from 212 to 260 ms between runs of the same code, so the 3 ms do not show there.
