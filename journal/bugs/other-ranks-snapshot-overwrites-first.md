# A restore from another rank's snapshot overwrote the first weights that rank 0 kept

**Found by** an independent test of how the state is restored.

**How it showed.** Rank 0 alone kept `first = state["w"]`, and the loop rebound `state["w"]`. Their
difference was 80 with no fault, 44 after a resume and 40 after a kill.

**Cause.** A snapshot said only what had become of the things to which its own rank referred. The rest
was filled in place.

**Fix.** Every rank follows the arrays that any rank holds, and says when the state has left one. At first
rank 0's snapshot listed them. Now the ledger does: see `later-ranks-first-array.md`.
All ranks follow containers anyway. They now also say which of the dead ones were `unheld` at `join`,
and a rank that does hold such a one leaves it alone.

**Test.** `test_what_one_rank_keeps_of_the_first_state_outlives_a_restore_from_another` in
`tests/state/test_identities.py`, and the last two tests of `tests/faults/test_donors.py`.

**Cost.** See `later-ranks-first-array.md`, which also says what is left.
