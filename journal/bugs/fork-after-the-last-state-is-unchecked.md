# A fork began with a state that the job never had

**Found** while mending [a related bug](fork-takes-own-mistake-for-a-glitch.md).

**How it showed.** A job with a large state used an environment variable in the update of step 9, and crashed after step 10. `fork --at 10` without the variable exited 0 with another state than the job had. So did one whose update looked at a file that was gone.
In a wider form the job did not crash, but its next pass overwrote the value. The later state then matched, and the fork was still wrong.

**Cause.** The ledger had no state of that step, and neither a later result nor a later state depended on the difference.

**The attempt that failed.** The ledger recorded 16 bits of a digest of each variable that the source read by name, but for credentials and a worker's place. A fork that no state could check exited 2 if one differed. That refused this case, but it [confirmed guesses of a password](ledger-confirms-guesses-of-a-password.md) under four of five names that were tried, and [refused every such fork of a program that sets a variable of its own](fork-refused-for-a-variable-the-program-sets.md). It also missed files, and variables that only a library reads. It was undone.

**Fix.** `fork` rebuilds only a state whose digest the ledger has. At any other step it exits 2 at once, and names the nearest on each side. [A digest in every commit cost too much](../rebuilt-states.md#a-digest-in-every-commit).
Its comparisons with later steps and with the job's own program are deleted. A halt that advises a fork names a recorded step.

**Test.** `test_no_fork_begins_with_a_state_that_the_job_never_had`, in `tests/postmortem/test_rebuilt_states.py`, has all the forms.

**Cost.** The fork of a large state begins up to 63 steps earlier. A run of 0.2 recorded no states, and can be forked only at its checkpoints.

**What is left.** [`run --until`](until-rebuilds-an-unrecorded-state.md) has the same gap.
