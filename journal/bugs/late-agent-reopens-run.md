# Agents that come during a halt get a view outside any run

**Found by** one of 3,000 fresh seeds of the simulator.

**Cause.** A halt names the agents that the leader has heard. Four more came before it was committed. They were sent away at their next heartbeats, but stayed in the roster, and the next roll call made a view of them.

**Fix.** A halt empties the roster.

**Test.** `test_an_agent_that_comes_while_the_halt_is_on_its_way_does_not_resume_the_job`.
