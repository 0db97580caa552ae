# A view of a carried array came back as a copy

**Found by** an independent test of carried data.

**How it showed.** Each epoch began with `blocks.append(np.zeros((2, 8))); train, val = blocks[-1]`, and each pass set `train[i]`. After a resume or a fork within an epoch,
the rest of that epoch stayed 0 in `blocks`, with exit 0.

**Cause.** The encoder kept a view only if it had already written the base, or the program had that when its loop began. Variables are written before the new items of a list.

**Fix.** A save notes the memory of each array and tensor that it writes out. If one lies within another, it searches again, and writes that one as a view (`views.py`).
Addresses also show the views that name no such base, as after `reshape`, `detach` or `numpy`.

- Views that overlap, and lie in no carried array, are [saved with their places in one memory](overlapping-views-save-their-gaps.md).
- A view may hold objects, be trained, or have attributes.
- The host may be an array that the program began with. While that is unchanged it is not saved, so the view's values are. The view is then made only if the new process has those values there, since a program may make its array from `job.first_step`.

**Cost.** Three new kinds of node. A checkpoint with such a view takes two searches: 0.30 s of CPU for 0.29 s, with 64 MB. These are single runs on a busy host.
None of it has run on a GPU.

[Two kinds of view of objects](view-of-carried-array-detached-rest.md) are named instead.

**Tests.** `tests/interface/test_carried_arrays.py`, and the views in `tests/state/test_whole_restore.py`.
