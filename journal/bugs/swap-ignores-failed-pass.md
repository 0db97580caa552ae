# An exception in the last pass of a machine that left was ignored

**Found by** an independent test of suspected bugs in the core.

**How it showed.** A slow machine's pass raised while the job waited to swap it. The job went on from the live state and exited 0.

**Cause.** The leader looked for a failed pass only among the machines of the next view.

**Fix.** It looks among all members that it hears. A swap or a resize is also called off when a pass has failed, so that the pass
runs again under the rank that it had, and `status` names the crash. Both are tried again later.

**Tests.** `test_a_pass_that_fails_on_a_machine_that_is_swapped_out_runs_again` and
`test_a_pass_that_fails_on_a_machine_that_a_shrink_sends_away_runs_again`, in the simulator. On real processes,
`test_a_pass_that_fails_on_a_machine_that_is_being_swapped_out_runs_again`. With the fix taken out it fails for three machines.
Two still pass, since they compare their states before a swap.

**Cost.** None without such a failure.
