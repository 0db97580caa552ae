# A slow move of pieces was taken for ranks that had left early

**What happened.** A sharded program left its loop with `break`, and a machine was then lost. While new holders fetched their
pieces, every rank was idle and no vote came. The leader took that for a mistake of the program's, and halted with "ranks left
the loop, while the others went on". The simulator's `shards` scenario found it, before any release.

**Cause.** A stall report said whether the machine still awaited the state, but not whether it awaited pieces.

**Fix.** It says so for both. `test_a_slow_move_after_a_break_is_not_taken_for_ranks_that_left_early` fails without that.
