# A machine that returns makes the replay at the end run twice

**Found by** `test_a_worker_that_is_replaced_after_a_shrink`, whose ledger showed both replays. No release had it.

**Cause.** A job that faults had shrunk to one worker replayed at its end. The lost machine came back meanwhile, and the resize ended the view
just before the last state was compared. The job now had two workers, of which one was a copy, so the last pass was unmatched and every step ran again.

**Fix.** No planned change of machines is made while only that replay is missing.

**Test.** `test_a_machine_that_returns_during_the_replay_at_the_end_causes_no_second_one`.
