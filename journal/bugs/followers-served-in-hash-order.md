# Followers were served in the order of a set

**Seen.** `test_a_seed_replays_in_another_process` failed: one seed played differently in each
process. No result of a job was wrong, but a failing seed could not be replayed.

**Cause.** `Supplier` kept the followers that wait for a step in a set of `Machine`. A machine's
hash covers its address, so the order of the sends depended on `PYTHONHASHSEED`. The first guess,
the sets of blocks, was wrong: nothing iterates them. The traces of `followers` 415 under two hash
seeds first differ where one step's results go to two followers.

**Mend.** They are served in the order in which they asked.
