# The leader chose the next machines at every tick, in quadratic time

**How it showed.** With a departure every 5 s, a simulated leader's ticks took 56 ms a second at 250 machines, and 409 at 1,000.

**Cause.** `Term.prepare_next_view` ran at each tick while anyone left or was invited. It, the search for heirs, the seating and the sharded job's check of memory each searched a list for each machine.

**The fix.** Sets and indexes: at 1,000 machines, from between 2.3 and 10.3 million lines and comparisons to between 70,000 and 198,000. The choice is kept until an agent comes, goes or has notice, or for one heartbeat.
To list all that it depends on would be fragile. A roll call chooses for itself, so a stale choice costs only that heartbeat.

**Test.** `tests/protocol/test_leader_work.py` counts comparisons as well as lines, since a search of a tuple runs no line.
