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

Copies go through integer views, which keep every bit. Elements of 16 bytes first went as
`complex128`, but a snapshot aligns them only to 8, and torch 2.4 crashed on that. They go as pairs
of words.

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

A trace of the host's calls on the stand-in showed two more. Results were taken only when the body
waited, which is after the last gradient. If the host is not well ahead of the device, all 9 ms of
copying up would then follow the backward pass. So each contribution now also takes the results that
have come. It takes nothing else, since a request for the state must not be served in mid-slot, when
buffers are changed. And the norm of the gradients started a cast for each of 124 parameters, and was
waited for before the optimizer began. It is now one number, read afterwards.

## Determinism

torch's switch also changes kernels on the CPU, which must keep their bits. So it is turned on at
`join` only if CUDA has started, and otherwise when CUDA starts. That callback runs under torch's
lock for the start, and `use_deterministic_algorithms` imports the compiler, so the late path uses
`set_deterministic_debug_mode`. torch 2.11's `_lazy_call` takes that lock even when CUDA has started,
so the early path does not go through it. Our first plan was to seed in that callback too. But torch runs a
program's own queued `manual_seed` after it, so a new worker would have drawn other numbers.

## One GPU for each worker

| Option | Verdict |
| --- | --- |
| `torch.cuda.set_device` in each worker | It holds for one thread and one library, and needs torch before the program has imported it |
| Rotate `CUDA_VISIBLE_DEVICES`, so that all stay visible | `cuda:{LOCAL_RANK}` then puts two workers on one GPU, in silence |
| Narrow `CUDA_VISIBLE_DEVICES` | Chosen. `cuda:{LOCAL_RANK}` fails at once, and `"cuda"` is right |

## A reading in place of a run

Still no GPU could be had. So `device/`, `crossing.py`, and their callers in `state/`, `worker/` and `torch/` were read again, most of all
what changed after d97963f. The sources were the Python of torch 2.13 and NVIDIA's page on `cudaHostRegister`. The CPU's wheel has no
CUDA kernels to read, so what is said of kernels and streams rests on their known behaviour, and was not checked.

| What | Verdict |
| --- | --- |
| The alignment of restored weights | Wrong: [kept only on the CPU](bugs/device-weights-lose-alignment.md). Fixed |
| NaN in complex128 and 8-bit floats | Wrong: [looked for only on the CPU](bugs/device-nan-unseen.md). Fixed |
| Seeds before CUDA starts, and after a late import of torch | Sound. torch queues only the latest `manual_seed_all`, and runs it after the other queued calls |
| Going back to a part's stream, if CUDA started meanwhile | Sound. The new generator gets that part's seed |
| The choice of kernels under the lock of CUDA's start | Sound. `is_initialized` is still false there, so the compiler is not imported |
| Seeding in a forked preparer | Sound. `is_initialized` is false after a fork, so the seed is only queued |
| Pinning | Sound. It is a whole shared mapping, and is unregistered by the same address before it is unmapped |
| Copies on side streams | Sound. Each source is kept until its event, and each target is recorded on the program's stream |
| The new code for restores, settings, buffers and mapped files | No NumPy read of a device's address was found. Each goes through a digest, a copy or torch |
| The mean of the gradients | CUDA may divide by a number through its reciprocal, so a mean can differ from the CPU's in its last bit. It is the same on every worker, and only sums are promised the CPU's bits |

Both bugs are fixes for the CPU that left the device out, and neither had a test on the stand-in.

## What has been run

Everything above `device/cuda.py` has run on the stand-in, where it gives the bits of the CPU's own
path with 1, 2 and 4 workers and through kills. The figures at the top are from a probe of bare
torch on an H200. This code itself has not run on a GPU, so its speed is not known.

It has also run there under the CUDA build of torch 2.11 and Python 3.12, where the template's imports
open no file and start no thread, on a machine with no driver.

By the stand-in's timeline, the device would stand idle for about 8 ms of each step, so one worker
would take about 1.3 times the bare step. These are the host's times for the same 124 parameters at a
width of 64, as medians of 36 steps on a very busy machine:

| While the device has nothing to do | ms |
| --- | --- |
| The commit | 4.8 |
| Setting the gradients | 0.5 |
| Noting the modules' settings after the pass | 0.8 |
| Listing the model, and planning its buckets | 1.0 |

To those come the last bucket's trip, and the start of the optimizer. None of these has been tried:

| Idea | What it should gain | Why it waits for a measurement |
| --- | --- | --- |
| Larger buckets at first, such as a seventh of the bytes that are left | Half of the host's calls for 31 buckets | The agent begins later, which loses if its sums are the slowest stage |
| List the parameters after the first forward pass has been started | Up to 0.7 ms | A loss function may change what is trained |
| Send a bucket's vector without a second copy on the device | 0.25 ms | It needs a way to give a tensor away |
| Read the check for NaN one step late | About 0.4 ms, since the host's own work covers most of the optimizer's time | A state with NaN could be copied before the job stops |

The CPU's path pays nothing that we could measure. Before and after the change to contributions, in
three alternating runs of two workers on a busy machine, the median step of 4 KiB took 6.9 to 8.4
and 7.1 to 7.9 ms, and one of 500 keys 25 to 30 and 22 to 29 ms. Asking each array where it lies did
slow the view of a small tensor, from 5.5 to 8.2 microseconds, so that is skipped where there is no GPU.

For 0.4.0 a GPU was asked for many times, and none could be had. Thirteen more requests since then have failed too. So `tests/device` has still run only on the stand-in.
