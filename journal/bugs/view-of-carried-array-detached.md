# A view of a carried array came back as a copy

**Found by** an independent test of carried data.

**How it showed.** Each epoch began with `blocks.append(np.zeros((2, 8))); train, val = blocks[-1]`, and each pass set `train[i]`. After a resume or a fork within an epoch,
the rest of that epoch stayed 0 in `blocks`, with exit 0.

**Cause.** The encoder kept a view only if it had already written the base, or the program had that when its loop began. Variables are written before the new items of a list.

**Fix.** A save notes the memory of each array and tensor that it writes out. If one lies within another, it searches again, and writes that one as a view (`views.py`).
Addresses also show the views that name no such base, as after `reshape`, `detach` or `numpy`. The format is as it was.

**Cost.** A checkpoint with such a view takes two searches. That was not timed.

**Not covered,** by a reading of the code: views that overlap while no carried array in one piece holds both, views of arrays of objects, and a view that is trained or has attributes.

**Tests.** `tests/interface/test_carried_arrays.py`, and six kinds of view in `tests/state/test_whole_restore.py`.
