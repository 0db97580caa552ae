# No deadline applied if every rank hung

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** Both ranks slept in step 10, or the only rank was paused. The job sat there for 45 deadlines, and
`waiting_for` was empty.

**Cause.** A deadline measured only how long some rank had waited for others.

**Fix.** Heartbeats say how long nothing has moved on the machine. After one deadline of silence everywhere, `status` names the ranks
at work. After 30 they are replaced, a pass that this ends is run again from a checkpoint, and the time doubles. It is never less than twice
the longest silence that ended by itself. It does not halve during the replay that leads back to the step, or that step would never
pass. An agent that was itself paused starts counting anew, so suspending a whole job is no hang.

**Options that lost.** One deadline, as for a late rank, would restart correct jobs with a long pass on every rank. Looking at a worker's
CPU time would miss a hang that spins, as a wait for a GPU does, and blame a pass that waits for a child process.

**Tests.** `test_the_only_rank_is_replaced_if_it_hangs`, and `tests/simulation/test_wait_stories.py`.

**Cost.** No rule can tell a hang from slow work. A correct program whose ranks are all silent for over 30 deadlines, half an hour by
default, is restarted once for each doubling that it needs, unless it uses `job.unhurried()`. A new leader forgets what was learned.
