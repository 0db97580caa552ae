# drain-forgotten-by-restarted-agent

**Found by** an independent test, on real processes. Version 0.5.0 has it too.

**How it showed.** `drain` exited 0 while the machine trained on, if its agent was killed during the hand-over.

**Cause.** Only the agent held the notice, so its launcher restarted it. And `drain` took any absence for a departure: an id that the status no longer listed, or a folder that was no longer locked.

**Fix.**

- An agent tells its launcher of a drain, before the leader or the command can learn that it has heard. If it then dies, `launch` goes on as if it had left.
- `drain --machine` returns at once only if the leader has recorded that agent's notice (`protocol/leavers.py`). Otherwise it waits for `--timeout`, since a new leader may have yet to hear from the agent. A successor in the same folder gets a notice that its predecessor missed. If nobody heard it and nobody comes back, the command exits 69.
- `drain --dir` likewise waits for a successor if the agent ended with the file unread.

**Not chosen.** The launcher could restart the agent with the notice, so that it hands its checkpoints over. But `drain` would have to wait for that successor, and cannot tell it from the replacement that `run` starts in the same folder. As it is, `drain` exits 1 and names the folder to keep.

**Tests.** The four of `tests/faults/test_struck_drains.py` fail without the fix. `tests/protocol/test_leavers.py` has the silent machine and the new leader.

**Cost.** `drain` takes `--timeout` longer after such a fault, or if the leader changes just as the agent goes. For a machine that has just died it exits 69, where it exited 0. A job that cannot do without the machine waits for it after such a kill, as after the loss of any machine. An agent that something other than `launch` restarts after it has heard the notice joins again, as a new machine would.
