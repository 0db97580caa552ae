# `--until` with an edit saved a past state that the job never had

**Found by** an independent test of saved state.

**How it showed.** An edit doubled one value in step 11 alone, and the checkpoint of step 12 had 288 for 144. `fork` with a named script had the same gap.

**Cause.** A large state is recorded only now and then, and the replay was checked at the next such step.

**Fix.** A program other than the one that ran those steps saves only a state that something vouches for. That includes an edit which the job has since accepted.
The leader refuses such an `--until`. `samestep run` then rebuilds the step in a scratch job with the job's own copy of the earlier program, and runs again with that digest, which the edit must match.
`fork` compares the two itself. A stop or a periodic save in such a replay waits for a recorded state.

**Test.** `test_an_edit_whose_trace_is_gone_by_the_next_recorded_state_saves_nothing`. The wait of a stop or a periodic save has no test of its own.

**Cost.** One more replay up to that step, and two more starts. Under `launch` on several hosts, or without the earlier program and its input files, the command exits 2.

**An attempt that failed.** A plain refusal also refused an edit that only adds logging, which the manual allows.
