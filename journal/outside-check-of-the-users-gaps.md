# The outside check of the users' gaps

An independent test wrote new programs from the manual, and ran them on real processes beside 0.6.0 and plain PyTorch. The host was busy, and each program ran once.

## Donors

A rank made a first change to hidden data in one pass, and was killed in the next. Every script also carried a list and a counter.

| Programs | Outcome |
| --- | --- |
| 35 kinds of data: generators, closures, slots, another module's class, a read-only view, a layer's buffer, a table and so on | 34 kept the change, by a replay. With no change, nothing was replayed |
| Five of those, with `balance` and the loss of the machine. A Trainer's callback | All kept it |
| `threading.Event.set()` | **Lost.** 0.6.0 kept it, since it replayed from step 0. No search sees such an object, so a checkpoint does not hold it either. The manual now says so |
| Ten ordinary scripts, stopped, grown from one worker to three, and killed | Six replayed one step in all, where 0.6.0 replayed nine. Three with 1,500 graphs, tables or sparse matrices replayed nine. One was refused |

Two correct programs that 0.6.0 ran now exit 2. Both refusals stay, since what they guard against cannot be told from them.

- One worker keeps the name `best-1.pt`, made from a generator that is seeded with `seed + job.rank`, and the job grows. `--recover origin` works, as the message says.
- A layer counts its calls in a buffer, and the loop prints that in eval mode.

## A Trainer's evaluation

Four programs had the weights, metrics and digest of 0.6.0, also with a kill inside an evaluation. They had uneven last batches, callbacks, two data sets, label smoothing,
`compute_metrics` over inputs and losses, and the best model. The BERT and the plain Llama shared their batches. One that samples from its logits, and one with dynamic rotary embeddings, rightly did not.

## Sharded optimizers

Muon beside AdamW with schedulers, the same with state at `join`, torchao's 8-bit Adam, and a subclass with slow weights each went through two kills, a stop and a resume on fewer machines.
All four ended with plain PyTorch's bits, and so did plain PyTorch when it went on from their state at step 8.
The script of [the pool's page](../docs/pool-script.md) ended with one worker's digest, after a lost machine, a stop and a resume by its URL.

**Five subclasses that look across tensors exited 0 with other weights.** They did so after a warm-up, at every tenth step, for a gradient that is not finite, once the loop had set an attribute,
or only for tensors of 4,096 elements or more. A sixth appended 306 norms to a global list, for 14.

A longer trial was built, with counts moved ahead to 600 and 1,680,000 and one infinite gradient. In tests it refused the first three kinds, and it changed no verdict on 110 public optimizers.
It cannot see the other two, so it was dropped, and [every update is watched](other-optimizers.md) instead.

With that, all six are refused. So were 15 further coupled steps, run in one process, while three sound ones got plain PyTorch's bits. Two sound ones are refused too, for a `filter` and a comprehension.
One of these is the subclass with slow weights. With an optimizer for each parameter, as the message advises, it again got plain PyTorch's bits through two kills. So did torchao's, as it was.

## Compiled code

[`x[:, mask]` crashed](bugs/compiled-mask-beside-a-slice-crashes.md), and is mended. Two runs that 0.6.0 began ended with its digests under Inductor, through a kill and a second worker, and so did a fork of one.

A new job gets other bits than under 0.6.0 even where the count never changes, and such a program gains nothing:

| A compiled function | Its fastest forward pass under 0.6.0 | Now |
| --- | --- | --- |
| Selects by a constant mask, and then calls the model | 2.5 ms | 5.2 ms |
| Splits by constant lengths from `tolist`, and then calls the model | 6.2 ms | 7.7 ms |
| Selects after the model | 4.3 ms | 3.9 ms |

That stays. Only a worker's history tells a constant count from a changing one. With its selection moved to a function of its own, the first took 2.7 ms and had 0.6.0's digest.

## A store's URL

`status`, `metrics`, `resize`, `drain`, `stop` and `resume` were each given a URL with no job, a live pool, a wrong secret, a dead pool and a finished job, on SeaweedFS. None hung or did harm.
The job and its fork to a URL agreed with one worker on all 1,500 steps. Two messages mislead: `resume` tells a live or finished pool to start its machines, and `resize` tells a dead one to resume with `--machines`.

`index` gave the fingerprints and records of the disk for six corpora: packed C4, names with spaces, `%`, `#` and `?`, Spark's Parquet, tokens, WebDataset and `save_to_disk`.

**The lease's HMAC** was only read, not attacked. It lets a reader of any job's store try guesses at the secret, where before that took a checkpoint with a seal. That matters only for a secret that is not random, and the manual says so.
It covers the addresses, and neither the job nor the time. So someone who keeps rewriting a copy of the folder could lead a command that is given that copy to the original job.
