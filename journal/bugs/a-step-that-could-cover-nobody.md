# A pool that was down to one trusted machine never ended its step

**Found by** the story of overdue checkpoints, when another change gave its seed another course. Ten simulated machines lose one each second there.

**How it showed.** Step 9 was begun over 30 times in 34 s, each time in a new view, and was never committed.

**Cause.** A view must keep the pool's least at work. With one trusted machine left, the last newcomer could not be made a follower, so the leader recalled all of them and marked the step as needing every rank.
That mark lasts for the step, and allows no cover. So each loss took a time-out and a view, and the next loss came sooner than the step could end.

**Fix.** The machines that stay at work are those that can enter at once: they wait in `join`, or already have the step's state. The others follow, and the step can cover as usual.
To keep only those in `join` did not help, since most had been given the state already.

**Test.** `test_so_does_the_loss_of_a_tenth_of_the_pool_in_each_step[0-0]` failed with 9 steps, for more than 20. After the fix it made 20, and passed once entrants that had got their state in a pause were given more slots.
