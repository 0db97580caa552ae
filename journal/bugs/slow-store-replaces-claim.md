# In a slow store, the loser of a race overwrote the winner's claim

**Found by** an independent test of the ledger and the disks.

**How it showed.** Two jobs started at once, and each one's first look at `samestep.job` took 2.5 s. The claim
changed hands, and the folder got checkpoints of both.

**Cause.** A claim may be overwritten if its maker has left it empty for two seconds. Those were counted from
before the first look, and not from when the file was found to exist.

**Fix.** They count from the first exclusive creation that fails, and a look that begins after them must still find it empty.

**Test.** `test_a_slow_look_at_a_claim_does_not_replace_it`, in `tests/launcher/test_shared_folder.py`.

**Cost.** None.
