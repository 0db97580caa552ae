# A replaced worker lost its changes to a large table

**Found by** an independent test of carried data.

**How it showed.** Every rank changed a few places of a large array, table or list in each pass, through a helper. Rank 0 was killed at step 13, before the first checkpoint.
Its counts held 26 of 40 steps, with exit 0.

**Cause.** Samples missed those places, and foresight does not follow a write through a parameter or a result. So no rank was a keeper. The donor compared in full only what its step function reaches.

**Fix.** The donor compares all of its data in full. If that shows a change that it has not told of, the job goes back, as it does for a small value.

**Cost.** Each copy of the state costs the donor one reading of the program's data, as a checkpoint does. That was not timed.

**Not covered.** Such a change that the donor has not made too is [another bug](donor-lacks-the-change.md).

**Test.** `tests/interface/test_carried_arrays.py`.
