# Code that works across ranks worked within one slot

**Found by** an independent test.

**How it showed.** A script from DDP kept `convert_sync_batchnorm`, and had two records in each of 8 slots. It exited 0 with a loss of 3.38, where BatchNorm over
the step's 16 records gives 0.09.

**Cause.** A job has no process group, and torch's layer then acts as plain BatchNorm. A worker runs its slots one after another, so no slot can wait for
another in its forward pass. Such a layer cannot be honoured, only refused.

**Fix.** With several slots, a layer whose class or base is named `SyncBatchNorm` is refused once its count of batches moves. So a frozen one, an unused one and an averaged copy
are left alone. One that keeps no count is refused if it is in the model and in training mode.

## What else falls back

The installed libraries were searched for `is_initialized()`. timm and open_clip were read in part.

| Where | What asks | Outcome |
| --- | --- | --- |
| torch 2.13: `nn`, `optim`, `ao`, `amp`, `autograd`, `utils` | `SyncBatchNorm`. Otherwise only the data loader and logging | Refused |
| transformers 5.27 | FLAVA's global contrastive head gathers. The losses of RF-DETR and LW-DETR add up their boxes. The rest is loading, saving and the Trainer's own loop | Named in the log |
| accelerate 1.16, trl 1.21 | Their state, and two experimental trainers. `Accelerator.gather` and `reduce` go by its count of processes, which is 1 | Not seen |
| peft | Set-up under DeepSpeed or tensor parallelism, and two methods' own helpers | Nothing done |
| lightning 2.6 | Its strategies, and the helpers behind `all_gather` and `sync_dist`. A Lightning script is refused until its loop is ported | Nothing done |
| torchmetrics 1.9 | `compute` syncs if there is a group. That is a metric of the worker's own slots, and no part of the model | Nothing done |
| timm | `SyncBatchNormAct` derives from torch's layer. `reduce_tensor` and `distribute_bn` do not ask, so they raise | Refused |
| open_clip | `ClipLoss` never asks, but takes `world_size`. Above 1 it raises. At 1, a slot's records are each other's negatives | Not seen |

## A program's own `if dist.is_initialized():`

| Option | Trouble |
| --- | --- |
| Refuse any such question in the loss | The compiler asks, and so does code that picks the rank that logs |
| Refuse it if the function names a collective | Many losses average a number for the log, and train rightly. A helper such as `get_world_size()` hides the question |
| Run the slot's loss again as rank 0 of torch's fake group, with two different answers from the other rank | This was built, and taken back. See below |
| **Refuse it if the function names a collective, and the loss or a buffer is computed after the question** | A collective for the log that comes before the loss is refused too. Removing it changes no bit |

An independent test found three faults in the trial under a fake group. Each program had 32 calls of its loss, and no fault.

| Program | What the trial did |
| --- | --- |
| A loss that keeps `get_world_size()` in an attribute when there is a group | It kept the fake group's 2, and **exited 0 with another model** than 0.6.0's |
| A compiled model, or a loss that asks for the rank, with `all_reduce` in a comment or in an unused function | 34 calls. A run without faults must repeat none |
| A contrastive loss that uses `all_gather_object` | 36 calls, and no refusal |

No check of what a trial leaves behind can be whole, so the program's code is no longer run. The search covers the function that asks, three of its callers, and the program's own functions that
these name. Under `torch.compile` it reads the compiler's frames. A question of torch's own, or for the rank alone, does not count.
The loss is "computed after" the question if autograd numbered its last operation later, or if one of those functions has yet to assign to the variable that holds it.
A library's collective is only named in the log, since its user could not take it out, and gets what one process with accumulation gives.

**What is left.** A choice that was made before the loop, and a collective that runs only in backward, are not seen. A skipped branch that comes last, and itself returns another loss or writes a buffer, gets only the line in the log.
Only `train` and `backward` check any of this.

**Test.** `tests/pytorch/test_groupless.py`.
