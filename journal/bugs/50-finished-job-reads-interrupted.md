# An agent that was restarted as the job ended resumed it

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** A spare died at the end, and `run` restarted it before it heard of the halt. `run` printed "finished", and the folder then read `interrupted`.

**Cause.** The new agent was younger than the halt, which is all that a request to resume was.

**Fix.** A launcher already asks for the last halt before it starts an agent. It now names that halt to each agent, also at a restart, and the leader turns away an
agent that names an earlier one. No clock is involved. The first version refused any other halt, with which a deposed leader could have sent away the next run's agents. Giving agents their launcher's age instead would have made every resume depend on dates.

**Test.** `test_an_agent_that_is_restarted_after_the_end_does_not_resume_the_job`.

**Cost.** Eight bytes in a heartbeat.
