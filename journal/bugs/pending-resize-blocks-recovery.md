# A request to grow held up the recovery from losing every agent

**Found by** an independent test of the cluster under load and faults.

**How it showed.** A job of one machine was asked to grow to two, and ran on. Its agent was killed and restarted, and the job then
waited for `1 more of 2 machines`.

**Cause.** With no member left, the least that the job would run on was the size that it wanted, and not the size that it had.

**Fix.** If the agents have the same `--machines` as before and the job did not halt, as many machines as it last had are enough. It grows
later, in the usual way. With `slots` fixed, `--machines` of them are enough too, so the same `launch` does not wait for agents that were
added by hand. Without `slots` it must, since fewer would change the bits.

**Tests.** `test_a_request_to_grow_that_waits_does_not_hold_up_a_recovery` and
`test_with_fixed_slots_a_restart_does_not_wait_for_the_machines_that_a_resize_added`.

**Cost.** None. Such a recovery waits until no agent has come for 2 s, as one under `--min-machines` does.
