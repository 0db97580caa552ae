# A restore can overwrite a first array that only some ranks keep

This bug is open. It is what the fix of `other-ranks-snapshot-overwrites-first.md` has left.

**How it shows.** A rank other than 0 alone keeps `first = state["w"]`, and the loop rebinds `state["w"]`.
After a restore from another rank's snapshot, `first` has the saved values. The state itself is right.
By reading, the same holds on rank 0 for an object's own tensors and containers, and where the other ranks
drop their reference after `join`. A copy, as in `state["w"].copy()`, is safe.

**Cause.** The snapshot's rank does not know that anyone cares whether that array was left or updated in place.

**Ways that were weighed.** Following every array takes a reference to it, strong or weak, and NumPy then
refuses `resize`. Remembering only its address fails when a pass rebinds twice, which reuses the address.
Refusing the restore would stop the programs that update in place. What remains is to exchange the
lists of held arrays in `join`, which changes the protocol.

**Test.** The second case of `test_what_one_rank_keeps_of_the_first_state_outlives_a_restore_from_another`.
