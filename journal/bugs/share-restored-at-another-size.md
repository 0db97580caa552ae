# A share that was computed after `join` was restored at another size (fixed)

**Found by** an independent test on real processes. It came with the fix of `copy-after-join-is-restored-state.md`.

**How it showed.** `each = len(state["w"]) * 6 // job.world_size` stood before the loop. A job of three resumed on two, and exited 0 with 23 for 27.
With `job.rank` in such a line, a job of one that resumed on two gave both ranks the value of rank 0. 0.4.0 got both right.

**Cause.** The value came from the state, so it was saved as a first value, whatever else it came from.

**Fix.** The reader follows `job.rank` and `job.world_size` too. At another size, or where only one other rank's value is on offer, a whole number stays as
this process computed it, as in 0.4.0. Any other value that comes from the size is refused by name. A whole number that also comes from a changing
part of the state has that part's restored value, which is the other bug's remainder.

**Tests.** `test_a_share_that_is_computed_after_join_follows_a_resize`, and `test_a_first_value_that_also_comes_from_the_size_is_lost_at_another_size`.
