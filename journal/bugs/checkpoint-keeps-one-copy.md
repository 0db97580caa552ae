# A checkpoint had one copy when its writers' bytes differed

**Found by** an independent attempt to break the fixes to the model's state.

**How it showed.** Rank 0 kept a list that the state later replaced. The two machines wrote
different files, and after the loss of one disk `load_state` found no `best`.

**Cause.** A snapshot tells of the process that made it, and the ledger named only the commonest
digest. Under d97963f that took a bare array. Following containers and settings had made it far more
common.

**Fix.** A checkpoint's entry names every writer's digest. The ranks' states were compared, so any
of those files will do, for a recovery and for the tools.

**Test.** `test_each_writers_file_counts_though_their_bytes_differ` in
`tests/faults/test_donors.py`.

**Cost.** One more field in the entry. In a shared folder, each different file takes its own room.

**Other ways.** The record cannot be made equal on all ranks without an exchange. Sending the chosen
file to the other writers would move a whole state at each such checkpoint. A writer that answers
after its deadline, with bytes of its own, still does not count.
