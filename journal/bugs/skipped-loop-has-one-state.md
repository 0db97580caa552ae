# A program that skips a finished job's loop cannot have both the first state and the last

**Open.** It was found by reasoning about [the second start](../skipping-the-loop.md).

**How it shows.** The job exits 0. The worker says that it starts again with the last state.

| The program | Gets |
| --- | --- |
| Copies the weights after `join`, skips its loop, and exports the difference | Zeros, as in 0.4.0 |
| Exports before its skip can be seen, and appends, or writes only if there is no file | The first weights, since the second start does not replace them. This was not run |

**Cause.** Nothing says which of the lines above a guard are meant for the first state. Going through the loop says it, and costs nothing when no step is left.

**Test.** `tests/interface/test_no_step_left.py` has the first, as an expected failure.
