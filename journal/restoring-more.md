# Restoring more than values

## The problem

Version 0.2.0 restored the values in each `state_dict`, and nothing about how they were connected.
Ordinary programs showed what that misses. `model.eval()` at step 9 was lost by a kill, and the job
exited 0 with other weights. With `state = {"w": w, "best": w}`, a resume gave `best` as 0.985 for
0.522. A wrapper's `param_groups` parted from its optimizer's, since torch's `load_state_dict`
makes a new list. After `add_param_group`, every restore failed.

Only one design was built. The alternatives below were rejected by a counterexample, not by a
measurement.

## A record of changes beside the tree

Every worker runs the same code up to `join`, so it knows how the state began. A snapshot therefore
needs only what has changed since: modes, layouts and shared memory. That record is one more key of
the metadata, and is absent when it is empty. Such a snapshot has the bytes that 0.2.0 wrote, which
a test checks against files from that version.

Putting these facts into each object's node was the first plan. It cannot tell an old checkpoint,
which says nothing of modes, from a new one in which every module is in train mode. A model from
`from_pretrained` begins in eval mode, so one of the two readings would be wrong. And which
parameters a group holds is a fact about two keys, while digests flatten one key at a time.

## Modes are not digested with the values

Two correct habits change a mode where the state may not change: `model.train()` between `join` and
the loop, and `model.train()` inside the loss function. With modes in the digest, both would stop.
So the baseline is taken when the loop begins, and the saved modes are applied only then. They are
noted at the end of each pass, since a snapshot may be asked for in the middle of a step. Ranks
compare them after the loss function has run, and only ranks that had records take part.

The first version applied modes during the restore, and then took its baseline from the restored
model. Its results were right, but its next snapshot had other bytes than the donor's. The test that
restores at every step and compares every later snapshot found that.

One case is left. If only rank 0 calls `eval()` and leaves it to the loss function to call
`train()`, a checkpoint at that very step differs between machines, and the job stops. No worker can
know alone that the difference will not matter. Learning it from earlier steps fails, because a
replacement has not seen them.

The attributes that torch's layers list in `__constants__`, such as a dropout's `p`, travel with the
modes. Other attributes do not: they may be caches that differ between ranks.

## Whose array is it?

Recording which names share memory is not enough. In `{"best": w, "w": w}`, once the two have
parted, one of them must get the array that the program's variable `w` refers to. And these two
programs have the same state, but need opposite restores:

    anchor = init(); state = {"w": anchor}   # Later state["w"] = new. `anchor` must stay as it is.
    w = init(); state = {"w": w}             # Later state["w"] = w = new. `w` must be filled.

What tells them apart is whether the first array is still alive on the donor, which a weak reference
shows. Following every array in that way would change the snapshot of each program that writes
`state["w"] = state["w"] - update`. Leaving the dead ones out of the record does not work either: the
joiner fills its first array in place, passes it on to `state["earlier"]`, and then reports a live
home that the donor does not have. So only arrays that have a second name or a second reference at
`join` are followed, and the record is explicit for those. The count of references was at first one
too high, as the flattener held each array twice. The test against 0.2.0's bytes caught it.

The first design feared that storing tied weights once would make the bytes depend on whether a
`load_state_dict` keeps the arrays that it is given. That is true, so a restore now looks through
the object's attributes afterwards, and puts the intended array where a copy landed. The same step
replaced the special repair for optimizer state that torch rounds to the parameter's dtype.

Random programs that rebind, slice, reverse and transpose three keys were then restored at every
step. Of 400, none gave other values, but 11 later wrote other bytes than their donor, and one
restore failed. An array that was reversed, and shared with nothing, had come back dense, and the
stride of an axis of length 1 had counted as a difference. With those strides recorded or ignored, and
two further rounds for arrays that began with gaps, all of 3,000 programs agree.

## Layouts

A module's layout is its own children, parameters, buffers and pruned names. Parameters are known by
their name at `join`, so `weight` is still the optimizer's object once it has become `weight_orig`.
One mechanism then covers pruning, resizing, tying, wrapping, added layers and parametrizations. A new
module is made without its constructor, from a class that is already imported. What it cannot carry,
such as a hook or a tensor in a plain attribute, is refused when it appears. `orthogonal`, added
during training, is refused for its `torch.Size`, and a deep copy of a Llama layer for a private
attribute of its attention.

`Tensor.numpy()` makes a storage unresizable for good. So merely hashing the state broke the
observers of quantization, which call `resize_`. Tensors are now viewed through their address.

An optimizer's groups are rebuilt in a hook just before it loads, and its old list and dicts are put
back in a hook just after. Doing that around the whole restore would go wrong for a wrapper that adds
the groups itself, or that takes the new list in its own `load_state_dict`.
