# A flipped piece entered a checkpoint

**Found by** an independent test of saved state.

**How it showed.** One bit flipped in an owner's piece at rest, and the resume exited 0 with other bits.

**Cause.** The written block was never compared with the digest from the piece's last update.

**Fix.** They are compared, at no further hashing. A difference fails the save, and the machine's next vote has the new digest. A piece that a writer fetches from another machine is not compared so.

**Test.** Only the reproduction, which now holds. The project's own tests have none for it yet. The simulator's planted bug of a piece that changes while it is saved is now stopped by this check, so its story turns the check off too.
