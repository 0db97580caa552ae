# Tensors on a GPU

## The problem

A CUDA tensor was refused. Thirteen files took a tensor for a host array, only the CPU's generator
was seeded, and two runs of one GPT on an H200 ended with other weights unless torch's deterministic
algorithms were on. A model of 127 million parameters has 508 MB of gradients and a step of 30 ms.
Pinned memory moves 64 MiB in 1.2 ms and plain memory in 4.0, so each direction needs 9 ms pinned
and 30 plain. Nothing but pinned copies that overlap the backward pass can come near the bare step.

## The state: arrays that must not be read

Saving and restoring follow addresses: tied weights, views of one block, `channels_last`, a variable
that still refers to an array's first memory. All of that is written for NumPy arrays.

| Option | Verdict |
| --- | --- |
| Copy each tensor to the host, and run the same code on the copies | The copies share nothing, so ties and views are lost. A digest would move 1.5 GB |
| Move the model to the CPU for a restore, and back | The program's own aliases stay behind, and `load_state_dict` casts to wherever the parameter is at that moment |
| A second version of the layout code, on torch's storages | Hundreds of lines written twice |
| An ordinary array at the device's address, which NumPy never reads | Chosen |

CUDA gives the device addresses that the host does not use, so overlaps, strides and homes come out
right with no change. Only copies and scans ask where an array lies. The price is that a careless
read is a segmentation fault. So `as_array` always gives something readable, and the tests' stand-in
for a device reports addresses that cannot be read either, which makes such a slip crash on a CPU.

The digest is the host's own checksum, in int64 kernels, so a state has one digest on both sides and
a checkpoint from a GPU can be checked without one. Pieces of one size are stacked and scanned
together, and the device is waited for once for each key of the state.

## Gradients

A worker adds its slots on the device in the usual tree, and each finished subtree crosses on a side
stream. The worker polls the copies whenever it contributes or waits, so no thread is needed. The
agent sends a result for a device at once, where it holds others back until they are asked for, and
the worker copies it up on a second side stream.

We had planned a kernel to make NaN canonical. None is needed: the agent folds whatever it gets, even
a whole tree, and that writes the canonical NaN. Minimum and maximum differ from torch's in -0, and
torch cannot add every integer type, so those cross leaf by leaf.

The device reaches a region through a second mapping. Pinning a result's private mapping would copy
its pages ([locked-memory.md](locked-memory.md)), and sealing moves a contribution's. Staging through
pinned memory of the worker's own would add a copy by one core, about 50 ms for this model.

Three things in the CPU's path would each have made the host wait for the device in mid-step:

- `loss.item()` before the backward pass. It is now copied in the background and read afterwards.
- Buckets of at most 8 MiB put each bias between two large weights into a bucket alone, and a small
  key is copied synchronously into a pack. On a device a bucket is filled to at least 16 MiB.
- The check for NaN read each parameter's sum. It now takes all norms in one call.

## Determinism

torch's switch also changes kernels on the CPU, which must keep their bits. So it is turned on at
`join` only if CUDA has started, and otherwise when CUDA starts. That callback runs under torch's
lock for the start, and `use_deterministic_algorithms` imports the compiler, so the late path uses
`set_deterministic_debug_mode`. Our first plan was to seed in that callback too. But torch runs a
program's own queued `manual_seed` after it, so a new worker would have drawn other numbers.

## One GPU for each worker

| Option | Verdict |
| --- | --- |
| `torch.cuda.set_device` in each worker | It holds for one thread and one library, and needs torch before the program has imported it |
| Rotate `CUDA_VISIBLE_DEVICES`, so that all stay visible | `cuda:{LOCAL_RANK}` then puts two workers on one GPU, in silence |
| Narrow `CUDA_VISIBLE_DEVICES` | Chosen. `cuda:{LOCAL_RANK}` fails at once, and `"cuda"` is right |

## What has been run

Everything above `device/cuda.py` has run on the stand-in, where it gives the bits of the CPU's own
path with 1, 2 and 4 workers and through kills. The figures at the top are from a probe of bare
torch on an H200. This code itself has not run on a GPU, so its speed is not known.

By the stand-in's timeline, the device would stand idle for about 8 ms of each step: the last
bucket's trip, the commit, the start of the optimizer, the wait in the check for NaN, and 2 ms of
listing the model before the next forward pass. If that is too much, read the check for NaN one step
late, and list the model while the step commits.

The CPU's path pays nothing that we could measure. Before and after the change to contributions, in
three alternating runs of two workers on a busy machine, the median step of 4 KiB took 6.9 to 8.4
and 7.1 to 7.9 ms, and one of 500 keys 25 to 30 and 22 to 29 ms. Asking each array where it lies did
slow the view of a small tensor, from 5.5 to 8.2 microseconds, so that is skipped where there is no GPU.
