# A slight difference in one piece hid a large one in another

**Found by** reading, and then shown on real processes.

**How it showed.** In one update, rank 2 flips a bit in one piece and adds 1,000 in another. The job took both for a fault, undid them, and exited 0.

**Cause.** Only the first piece that differed was judged.

**Fix.** A difference is slight only if it is so in every piece. The review seeks a flip in the first piece of the rest, and that counts only if they all have the same gap.

**Test.** `test_a_flip_in_one_piece_does_not_excuse_a_large_change_in_another`.

**Cost.** Unlike flips in several pieces at one step end in exit 4 after the review. A resume goes on.
