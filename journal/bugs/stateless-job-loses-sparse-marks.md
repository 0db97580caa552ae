# A lone worker with no state lost its marks in a large array

**Found by** an independent test of carried data.

**How it showed.** One kill left 8 of 40 marks.

**Cause.** A sampled search missed them, and a lone worker did not report the data that its source may change.

**Fix.** It reports that if it has no state, so the job goes back to a checkpoint. A change that neither the samples nor the source show is still missed.

**Test.** `test_a_lone_worker_with_no_state_keeps_its_few_marks_in_a_large_array`, and the reproduction.
