# A follower was given a checkpoint's snapshot, which has no carried data

**How it showed.** A test of donors on real processes replayed once where it should not have. No value was wrong, since the next votes compare a copy's data.

**Cause.** A supplier did not ask for a snapshot while one was being made, and served that one. If a checkpoint had asked for it, it lacked the ranks' common data.

**Fix.** In a job with such data, a supplier serves only a snapshot that was asked for with them, and otherwise asks again. An entrant's donor asks for them in any case, so one snapshot serves both.

**Test.** `test_a_follower_is_not_given_a_checkpoints_copy_which_lacks_the_carried_data`, which replayed without the fix.
