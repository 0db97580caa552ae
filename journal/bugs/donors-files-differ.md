# Survivors with equal states stopped a recovery

**Found by** an independent test of how the state is restored.

**How it showed.** Rank 0 kept the first weights for a log. After a kill on another machine the job
exited 4: the donors had given different states.

**Cause.** A machine fetched a share of the snapshot from each of up to four donors. A snapshot also
says which first arrays the program still refers to, which differs between ranks. Following
containers in the same way would have made this more common.

**Fix.** A machine fetches the whole state from one donor. The ranks' states are compared by their
digests in the step that follows, as before.

**Test.** `tests/faults/test_donors.py`.

**Cost.** One donor's link carries the whole state, where four shared it. The receiver's link is the
same. Not measured.

**Other ways.** Leaving the record out of the comparison would not do, since it lies in the file's
header and moves every byte after it.

**A test that changed.** `test_a_fault_during_a_resize` strikes a worker while it gives its state. It waited for
rank 1, which is no longer asked, and now strikes rank 0, which is.

**Since then.** A snapshot no longer tells of the program's variables: see `../pure-snapshots.md`.
