# Training ordinary PyTorch as it trains alone

Small programs in common styles were trained both in bare PyTorch and by `samestep.torch` 0.2.0.
Two ended with exit 0 and other weights: a loss with parameters of its own (off by 0.28), and a
position cache that feeds the loss (off by 0.016 after a resume). Five were stopped although they
were right: an overflowing `GradScaler`, `SparseAdam`, complex weights, quantization-aware
training, and a rank without a slot, which kept the last step's gradients.

One constraint shaped most of the answers. A job's digest covers its keys and their sums, and a
program that already worked must keep its digest, or its runs could not be resumed. So a new key
may be sent only by a program that needs it.

## Further rounds, asked for inside an old key

A slot learns only as it runs that it used a parameter outside the model or made a sparse gradient,
and a rank with no slot never learns it. Yet all slots must send the same keys.

| Option | Verdict |
| --- | --- |
| Always put every optimizer's parameters in the buckets | No further round, but a new digest for any program that fits a second model in its loop. Not built |
| Always send one more flag | A new digest for every program. Not built |
| **Add 2^32 to the first of the flags of used parameters** | Chosen. The sum is unchanged unless a slot asks |

After that, one round agrees on each gradient's kind, and another sends them. The price is two
round trips, and a gradient kept for each slot meanwhile. We ran ten programs under 0.2.0 and
under this code, among them an LSTM, TorchScript, `torch.compile`, a gradient penalty, Adagrad on
a sparse embedding and a small Llama. Each ended with the same digest under both.

## Which tensors outside the model are trained

The first proposal was to refuse any leaf of the loss's graph that is in no bucket. That would
refuse a teacher that is not detached and the input of a gradient penalty, and both worked before.
Training every such leaf is impossible, since only the state gives ranks a common list. So we train
what the state's optimizers hold.

For the other leaves we thought of stopping when one changes in the loop. But a moving average of
a teacher changes too, and `.data` hides a change from the version counter. We thought of a
gradient of NaN, but a `GradScaler` would then skip every step in silence. What is wrong is *using*
a gradient that the ranks did not add up. So `.grad` becomes a tensor subclass that raises on any
use but clearing. That covers optimizers, clipping and updates by hand with one rule.

## Sparse gradients

The rows cannot be read off the dense sum: `SparseAdam` moves a row that was looked up even if its
gradient is zero, as it often is under a hinge. So a mask of rows is reduced too. torch's other
optimizers still get dense gradients, which keeps their digests and lets `clip_grad_norm_` work.

## Values that a forward pass leaves behind

The trial that this section describes was later deleted. It called the loss again in a live worker,
37 times in 20 steps, and a run without faults must repeat no call. Of its four test programs, three
are now stopped by the proof after a kill. The fourth, a running maximum, passes that proof and ends
in other bits, unless the job has `--recover origin`.

| Option | Verdict |
| --- | --- |
| Refuse any change to a buffer with `persistent=False` | Refuses the usual rotary cache |
| Allow a buffer that only grows, with its old values first | Accepts a bank of past samples, which does feed the loss |
| Undo the changes after each slot | Reproducible, but a counter would never advance, so it is silently not what bare PyTorch trains |
| **Compute the loss again with a new worker's values, and compare** | Chosen. It asks the very question that matters |

Only the last was built. A cache's length usually sits in a plain attribute, which must be reset
with it, so plain numbers and tensors are watched too. That also catches a counter in an attribute.
It stops a Llama with dynamic rotary scaling at step 1, naming `inv_freq`, on losses that differ in
their last bits, and it lets the default Llama pass.

A trial costs a forward pass, and many modules keep their last output, so it cannot run at every
slot. It runs for 16 slots after a value first changes or grows, and then at one in 16. An effect
that comes and goes between two trials is missed. So is a value that only the loop changes, since
a program may rightly derive that from the state. The proofs of a restored worker remain for those.

Our first version swapped a copy in for each buffer. On rereading, that would blame a scratch buffer
that the program writes by another name, so a tensor that is changed in place is reset in place.
That rewrite left the `yield` out of a context manager, and the `except` that makes a crashed trial
inconclusive hid the error. We noticed only because the dynamic Llama finished. The `except` now
covers the loss function alone.

## Buffers that are sized on first use

Sending slot 0's resized buffers was enough to train with quantization. We expected to be done, but
the weights were 0.073 from bare PyTorch's after 12 steps, while they matched a serial imitation of
DDP exactly. In bare PyTorch the first micro-batch calibrates the observers for the second. With
us each slot calibrated on its own batch.

| Tried serially | Largest difference from bare PyTorch |
| --- | --- |
| Each slot calibrates alone | 0.073 |
| A first forward pass over all the data | 0.054 |
| **A first forward pass over slot 0's batch** | 0.002 |

So when slot 0 gives a placeholder its shape, the step makes a second pass in which the other slots
begin with slot 0's buffers. Slot 0 asks for it with a weight of NaN, which is sent before the
backward pass, so no other step waits any longer.

That second pass is a repeated call in a run without faults, and we looked for a way to end it. The
other slots could wait for slot 0's buffers whenever a buffer is empty, and the weights would be the
same. But the step's digest also covers the first pass's gradients, which only that call can give.
Every such job would get another chain of digests than its release gave it, and stored runs would
need the two passes to replay. Stored runs count for more, so it stays, and the manual says so.

## GradScaler

The check for lost gradients took a skipped first step for accumulation. It now counts only steps
whose gradients are finite. A scaler also creates its scale in its first `scale()`, and a rank with
no slot never calls that, so `backward` does.

## NaN

`journal/experiments/torch_checks.py` times the checks on the GPT of 16.4 million parameters, with
one thread, at a load of 50 on 32 cores. Its step took 280 ms.

| Check | ms |
| --- | --- |
| `isnan` on every parameter | 23.9 |
| A sum of every parameter, and `isnan` only if that is NaN | 4.0 |
| **The same on a rank's own share**, with 8 ranks and with 512 | 0.19, 0.03 |
| Listing the parameters and buffers, each step | 0.15 |
| Walking the loss's graph, each slot | 0.06 |
| Watching the modules' attributes, each slot | 0.21 |

A rank checks before it contributes to the next step, so that step never commits. After the last
step there is no commit to hold up, so every rank checks everything once. Sharing has one cost: if
a rank dies between its update and its check, and the NaN lies only in its share, the step that is
named is one too late. Only parameters that had a gradient are read, so an unused one that was
never initialized is no reason to stop.
