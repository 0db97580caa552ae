# A pass that hangs on one machine fails a pool (open)

**Found by** the last independent fault check. 0.5.0 has it too.

**How it shows.** The loop carries data, and rank 0's pass hangs on one machine, as on a stuck mount. After 63 deadlines all hosts exit 1, though there is a spare.

**Cause,** from reading. A pass never counts against a machine, and the replay for the carried data meets it on the same one.

**Why it is open.** No fix was tried, and it has no test.
