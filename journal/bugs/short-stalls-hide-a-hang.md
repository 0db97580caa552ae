# Short stalls of an agent hid a hang of all ranks

**Found by** `test_ranks_that_all_hang_for_good_fail_the_job`, which timed out twice on a machine with a load of 64 on 32 cores.

**How it showed.** With `--deadline 0.05` the job said "silent since 0 s ago" for two minutes.

**Cause.** An agent that had been stalled for over a deadline began its workers' silence anew, since they may have been paused too. Stalls that came more often than the limit on silence kept it from ever being reached.

**Fix.** Only the stall itself is left out of the silence. On the same busy machine the test then took 36 s, of which 22 s are its four silences.

**Tests.** That one, and `test_a_pause_of_the_whole_job_is_no_hang`.
