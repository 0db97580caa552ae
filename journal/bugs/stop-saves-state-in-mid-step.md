# A stop saved weights that the step function had shifted

**Found by** an independent test of saved state.

**How it showed.** A stop while the job waited for a machine saved 20.5 for 20.0.

**Cause.** The copy was made inside `step.result`, before the step function had unwound.

**Fix.** An agent that is to close a step first drops the runs that have not returned. A copy for a new worker can still be made inside a step function, [which ends in exit 4](../leads-on-saved-state.md).

**Test.** `test_a_stop_that_lacks_a_machine_saves_no_state_that_the_step_function_has_shifted`, and the reproduction.
