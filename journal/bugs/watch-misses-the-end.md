# `status --watch --coordinators` missed the end of a job, and never returned

**Found by** an independent test of the operator's tools.

**How it showed.** Under `run` it printed `running`, and then `unavailable` until it was killed, in 8 runs of 8.

**Cause.** Clients learned of a halt only by polling, over a new connection each time, and coordinators exit soon after one.

**Fix.** Each connection of a client begins with a request `AT_THE_END`, which the leader answers as it halts the job. The
answer waits in the socket for as long as the client is held up. `--watch`, `stop` and the launchers keep their connections.

**Not chosen.** Keeping the coordinators for longer, which slows every run and loses to a longer stall. Last words from
each coordinator as it exits: one that was cut off may hold a halt from which the job has resumed.

**Test.** `test_a_watch_by_addresses_ends_with_the_job`, in `tests/launcher/test_ends.py`.

**Cost.** One report to each client at a halt. A job that is killed has no halt, so a watch by addresses waits for its return.
