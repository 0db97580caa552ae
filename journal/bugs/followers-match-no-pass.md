# An unsharded pool replayed 8 steps when one machine left

**Found by** [the bad hour](../churn.md), and seen again at the same seed, with 9.

**Cause.** No state is recorded while a machine follows, so the mark of matched passes stood still. A newcomer's state was then later than the mark, and its passes counted for nothing.
When one of the two old workers left, the other was a lone survivor. Two other bugs made that likely and long: [the pool had stopped growing](pool-stops-growing-under-churn.md), and a checkpoint was of no use until a later state had been recorded.

**Fix.** While a follower's state is later than the mark, the contributors compare their states, and a `Matched` entry moves the mark. That costs about two digests for each newcomer.
The entry holds the state, and a replay must come to it. Otherwise a replay's pass below the mark might be compared with nothing.

**What remains, by design.** If all but one of the old workers go before any step has ended with the newcomers, the job replays.

**Tests.** `test_a_follower_can_match_the_passes_of_the_last_old_worker` and `test_a_replay_must_come_to_the_state_that_was_matched_without_a_follower`.
