# A stop saved weights that the step function had shifted

**Found by** an independent test of saved state.

**How it showed.** A stop while the job waited for a machine saved 20.5 for 20.0.

**Cause.** The copy was made inside `step.result`, before the step function had unwound.

**Fix.** An agent that is to close a step first drops the runs that have not returned. A copy for a new worker can still be made inside a step function.

**Test.** Only the reproduction, which now holds. The project's own tests have none for it yet.
