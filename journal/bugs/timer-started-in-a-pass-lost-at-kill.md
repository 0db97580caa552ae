# A timer that a pass had started was `None` again after a kill

**Found by** an independent test of ordinary scripts. 0.5.0 has it too.

**How it showed.** `warm = None` became `time.perf_counter()` at step 5. Rank 0 was killed later, and its successor raised a TypeError after the loop, before the export.

**Cause.** A number from the clock had no keeper, since a new worker's own would do. But this one has no number.

**Fix.** One that began as `None` has keepers. Its value may still differ, so it holds up no shrink.

**Test.** `test_a_timer_that_a_pass_has_started_outlasts_a_kill_and_a_shrink`.

**Cost.** In such a program, a lost worker costs a replay from a checkpoint, and no longer a copy.

**What is left.** An independent test showed that, beside data that cannot be saved, this sent each kill back to step 0. There the timer has no keeper, as before. `test_such_a_timer_does_not_send_unsaved_data_back_to_step_0` has that.
