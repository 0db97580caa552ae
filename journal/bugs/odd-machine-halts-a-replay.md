# A machine with other bits halts a pool that is replaying (open)

**Found by** the pool's own list of limits, and confirmed on real processes.

**How it shows.** Every machine is lost. One of those that return describes itself like the job's, and computes other bits. The replay differs from the ledger, and the job exits 4. No commit changes.
By that list, other bits in a newcomer's update, or in a job whose slots do not move, end the same way.

**Why it is open.** The ledger has digests of whole steps, so it cannot say which machine differed, and the program may be at fault. The machines would have to compute each other's slots.

**Test.** `test_a_machine_with_other_bits_is_turned_away_in_a_replay` is expected to fail.
