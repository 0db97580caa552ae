# A pass that hung in a survivor's replay missed no deadline

**Found by** an independent test of the leader. 0.5.0 has it too.

**How it showed.** Three of four workers died, and the new rank 0 hung in a replayed pass. It was replaced only by the rule for silence, after 30 deadlines.

**A wrong guess.** `_all_in_a_pass` was blamed, for comparing counts and not sets. But a rank in a pass always has a state, so equal counts are equal sets.

**Cause.** `monitor._without_waits` excused every rank while any was in a pass, so that the survivor's wait would make none late.

**The fix.** Nothing is excused once a rank that replays waits, and all that are busy are in a pass. Ranks that are busy in a step stay excused, since one of them also has the survivor's slots, and may rightly take twice as long.

**Tests.** `test_a_pass_that_hangs_in_the_replay_for_a_survivor_misses_its_deadline` in `tests/simulation/test_survivor_stories.py`, and `tests/faults/test_hung_replays.py`.
