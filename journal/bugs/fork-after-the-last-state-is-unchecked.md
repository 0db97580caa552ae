# A fork after the last recorded state is not compared (open)

**Found** while mending [a related bug](fork-takes-own-mistake-for-a-glitch.md).

**How it shows.** A job with a large state uses an environment variable in the update of step 9, and crashes after step 10. `fork --at 10` without the variable exits 0 with another state than the job had. So does one whose update looked at a file that is gone.

**Cause.** The ledger has no later state, and no later result depends on the update. `fork` also goes on if a later step raises an error, and says so.

**The attempt that failed.** The ledger recorded 16 bits of a digest of each variable that the source read by name, but for credentials and a worker's place. A fork that no state could check exited 2 if one differed. That refused this case, but it [confirmed guesses of a password](ledger-confirms-guesses-of-a-password.md) under four of five names that were tried, and [refused every such fork of a program that sets a variable of its own](fork-refused-for-a-variable-the-program-sets.md). It also missed files, and variables that only a library reads. It was undone.

**Why it is open.** The ledger is the same with and without the variable, so nothing can refute the rebuilt state. Two other fixes have not been built. To refuse every such fork would end the usual way past a crash. To record the state while a crash is retried would change the protocol, and would not help after a kill.

**Tests.** Two expected failures in `tests/open/test_saved_gaps.py`.

**A wider form.** The last independent test forked at a step whose pass sets a value from a changed variable, which the next pass overwrites. The later state matches, and the fork exits 0 with a state that the job never had. That form has no test of its own.
