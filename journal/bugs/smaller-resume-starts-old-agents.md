# A smaller `run` started the old number of agents, and later missed its checkpoint

**Found by** an independent test of resizes.

**How it showed.** `run --machines 6` was resumed with `--machines 1`, and started six agents. Whichever was first got the place. The next resume started only `agent-0`, did not see the stop's
checkpoint, and replayed from step 10 in place of 199.

**Cause.** `run` starts as many agents as the leader wants, which is the last run's number until an agent has been heard. And it always took the lowest folder numbers.

**Fix.** It heeds that number only once the leader has heard an agent. It starts first the agents whose folders have the newest checkpoints, which also serves a job that a spare or a shrink has moved to other folders.

**Test.** `test_a_smaller_resume_starts_only_the_agent_that_has_the_newest_checkpoint`.

**Cost.** One listing of each agent's folder at a start.
