# A pause records a state on which its step then fails

**Found by** an independent test, before any release had it.

**How it showed.** The pass of step 11 divided by zero, and the step function of step 12 raised on those weights. With the pass mended, 0.6.0 went on to the end.
Now the job exited 4 and said to fork. A fork at the step that it named, 12, had the spoilt weights and failed as before.

**Cause.** Step 12 had a [pause](../pauses.md), which recorded and saved its state before anything had computed on it. So the edit changed a recorded state, as it would after a stop at 12.
That takes a step which saves, or the one after it.

**Options.** To forget a pause's state at an edit would take back a checkpoint that counts, and the proof of the one before. That was not built: no value is lost, and a fork gives the mended run's digest.

**Fix.** The refusal stands, and names the fork that runs that pass again.

**Test.** `test_the_refusal_names_a_fork_that_runs_the_pass_again`.
