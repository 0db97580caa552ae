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

## On a loaded machine

The case still failed there, with 7 views in 93 s. On two cores with four busy loops, even the first attempt never ended.

**Cause.** An agent kept the plan and the bookkeeping of every finished reduction until the step's end. Python's full collections walked them all, for up
to 1.25 s of processor time at 50,000 keys, and freeing them took 0.6 s. Each retry met the same silence with the same time-out.

**Fix.** A finished reduction leaves only its result, and an agent makes its full collections only between attempts. And a machine that was taken for silent and returns gets twice as long, until a step passes.
So no work in an agent can fail every attempt, whatever it is.

**Tests.** `test_a_finished_reduction_leaves_no_work_for_the_collector_or_the_steps_end`, and
`test_a_machine_that_was_only_busy_gets_twice_as_long_until_a_step_passes`.

To hand a worker its results, to begin a retry and to end the step still take one turn each, of 0.3 to 1 s of processor time at 50,000 keys.
On the two crowded cores, the case now commits after one retry and no machine is taken for silent.

**Cost.** A machine that pauses and then dies within one step is replaced after two time-outs.
