# A newcomer with another version of a late module halted a pool

**Found by** a review of the known limits.

**How it showed.** The step function imported a module by a computed name. One new machine had another version, and the whole job exited 2.

**Cause.** Such modules are compared only when votes are merged, where nothing tells whose fault a difference is.

**Fix.** The leader first compares a newcomer's vote with an older machine's last. If they differ, it turns the newcomer away and voids the step's results.

**Test.** `test_a_machine_with_another_module_that_is_imported_after_join`.

**Cost.** One retry.

**What is left,** from the code. The job still exits 2 if the module is first imported after that machine's second step, if no older machine has voted with it yet, or if agents merge the votes, as they do past 32 machines.
