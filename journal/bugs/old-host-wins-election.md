# After a move, one old ledger overwrote the two newer ones

**Found by** an independent test of the ledger and the disks.

**How it showed.** A job moved from hosts A, B and C to D, E and F through its shared folder, and was
later resumed on A, E and F. A's old ledger won the election, and 134 confirmed steps became 15.

**Cause.** The coordinators that took up the history began at term 1, and A's log had term 3.

**Fix.** A log is adopted only if it has every entry that any member knows to be committed. A now
catches up. `status` and `load_state` choose among folders by the same function.
[Telling two histories apart](../one-history.md) has the design and its cost.

**Test.** `test_a_host_from_before_a_move_catches_up` in `tests/launcher/test_histories.py`,
`test_the_terms_of_other_coordinators_decide_nothing`, and the simulator's scenario `moves`.
