# Saving, restoring and comparing the user's state

A replaced worker must continue with exactly the survivors' state. Nothing may be pickled, the
copy is made while the job waits, and ranks compare digests, so equal states need equal bytes.

This is the first design. [restoring-more.md](restoring-more.md) says how modes, shared memory,
tied weights and strides came to be saved after all, and [one-rule-guard.md](one-rule-guard.md)
what replaced the hooks on optimizers.

Figures are from `python journal/experiments/state_costs.py`, which needs version 0.2.0, on one core of a 32-core AMD EPYC
under a load of about 30. The state is a GPT of 16.4 million parameters with AdamW, 188 MiB.

## The format is safetensors, but the writer is ours

| Writer | Time |
| --- | --- |
| `safetensors.torch.save`, before any copy into shared memory | 306 ms |
| `state/safetensors_file.py`, straight into a used buffer | 26 ms |

The library also orders metadata at random: 30 saves of the same three keys gave all 6 orders. The
layout takes a page of code, and a test opens our files with the library.

What is not an array goes into the metadata as a tagged JSON tree. Plain JSON would turn an
optimizer's integer keys into strings and its `betas` into a list, and lose a NaN's bits. Dicts
keep their order. Sorting looked more canonical, but a joiner would then loop over a dict in
another order than the donor, which changes a sum.

Tied weights are stored twice. Storing them once would make the bytes depend on aliasing, which a
user's `load_state_dict` need not keep, and two equal states would look different.

## A restore checks itself

We assumed that `load_state_dict(state_dict())` is the identity for torch's own classes. It is not.

- `Optimizer.load_state_dict` casts state to its parameter's dtype. NAdam on a bfloat16 model keeps
  `mu_product` in float32, so a joiner got a rounded value. The check after the restore found this.
- A snapshot has no strides. Fused AdamW on a channels-last convolution, given contiguous moments,
  raises nothing and computes a different update. Its test fails when the repair is taken out.
- `requires_grad` is in no `state_dict`, so a joiner would refreeze layers that the run had thawed.

All three are now restored. The check hashes both sides, and is about half of a 54 ms restore. We
pay that because, when all ranks load one checkpoint, no rank is left to disagree with a bad load.

A module's train or eval mode is left out. A program that calls `train()` in its loss function
leaves ranks with empty slots in another mode, harmlessly, and that would be reported as drift.

## A changed shape may be training, or another program

An array that grows is legal, and a model of another width must be refused. The current shapes
cannot tell these apart. So a snapshot carries the keys and shapes with which the state *began*,
and only those must match.

## The rotating digest descends

Listing every leaf to pick one costs as much as the state is long, and a list of losses grows at
each step. The step number is read in mixed radix instead, one digit for each level.

| State | One slice | All of it |
| --- | --- | --- |
| An array of 800 bytes | 8 µs | |
| An array of 64 MiB | 18 µs | |
| The GPT, where the cost is torch's `state_dict()` | 450 µs | 23 ms |

Ranks whose containers differ would pick different leaves and never clash, so the route is
digested too. The tail of a list that grows at every step is reached only by whole digests.

## An optimizer left out of the state

Digests notice this only after a replacement, which may be days in. A global hook checks each
optimizer after its first step. Looking for it among the state's values would refuse a user's
`Trainer` that wraps it, so the check flattens the state and watches whether the optimizer's
`state_dict` gets called. Schedulers have no hook: we use the mark that they leave on the
optimizer's `step`, which `ReduceLROnPlateau` does not leave.

## Results as private tensors

| Copying 64 MiB out | In 8 pieces | In one |
| --- | --- | --- |
| `Tensor.clone` | 43 ms (4.6 in a process whose heap was warm) | 46 ms |
| `ndarray.copy`, which asks for huge pages | 19 ms | 10 ms |
| Blocks reused once their tensor is dropped | 5.2 ms | 7.1 ms |

The difference is page faults. One fixed buffer for each key would be as fast, but would overwrite
a result that the program had kept.

## Seeding

`torch.manual_seed` takes 158 µs, because it visits every accelerator's module, and seeding runs at
least twice in a step that may last 1 ms. The CPU generator's own method takes 1.4 µs. All three
generators together now take 9 µs. NumPy's gets 32 bits, as a longer seed costs 11 µs and not 2.
