# Rows with a timing in them held up a shrink

**Found by** an independent test of ordinary scripts. 0.5.0 has it too.

**How it showed.** Each rank appended `{"loss": ..., "seconds": time.time() - start}`. A resume or a resize to fewer workers exited 2.

**Cause.** A rank may go if a lower one has the same values, and the timings made them differ.

**Fix.** The digest that is compared leaves out the floats under each key to which the source gives only timings. All else in a row still counts, and checkpoints are as before.

**Test.** `test_timings_in_rows_or_in_an_epochs_meter_hold_up_no_resize`. `test_a_ranks_own_number_beside_a_timing_does` is its control.

**Cost.** A digest looks at each key of each dict, in a program that has such a key. That was not timed. Rows that are tuples are still refused.

**An attempt that failed.** At first a key counted in every dict. An independent test had timings under `"train"` in one, and a rank's losses in another, which a shrink then dropped. A key now counts only in a container all of whose rows spell it out with a timing.
