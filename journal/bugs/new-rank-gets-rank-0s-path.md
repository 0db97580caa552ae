# A new rank got the path that rank 0 had cached

**Found by** an independent test of carried data, as a lead.

**How it showed.** A job of one worker cached `f'log-{job.rank}.txt'`. After it grew, rank 1 had `log-0.txt`.

**Cause.** A new rank takes what the others agree on, and one rank agrees with itself.

**Fix.** It does not take a lone rank's text with a 0 in it, if the source formats a rank into that variable.

**Test.** `test_a_new_rank_makes_its_own_path`.

**Cost, and what is left.** A rank that goes by an uncommon name, or comes through another text, is not seen.
