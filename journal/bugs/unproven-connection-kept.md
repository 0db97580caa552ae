# An agent kept an unproved connection for a whole machine time-out

**Found by** an independent test of the data path and the guards.

**How it showed.** With `--machine-timeout 40`, a silent connection to an agent stayed open for 38 s. Ten are promised.

**Cause.** The watch that finds dead links also ended unproved ones, and it follows the machine time-out.

**Fix.** Every listener has a [lobby](../sealed-frames.md#the-lobby), which gives a connection ten seconds, whatever it sends meanwhile.

**Test.** `test_the_time_for_a_proof_does_not_follow_the_machine_time_out`.

**Cost.** A caller that is paused for ten seconds in the middle of its handshake must dial again.
