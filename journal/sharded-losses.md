# What a fault costs the running step of a sharded job

## A dead holder is not waited for

A killed machine's connections close, which ends the attempt at once. But the roll call then waited the whole time-out of 10 s for its answer.
Now a member is given up after two missed heartbeats if a peer's connection to it has failed, and the others have every piece (`leader/recovery/dead_holders.py`).
A stall closes no connection, so a machine that is only silent still gets its time-out. So does one that vanishes with its network.
