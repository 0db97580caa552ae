# An agent kept an old SIGTERM, and stopped the job much later

**Found by** an independent test of suspected bugs in the core.

**How it showed.** A hung member got SIGTERM and was replaced. It woke as a spare and stayed. When it took another machine's place, 20 s
later, the whole job stopped.

**Cause.** The agent chose between leaving and asking for a stop once, by a view that was out of date. The leader heeds only members, and the request never lapsed.

**Fix.** An agent that has asked for a stop, and then hears that it has no place, does what a spare does on SIGTERM: it leaves with 75.

**Test.** `test_an_agent_that_was_replaced_before_its_signal_was_heard_just_leaves`.

**Cost.** None.
