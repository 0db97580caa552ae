# A pool turned a sound spare away when it lost rank 0's machine

**Found by** an independent test under a storm of faults.

**How it showed.** Machines had two workers, and a spare of one came in for rank 0's. It exited 2, for "other bits".

**Cause.** The leader names the witness from the roll call's heartbeats, and named the older machine's first worker. That had become rank 0, and was started again as the view began.
Its agent took the next trusted worker, and hashed that one's own slots. The newcomer repeated rank 0's, so digests of different slots were compared.

**Fix.** A worker hashes its own slots only if it has the rank that was named. Otherwise it repeats that rank's, as the newcomer does.
The leader now also [foresees this restart](../assuming-a-read.md), and names another. The agent's rule holds whatever the reason for which the named worker is gone.

**Test.** `test_a_new_rank_0_that_was_named_as_the_witness_has_a_stand_in`, in `tests/simulation/test_survivor_stories.py`.
