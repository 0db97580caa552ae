# A stop that no agent lived to carry out stopped the next run

**Found by** an independent test of the operator's tools, by reading, and then reproduced with a coordinator that was started by hand.

**How it showed.** The only agent hung, `samestep stop` was interrupted, and the agent was killed. An agent that was started later exited 75 at once.

**Cause.** The leader kept the request until a halt, and made no halt while it heard no agent.

**Fix.** The request lapses when the last agent is lost, just as one is ignored that comes after that.

**Since then.** That holds for SIGTERM. `samestep stop` names [its run](../runs.md), and ends it even if no agent is left.

**Test.** `test_a_stop_ends_its_own_run_and_no_later_one`, in `tests/launcher/test_requests.py`.

**Cost.** None. Launchers and `samestep stop` repeat their request for as long as they want it.
