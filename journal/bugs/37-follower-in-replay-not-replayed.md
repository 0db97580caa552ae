# In a replay, a follower took an old pass for a new one

**Found by** the simulator, in `job` seed 32107625, and then shown on real processes by an independent test.

**How it showed.** A machine voted on a replayed step, and the leader died before it heard of the result. It caught up by following.
`step.replayed` was false there alone, so a guarded `job.checkpoint` stopped the job with exit 2.

**Cause.** A follower's order for a step never said that the step or its pass was a repeat.

**Fix.** A replay passes no step without every machine's vote. So the machine has had the leader's own order for that step, and it now
copies both flags from there. Sending them with the results would come too late, since the body starts first. Letting nobody follow
in a replay would replace that machine's workers, and skip a pass that may be the very one that the job went back for.

**Tests.** `test_a_follower_in_a_replay_knows_which_passes_have_run_before`. The seed is kept too, though any change to the messages makes it another run.

**Cost.** None.
