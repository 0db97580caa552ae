# A view of a carried array came back as a copy

**Found by** an independent test of carried data.

**How it showed.** Each epoch began with `blocks.append(np.zeros((2, 8))); train, val = blocks[-1]`, and each pass set `train[i]`. After a resume or a fork within an epoch,
the rest of that epoch stayed 0 in `blocks`, with exit 0.

**Cause.** The encoder kept a view only if it had already written the base, or the program had that when its loop began. Variables are written before the new items of a list.

A fix was built and passed the case, but was not tested in full before the release, and is not in it. It saved an array that lies within another as a view, and had a donor compare all its data before it gave its state.
