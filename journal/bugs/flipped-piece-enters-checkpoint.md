# A flipped piece entered a checkpoint

**Found by** an independent test of saved state.

**How it showed.** One bit flipped in an owner's piece at rest, and the resume exited 0 with other bits.

**Cause.** The written block was never compared with the digest from the piece's last update.

**Fix.** They are compared, at no further hashing. A difference fails the save, and the machine's next vote has the new digest. The leader also compares all of a file's pieces with the votes, which covers those that a writer has fetched. A piece's only holder halts the job with exit 4. At first it too voted with the new digest, and the test showed that the other writers then saved the flipped piece.

**Test.** `test_a_piece_that_flips_at_rest_enters_no_checkpoint`, and the reproduction. The simulator's planted bug of a piece that changes while it is saved is now stopped by this check, so its story turns both checks off too.
