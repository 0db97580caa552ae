# A replaced worker lost its changes to a large table

**Found by** an independent test of carried data.

**How it showed.** Every rank changed a few places of a large array, table or list in each pass, through a helper. Rank 0 was killed at step 13, before the first checkpoint.
Its counts held 26 of 40 steps, with exit 0.

**Cause.** Samples missed those places, and foresight does not follow a write through a parameter or a result. So no rank was a keeper. The donor compared in full only what its step function reaches.

A fix was built and passed the case, but was not tested in full before the release, and is not in it. It saved an array that lies within another as a view, and had a donor compare all its data before it gave its state.
