# A stopped program that had restored SIGPIPE died in its `finally` block

**Found by** an independent test of the fixes for exits and waits. No release had it.

**How it showed.** Under plain `python`, a program entered `job.unhurried()` after a stop, and exited 141 without its export.

**Cause.** That call now tells the agent even after the order to exit, and the agent had gone.

**Fix.** The worker sends with `MSG_NOSIGNAL`.

**Test.** `test_a_worker_whose_agent_has_gone_does_not_die_of_sigpipe`, in `tests/launcher/test_farewells.py`.

**Cost.** None.
