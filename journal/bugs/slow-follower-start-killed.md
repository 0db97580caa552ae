# Under `balance`, a worker that was slow to start was killed

**Found by** following up a report of workers that were killed after three deadlines.

**Cause.** A rank that has yet to call `join` gets 10 s more with each deadline. The follower's own watch over its workers left that out.

**Fix.** Both use one function. It costs 20 s more before a follower's wedged worker is replaced.

**Test.** `test_a_follower_has_as_long_to_start_as_a_rank_that_is_awaited`.
