# A new shared folder got each frozen block once for every checkpoint

**Found by** an independent test of saved state.

**How it showed.** Checkpoints that took 61 MiB took 301 MiB after a move to another `--checkpoint-dir`.

**Cause.** A copy wrote all of a checkpoint's blocks, whatever the folder had.

**Fix.** It leaves out a block of which earlier steps have two files there, after reading one of them. The same move now takes 61 MiB.

**Test.** `test_copies_share_their_frozen_blocks`.

**Cost.** One read in the new folder, in place of a read and a write.
