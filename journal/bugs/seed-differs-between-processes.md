# A simulator seed ran differently in each process

**Found by** replaying `followers` seed 415, which failed in some processes and passed in others, even with one `PYTHONHASHSEED`.

**Cause.** A lingering worker waits for any one key of its last contribution, and took the first of a pack's `frozenset` of specs. Their hashes differ
between processes. Any key gives the same results, but not the same timing. So the seeds with `balance` were other runs each time, and a failure could not be
replayed. `test_a_seed_replays_exactly` missed it, since it runs both in one process.

**Fix.** It waits for the first key in the pack's listing. That costs nothing.

**Test.** `test_a_seed_replays_in_another_process`.
