# An agent that had heard the old coordinators ignored the new ones

**Found by** an independent test of the operator's tools.

**How it showed.** All coordinators were replaced by empty ones, which took up the shared history. An
agent that had been waiting got a rank and never started a worker. Nothing had changed after 100 s.

**Cause.** An agent heeds only directives that are newer than its last, and the new terms began at 1.

**Fix.** A heartbeat says what its agent last heard. If that is above the leader's own directive, the
leader is deposed, or the agent heard other coordinators. A majority's confirmation tells which. In
the second case the leader raises its promise to that term and steps down, so the next term is higher.
Storing the term in the shared history would not do, since idle coordinators hold elections and write nothing.

**Test.** `test_a_waiting_agent_follows_coordinators_that_took_up_the_history`, in
`tests/launcher/test_histories.py`.

**Cost.** One election more, in that case alone.
