# After a pause, a replay took an old pass for new

**Found by** `test_promises_hold_while_coordinators_are_replaced`. A replay from step 291 gave `step.replayed` as false at that step, though nine more had been committed.

**Cause.** The pass before a recorded comparison counts as new, since its metrics reach the ledger only with the next commit. That held for the last comparison however old it was.
Such records had been rare, and now each pause makes one. So a script's guarded logging ran twice. No value changed.

**Fix.** It holds only until that next commit.

**Test.** `test_a_replay_says_that_a_pass_has_run_though_a_pause_came_after_it`, which failed without it.
