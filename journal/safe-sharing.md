# Sharing an update without knowing the program

`one-update.md` gave a machine's workers one copy of the weights. Its safety rested on a list of
hazards, each with a detector, and correct programs were found that got past them with exit 0:

| Program | What went wrong |
| --- | --- |
| A pool that forks from its own thread | The fork's hook made the pages private in the middle of an update, half old and half new. Five runs of eight ended with other weights |
| `gc.freeze()` with an alias of a weight | The search of the heap sees no frozen object. The weight moved, and the alias stayed: -0.23 for 3.52 |

Reading for more of the kind gave five: `mlock` during an update does what the fork did; the search
knew NumPy's arrays, but no `bytearray`, `mmap` or other thread's variables; the hook made a page
private by writing a byte back, which can undo another thread's write; memory was freed under a
thread that might be reading it; and a parameter could be made an alias of another after both moved.

## One invariant in place of the list

A worker takes part in an entry's update only if its tensors *have the bits* of the machine's copy,
and afterwards it makes sure that they have the new ones. Done by comparing and copying back, that
is right for any memory, alias or lock, since the tensor stays where the program put it. Everything
else is now a way to skip the comparison and the copy, and falls back to them:

- A tensor is moved into the private mapping only if torch owns its memory, and its storage has no
  other holder. That is a count, so no search can miss anything.
- The page map is read before the update and after it. A page that was copied before is compared. A
  page that was copied during the update is overwritten, whoever copied it and why.
- A fork waits for the update's end, and then takes private pages with `MADV_POPULATE_WRITE`, which
  writes nothing. That needs Linux 5.14. Older kernels get the plain update.

It also removed code: the search, the table of addresses, and a doubling wait for each entry. What
has fallen out of the copy is put back at every 16th step.

## What it costs

`benchmarks/gpt_vs_ddp.py --workers 8 --cores 4 --looped --steps 18`, on a quiet 32-core AMD EPYC,
two jobs side by side, the versions taking turns. Medians of three runs, and of six for 1f57569.

| Design | ms a step (range) | GiB |
| --- | --- | --- |
| 1f57569 | 598 (553 to 653) | 1.99 |
| **Tensors follow where that is safe** | 620 (554 to 629) | 1.84 |
| Weights never move (`experiments/weights_never_move.patch`) | 680 (615 to 695) | 2.25 |

The first two are level within the noise, and the gain in memory may be owed to other changes since.
In an earlier run with four jobs side by side, everything was slower: 829 as chosen, 901 and 2.21 GiB
if weights never move, 943 and 3.18 GiB if nothing does (`experiments/nothing_moves.patch`), and 984
and 3.45 GiB for the plain loop. That run gave 1f57569 less company, and so seemed to show a loss of
a third. It showed only that such jobs compete for memory bandwidth.

Never moving a weight is the safest design, and the simplest. It lost by a tenth of the step and a
fifth of the memory, so it is the fallback, and not the rule.

Programs whose other thread forks, locks and unlocks all memory or one weight, or reads every weight
without a pause, each gave the plain loop's digest over 70 steps. So did `mlockall` before the loop
and in it.

## Options that lost

- **Move the tensor, and move it back if a weak reference to its old storage lives.** It uses only
  public calls. But it must drop the old memory to ask, and another thread may be in a kernel that
  reads it. Counting holders lets us keep the old memory for one more step. The count is a private
  call, so a trial checks it.
- **Only the check after the update, with no lock around forks.** The hook could then be half done
  while the next meeting refills the copy. The lock is three lines.
- **Let the forked child make the copy.** The parent would never change. But a `DataLoader` with
  eight workers would make eight copies where they now share one.
- **Trust memory that is mapped from a `.safetensors` file.** `from_pretrained` leaves weights
  there, and they almost never have an alias. But a second tensor from the same open file is one,
  and nothing shows it. So those weights stay where they are, at the cost in the table's row for
  weights that never move. Cloning them before `join` removes it.

## What is still assumed

An address that was taken with `data_ptr()` and given to C is no holder, and goes stale when its
tensor moves. Only never moving a weight would cover that. torch moves weights too, in `to` and
`share_memory_`. A child of a bare `fork()` in C runs no hook, and would see later updates. A thread
that writes to a weight during the update races with it, as it does with `optimizer.step()`.

## Trials

At its first update a worker tries a page of each kind, three kinds of alias, and torch's clipping
against ours. For each set of switched-on options and each dtype, it makes two updates in pieces and
compares them with `step` on the whole. A sample proves little about cuts, so fused SGD on 16 bits
is still excluded by name. What it does catch is a later torch that changes a formula or a key.

## Gradients that are gone

Under `train`, `.grad` was None in the loop. A leftover `clip_grad_norm_` then clipped nothing and
returned 0, and `if p.grad is not None` logged nothing. Each is now a placeholder that stops the job.

- Handing out the real gradient on demand would serve logging. But a leftover `optimizer.step()`
  would then apply it twice in silence.
- A `TorchFunctionMode` around the pass could watch the attribute and leave it None. It would slow
  every operation of an evaluation, and torch's attention takes another path under any such mode.
- The first placeholder stopped correct programs: `torch.export`, which makes a fake twin of each
  gradient, and a backward pass of the loop's own, which added into it. Both now pass.
- A loop that sets some gradients to None, to keep those layers still, is not caught. It cannot be
  told from a harmless `zero_grad()`.

## Many groups, and tiny models

`Rule` built an optimizer and made a sample update for each group at each step, and the final
`optimizer.step()` then walked 300 empty groups. Rules are now kept by the options that are switched
on, small pieces of many groups go in one call, and `step` is skipped if nothing is left for it.

A model of under 2^18 elements no longer meets at all: two meetings cost more than its update.

| `experiments/small_updates.py`, 4 workers, ms a step | `train` | `backward` |
| --- | --- | --- |
| 300 groups at 1f57569 | 183 (161 to 198) | 124 (116 to 130) |
| 300 groups now | 111 (106 to 114) | 117 (114 to 124) |
| A tiny model at 1f57569 | 10.6 (10.4 to 15.1) | 8.9 (8.2 to 11.9) |
| A tiny model now | 10.6 (9.9 to 10.9) | 10.4 (9.8 to 11.7) |

The changes for groups were measured only together. For the tiny model `train` is now level with
`backward`, but no faster than it was, and the goal of 6cfad21's speed is missed. A sampled profile
on a busy machine gave a worker 10.2 ms of CPU a step, against 7.7 under 6cfad21's `backward`. No
one thing is to blame. The digest of the whole state at every step adds 0.8, the checks after a pass
0.3, the NaN check 0.2, and dividing each gradient by itself 0.4. Only that last was waste, and a
model that is never shared now divides whole buckets. The others find wrong results, so they stay.
That change came after the table. It gave 8.8 (8.4 to 11.7) against 14.1 (11.8 to 15.1) just before
it, which is more than it can explain: the host was busier in the slower runs.

## Weights no longer move

What was assumed above did not hold: see `bugs/15-data-ptr-goes-stale.md` and
`bugs/15-child-of-c-fork-sees-updates.md`. The row "Weights never move" is now the design, and a
handler in C has replaced the lock around forks. A loop that clears only some gradients is now
caught, as `bugs/15-grad-set-to-none-is-ignored.md` describes.
