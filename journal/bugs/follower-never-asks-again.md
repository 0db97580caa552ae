# A follower does not repeat a lost request

**Found by** `test_no_step_waits_for_a_time_out[hung worker-1]`, once other messages had moved its timing. It was first blamed on `../matched-passes.md`, wrongly.

**How it showed.** A worker woke after 8 s, and its machine stayed at step 25 for 15 s more.

**Cause.** The request for step 25 reached its supplier 0.1 ms before the new view, which drops all requests. The follower asks again after a silence,
but each later step's results ended the silence, until it had fetched the 32 that it may hold.

**Fix.** Only the step that it needs ends the silence.

**Test.** `test_a_follower_repeats_a_lost_request_though_later_results_keep_coming`.
