# One hang got a sound machine turned away, and an older machine's hang came back

**Found by** reading [the fix for hung newcomers](hung-newcomer-stalls-pool.md), which caused the first. Both were shown in the simulator only.

**How it showed.** A corpus hung, and came back just as the waiting machine was left out. The others then ended the step, so that machine was turned away.
And outside a pool, a job grew back to a machine that always hangs, and stood still each time.

**Cause.** One hang was taken for proof, and none was remembered.

**Fix.** A machine is judged at its second hang in a row. One that cannot be turned away becomes the last spare to be used.

**Tests.** The last two in `tests/simulation/test_hung_machine_stories.py`.

**Cost.** A machine that really hangs stalls the job once more.
