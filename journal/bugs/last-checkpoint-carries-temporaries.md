# The checkpoint after a `break` took the loop's own variables for carried data

**Found by** `calls_next` and `early_stopping`, in `tests/programs`, which are its tests. No release had it.

**How it showed.** Two programs that carry nothing were told that they carry `total`, and the place in their `for`.

**Cause.** Which variables are temporary is worked out from where each frame waits. The last checkpoint is taken once the program has gone on from there.

**Fix.** After the program has left its loop, a frame is read as it was when it last waited for a step.
