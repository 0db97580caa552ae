# The retry of a step with many keys never ended

**Found by** an independent test of the data path and the guards.

**How it showed.** After one change of leader, each retry of 50,000 gathers ended in "went silent".

**Cause.** A retry contributed everything again in one turn of the agent's loop, so no heartbeat left.

**Fix.** Such work goes through a `Backlog`, 128 tasks in a turn: a retry's contributions, the keys
of a pack that is taken apart, and the messages that came early. Results go to a worker 1,024 in a turn.

**Test.** `test_a_retry_takes_many_turns_and_votes_stay_small` in `tests/faults/test_thousands_of_keys.py`.

**Cost.** None for a step of few keys, whose tasks still run at once.

**Other ways.** The first attempt held. Sending heartbeats from inside the long turn would have
left the agent deaf to the leader and its peers.
