# A child of a fork in C saw later updates

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** A child that libc had forked read a weight twice, and got two values.

**Cause.** It kept the private mapping of the machine's copy, and only Python's forks ran the hook
that makes those pages its own.

**Fix.** Weights are no longer in that mapping. For the optimizer's state the hook is now a
`pthread_atfork` handler, in `system/_forks.c`, which every fork runs. It replaces the Python hook
and its lock: a page that is copied during an update is overwritten afterwards, whoever copied it.

**Test.** `ForksInC` in `tests/pytorch/test_train.py`.

**Cost.** A native module of 40 lines.

**Other ways.** A handler written with ctypes would need the GIL in whichever thread forks, and
could wait for it for ever.
