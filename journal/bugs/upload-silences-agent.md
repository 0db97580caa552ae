# An upload silenced the agent, and took another copy of the state

**Found by** a state of 4 GiB and a mock store, and by public reports of memory (`store-checkpoint-memory`).

**How it showed.** The leader dropped the machine. A job with 600 MB of state peaked at 3,140 MB.

**Cause.** `bytes(content)` copied the whole state while it held the interpreter's lock.

**Fix.** Eight threads each upload one block of 8 MiB. The first job has no fault at a time-out of 1 s, and the second peaks at 1,631 MB.

**Test.** Both were run by hand, since they need gigabytes.
