# A job without a state skipped the passes that a follower owed

**Found by** an independent test of the cluster under load and faults.

**How it showed.** With `state=None` and `balance`, a slow pass was covered and then raised. The job exited 0, and that rank had
ended 104 or 105 of 120 passes.

**Cause.** Such a job needs no checkpoint, so it went back only to its last committed step. A follower's pass lies before that.
The same happened if every worker died while a machine followed.

**Fix.** It goes back to the last step whose commit records a check of the state, if that is earlier. A commit records one only
when no machine follows, so every pass before it has ended.

**Tests.** `test_a_followers_exception_ends_a_job_without_a_state` on real processes, and
`test_a_job_without_a_state_goes_back_to_the_passes_that_a_follower_owes` in the simulator, for both faults.

**Cost.** Such a recovery replays the steps since a machine began to follow. Other recoveries still replay one.
