# An agent that was restarted while its host had no route ended that host

**Found by** an independent test of the core under faults.

**How it showed.** A host's interface was down for 15 s, and its agent was killed meanwhile. The new one exited 2,
and `launch` left with it. The job then waited for that machine.

**Cause.** An agent finds its own address by the route to the coordinators, and took the lack of one for a wrong
option.

**Fix.** An agent that a launcher has started waits for a route, since that launcher has reached the coordinators
before. The launcher still gives up after ten minutes alone.

**Test.** `test_an_agent_that_restarts_while_its_host_has_no_route_waits_for_one` in
`tests/launcher/test_hosts_with_faults.py`.

**Cost.** None.
