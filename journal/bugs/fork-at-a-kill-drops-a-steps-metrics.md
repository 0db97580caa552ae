# A fork at a killed job's last step lacked one step's metrics

**Found by** an independent test, on real processes. 0.5.0 has it too.

**How it showed.** A job was killed with 11 steps committed. After `fork --at 11` and a run, `steps` went from 9 to 11.

**Cause.** The parent had not recorded the metrics of pass 10. The fork's rerun made them, and then replaced them with the parent's.

**Fix.** At the parent's last step, a fork keeps the rerun's metrics if the parent has none.

**Test.** `test_a_fork_has_the_metrics_that_its_parent_had_no_time_to_record`.

**Cost.** None.
