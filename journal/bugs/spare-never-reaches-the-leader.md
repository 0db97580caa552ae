# An agent that only followers heard was waited for for ever

**Found by** an independent test of the cluster under load and faults.

**How it showed.** A machine could not reach the leader, and its agent was restarted. The job waited for `1 more of 2 machines`.

**Cause.** Only the calls of a member brought a takeover, and a restarted agent is none.

**Fix.** The leader tells the other coordinators when it lacks machines: it waits for one or for a checkpoint, or no view avoids its bad links. Any agent's calls count then.

**What else was weighed.** Counting every spare's calls while nothing is committed needs no message. But a long step or restore would then be cut short again and again, if no coordinator hears every spare.

**Test.** `test_a_restarted_agent_that_reaches_only_followers_brings_a_takeover`, and the simulator's `links`.

**Cost.** One more field in the coordinators' status. A job that runs, and only waits to grow, still changes no leader for a machine.
