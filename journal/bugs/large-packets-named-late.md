# A link that dropped only large packets was named late

**Found by** an independent test of the cluster under faults.

**How it showed.** With `--machine-timeout 3` the log named the link after more than 14 s, where the manual says two attempts of a time-out each.

**Cause.** A stuck connection was pardoned, for three time-outs in all, while new ones [could be opened](../full-links.md), and that takes only small packets. After two the leader ended the attempt because nothing moved, with no link to count.

**Fix.** Each test of the way must deliver one packet of full size. That takes a second round trip, so the tests begin after a fifth of the time-out, and not half.

**What else was weighed.** Counting stuck connections when nothing moves would still take two time-outs for an attempt.

**Test.** `test_a_link_that_drops_only_large_packets_is_named_by_the_first_attempt`.

**Cost.** Up to 16 test connections for a stuck one, where there were 10.
