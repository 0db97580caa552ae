# Each pass walked every container of the state

**Found by** an independent attempt to break the fixes to the model's state.

**How it showed.** With a replay buffer of 100,000 tuples, a step cost 130 to 160 ms of CPU, where
it had cost 0.5 ms.

**Cause.** The fix for `int-set-order` looks for sets after every pass, and visited each tuple in
Python.

**Fix.** The search now takes a level of containers at a time, which took 61 ms for that buffer on a
busy machine. The rest is the price of that fix: a set can appear anywhere in any pass, and must be
settled in that pass on every worker.

**Test.** None, since no test is timed.

**Cost.** About 0.6 microseconds for each small container, in each step. A buffer that is kept in
arrays costs nothing.

**Other ways.** Searching only when the state is compared would leave a new set with its history
until then, and a restore in between would change its order.
