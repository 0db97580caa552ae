# A restore overwrote a first array that a later rank alone kept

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

## Buffers, and references that are dropped

A module lists detached tensors, which do not show a variable that refers to the very buffer. So the references to each layer's own buffers are
counted too. And a rank that had dropped its reference after `join` looked like one whose variable moves with the state. Now the references are
counted again when the loop begins, and one that is gone by then counts as never held. That costs one more walk of the state.
`test_so_does_a_first_buffer` and the test after it, in `tests/state/test_identities.py`, show both.

**What that left.** Both by reasoning, with nothing built. A reference that is dropped during the loop cannot be told from
`state["w"] = w = w - update`, whose variable must get the saved values. And for a rank that a resize adds after the array was left, no
process has followed that array, so nothing knows whether it was left. Following every array is among the other ways above, and refusing such a
rank would stop one that rightly holds an array which is updated in place.

## The rest

All of the above has gone. Every first array is followed, and no reference is counted: see `../pure-snapshots.md`.
The test is `test_a_first_array_that_only_an_added_rank_keeps_outlives_its_restore`. A checkpoint of 0.4.0 is
restored as that release did it, since it does not record the arrays that no rank had held.
