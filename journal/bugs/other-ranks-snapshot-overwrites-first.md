# A restore from another rank's snapshot overwrote the first weights that rank 0 kept

**Found by** an independent test of how the state is restored.

**How it showed.** Rank 0 alone kept `first = state["w"]`, and the loop rebound `state["w"]`. Their
difference was 80 with no fault, 44 after a resume and 40 after a kill.

**Cause.** A snapshot said only what had become of the things to which its own rank referred. The rest
was filled in place.

**Fix.** A snapshot lists the arrays that are `held`, and whoever restores it follows them too. Every
rank begins from rank 0's snapshot, so all follow what rank 0 holds, and say when the state has left it.
All ranks follow containers anyway. They now also say which of the dead ones were `unheld` at `join`,
and a rank that does hold such a one leaves it alone.

**Test.** `test_what_one_rank_keeps_of_the_first_state_outlives_a_restore_from_another` in
`tests/state/test_identities.py`, and the last test of `tests/faults/test_donors.py`.

**Cost.** A state with such an array has a record, and so a snapshot of version 2.
`test_a_state_that_needs_no_record_keeps_its_bytes` now leaves that entry out.

**What is left.** See `later-ranks-first-array.md`.
