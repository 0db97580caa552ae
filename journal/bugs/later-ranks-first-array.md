# A restore overwrote a first array that a later rank alone kept (fixed in part)

**Found by** a review of what the fix of `other-ranks-snapshot-overwrites-first.md` had left.

**How it showed.** Rank 1 alone kept `first = state["w"]`, and the loop rebound `state["w"]`. After a restore from
another rank's snapshot, `first` had the saved values. The state itself was right.

**Cause.** The snapshot's rank did not know that anyone cared whether that array was left or updated in place.

**Fix.** Each worker names the arrays that it holds in its first vote. The commit records the new names, and the directive
brings all of them to every worker with that commit, so before the loop's first pass, and to a new worker in `join`.
Snapshots no longer list them, so a plain state has the bytes of 0.3.0 again.

**Test.** The last two tests of `tests/faults/test_donors.py`, of which the one with a kill of rank 1 failed before, and
`test_what_one_rank_keeps_of_the_first_state_outlives_a_restore_from_another` and the test after it.
`test_a_state_that_needs_no_record_keeps_its_bytes`
again compares the whole snapshot.

**Cost.** Each directive carries those names.

**Other ways.** An exchange in `join` would make the first admission wait for the last worker. Following every array takes a
reference to it, strong or weak, and NumPy then refuses `resize`. Remembering only its address fails when a pass rebinds
twice, which reuses the address.

**What is left.** A module lists detached tensors. Their storage shows other views, as from `.data`, but not a variable that refers
to the very buffer. By reading, the bug also remains where the other ranks drop their reference after `join`, which looks like a variable
that has moved on with the state, and for a rank that a resize adds after the array was left. The first has an expected failure in
`tests/open/test_silent_results.py`.
