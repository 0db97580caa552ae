# A checkpoint that only a follower asked for was dropped

**Found by** an independent test of the checkpoints and their names.

**How it showed.** Under `balance`, rank 0 alone validated and then called `job.checkpoint("best")`. The validation made its machine a
follower. The job exited 0 with no such checkpoint, where without `balance` it exits 2 and names the mistake.

**Cause.** Names were compared only in votes. A follower was sent what the others' pass had done to the layers, and nothing else.

**Fix.** One function, `compare_passes`, now compares what two passes must have in common. Votes, followers and a worker that follows
alone all use it, and a step's results come with the names as well as the layers.

**Test.** `test_a_checkpoint_that_only_a_follower_asks_for_is_refused`, on one machine and on two.

**Cost.** A few bytes for each step that a follower fetches.
