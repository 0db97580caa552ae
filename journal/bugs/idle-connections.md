# Idle connections used up a process's descriptors

**Found by** an independent test of suspected bugs in storage and the guards.

**How it showed.** Under `ulimit -n 1024`, 1,100 silent connections to an agent's port ended the run with "too many open files".

**Cause.** A listener accepted connections until no descriptor was left, and the next file that the process opened failed.

**Fix.** Connections that have yet to prove the secret wait in a [lobby](../sealed-frames.md#the-lobby), with an eighth of the descriptors.

**Tests.** `test_a_flood_of_idle_connections_gets_a_small_share_of_the_descriptors` and `test_a_crowd_that_holds_the_secret_gets_through_a_small_lobby`.

**Cost.** During a flood, a new connection waits half a second for each lobby's worth of strangers that is ahead of it.
