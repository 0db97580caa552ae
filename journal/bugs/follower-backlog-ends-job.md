# One paused machine made the sound ones run out of descriptors

**Found by** an independent test of the data path and the guards.

**How it showed.** Under `balance`, a pause of 8 s ended the job with "too many open files".

**Cause.** Each result that was kept for a follower was a shared region, with a descriptor and a
mapping. So was each that a follower had fetched ahead, or that waited for a worker that follows alone.

**Fix.** All three are kept in the agent's private memory, and copied to shared memory for the one
step that workers apply. A result of 64 MiB or more stays where it is, since 1 GiB holds only 16.

**Test.** `test_the_results_that_wait_for_a_paused_machine_take_no_descriptors` and the test after
it, in `tests/faults/test_followers.py`.

**Cost.** Under `balance` on several machines, the agent copies each result under 64 MiB once a
step. A follower copies it twice more.

**Other ways.** Bounding the number of regions would have sent a follower back to a copy of the
state after a few steps of many keys.
