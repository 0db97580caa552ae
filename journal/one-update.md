# One update for each machine

On 64 machines every one of a machine's 8 workers clipped and updated the whole model, which took
155 ms of a step of 1,140, and each held its own weights and AdamW state. `train` does that work
once for each machine, and must give the plain loop's bits whatever the program does.

Unless a figure says otherwise, it is for the GPT of 16.4 million parameters, on a 32-core AMD EPYC
that was busy with other work. CPU times are from `time.thread_time`.

## Private mappings

`safe-sharing.md` tells how correct programs got past the checks below, and what replaced them.

The danger of one copy is the program's own loop. `weight.mul_(0.99)` in 8 workers would be applied
8 times, in a race. A read-only mapping would crash that program, and a copy of the weights for each
worker would give up half of the gain. So the program's tensors lie in a private mapping of the
machine's file, and only the update writes, through a second mapping. Before each update a worker
asks the page map which pages are its own. A parameter with such a page goes to the real
`optimizer.step()`, on every worker. Each rank therefore computes just what it would in the plain
loop, and drift is found by the same digests.

That is decided for each parameter, since CLIP clamps one number at every step and should not lose
the sharing of all the rest. A parameter comes back when the workers' copies have the same bits.
Trying that costs a search of the heap for aliases, so the wait between tries doubles.

Three things would have given wrong answers, and were found by reading or by a probe:

- Moving a tensor leaves its aliases behind. Replacing its pages in place would keep them, but
  `malloc` gives each worker another offset within a page. So a tensor with an alias is not moved.
- `from_pretrained` maps weights from the file: one of distilgpt2's lay 29 bytes past a multiple of
  64. Alignment can change a product's bits, and a restored worker computes one step before it
  attaches. So the machine's copy keeps each weight's misalignment.
- A forked child would see the file change. The parent now takes private pages before a fork.

One thing lost the sharing silently, and only a test that counts shared elements showed it: a
state tensor that was a view kept its base alive, and the base then counted as an alias.

The optimizer's first state is made piece by piece in the machine's copy. Letting the first step be
a plain one was simpler, but the peak of memory would have been the plain loop's.

## Pieces

A second optimizer of the same class is given pieces, so the arithmetic is torch's own. Cuts at
multiples of 64 elements gave the whole tensor's bits for nine optimizers in four dtypes. A norm
cannot be made from pieces' norms, so each tensor's is taken whole, by one worker.

| One core, ms for all of AdamW, with dividing and clipping | 2^14 | 2^16 | 2^17 | 2^18 | 2^20 elements |
| --- | --- | --- | --- | --- | --- |
| Looped, through `step` | 148 | 66 | 52 | 42 | 59 |
| Looped, without the profiler's wrapper | 101 | 68 | 46 | **43** | 59 |
| Fused, without it | 57 | 37 | 26 | **24** | 23 |

We had guessed that pieces should fit the 1 MiB second-level cache. Calls cost more than that
gains, and 2^18 was chosen. At that size the wrapper's cost is lost in the noise.

## The way into the sum

A slot's gradient was multiplied into a sealed buffer, and a second pass added it to its sibling.
`Subtrees.draft` now does both in one pass, in the sibling's memory. `Tensor.add_` with `alpha` would
be free to fuse the multiplication, and so to change bits.

| ms for 64 MiB, from a warm source | Small pages | Huge pages |
| --- | --- | --- |
| `torch.mul` into shared memory | 4.8 | 3.5 |
| NumPy in pieces, then a streaming copy | 6.2 | 4.1 |
| `core/reduce/_scale.c` | 4.9 | 3.0 |
| Multiply and add: NumPy in pieces, then `fold` in place | 12.5 | 12.4 |
| Multiply and add: `core/reduce/_scale.c` | 7.1 | 4.8 |

So with one slot the kernel itself gains little. What went with it was the sealing, 1.9 ms a step,
and the tensor views for each parameter. In a real step the whole way in fell from about 21 ms of a
worker's 303 to 12 of 281.

## Huge pages

`MADV_COLLAPSE` gives a memfd huge pages even where the system's setting is `never`. For 200 MiB,
reading the page map fell from 4.5 ms to 0.3, and a worker's first touch from 75 ms to 1. A forward
and backward pass took 3 to 5% less here, but on a cluster's four-core machines it took no less. Getting
256 MiB took 0.04 s once and 0.8 s twice, against a steady 0.12, probably because the host had to
find the pages. So only memory that is reused gets them, and the workers reserve it side by side.
The page map's gain vanished once, when the file's length stopped being a multiple of 2 MiB.

## What the parts gain

| 8 workers on 4 cores of a quiet machine, three runs | ms a step |
| --- | --- |
| The plain loop | 794 (710 to 868) |
| `train` as first written | 571 (524 to 602) |
| With drafts, huge pages and larger pieces | 557 (531 to 609) |

The later changes are within the noise of a whole step, and show only in the CPU times above.
Rebuilding the inventory and the buckets takes 0.5 ms a step. Any cache of them would need the same
walk to notice a change, so they are still rebuilt. Python between two large kernels finds the
caches cold: beginning the buckets there took 2.2 ms a step, and before the pass it takes 0.4.

With 8 micro-batches a worker holds three partial sums where DDP holds one, since the order of the
sum is fixed. For two workers that outweighs the copy of the state that they save.

We expected to beat DDP at 135 million parameters with 4 workers, and only drew level, in two
separate measurements. Of a worker's 1,877 ms of CPU there, 119 went into the sum and 131 into the
update. We did not profile DDP, and do not know why the shared update gains nothing there.

## Once for the whole job: not built

Each machine owns a 64th of the sum. It could update that slice, and send out weights in place of
gradients. `journal/experiments/update_at_owners.py` prices the arithmetic:

| One core, ms | Norms | Looped | Fused |
| --- | --- | --- | --- |
| Once for each machine | 7 | 43 | 24 |
| A 64th | Not possible | 0.6 | 0.3 |

On four cores that saves 8 to 13 ms. On the 64 machines, with slower cores, all of the update took
35 to 48 ms, which bounds the gain at about 4% of a step. Against that:

- With clipping no slice can be updated until every gradient is summed. So the half of the traffic
  that carries results, now sent bucket by bucket during the backward pass, would all follow it.
  At the median machine's 598 MB/s that is 110 ms, and at the slowest's 336 it is 200.
- A norm needs a whole tensor, and the largest is 4.1 times a machine's slice. Owning whole tensors
  would leave 10 machines with four times the traffic.
- A lost machine would take the only copy of its slice's optimizer state. A second copy costs the
  traffic again, and without one every loss is a replay from a checkpoint.

It would lose here. It could win without clipping, or where the optimizer's state does not fit in a
machine's memory.
