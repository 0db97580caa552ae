# A fork after the last recorded state is not compared (narrowed)

**Found** while mending [a related bug](fork-takes-own-mistake-for-a-glitch.md).

**How it showed.** A job with a large state used an environment variable in the update of step 9, and crashed after step 10. `fork --at 10` without the variable exited 0 with another state than the job had.

**Cause.** The ledger has no later state, and no later result depends on the update. `fork` also goes on if a later step raises an error, and says so.

**Fix.** The ledger records 16 bits of a digest of each variable that the program's source reads by name, but for credentials and a worker's place. A fork that no state can check exits 2 if one differs, and names an earlier step that needs no such trust.

**Tests.** `test_a_fork_that_no_state_can_check_needs_the_jobs_variables`, and the one after it.

**Cost.** That fork is refused even if the variable is harmless, such as a scheduler's job id. A resume with another value adds an entry to the ledger.

**What is left.** An update may use something else that is unrecorded: a file that a pass looks at, a variable that only a library reads or whose name is computed, or any variable in a job of 0.5.0. One changed value in 65,536 has the same digest. The ledger is then the same either way, so nothing can refute the rebuilt state.
Two fixes for that have not been built. To refuse every such fork would end the usual way past a crash. To record the state while a crash is retried would change the protocol, and would not help after a kill.
It has an expected failure in `tests/open/test_saved_gaps.py`.
