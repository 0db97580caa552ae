# A leader behind a wrong MTU holds a job (open)

**Found by** the last independent fault check. 0.5.0 has it too.

**How it shows.** After earlier faults, the leader's host gets only frames of up to 1,000 bytes. No step came in 80 s, in 3 runs of 4. Whether that ends is not known.

**Cause,** from the logs. That host still wins elections, and drops the sound machines. The others lead for less than the ten time-outs that would find it deaf.

**Why it is open.** It is what [this fix](machine-behind-a-wrong-mtu-holds-a-pool.md) has left. No other was tried, and it has no test.
