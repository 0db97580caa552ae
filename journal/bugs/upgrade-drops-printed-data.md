# An upgrade dropped totals that are only printed

**Found by** an independent test of carried data.

**How it showed.** A short job of 0.4.0 printed 310 for 600 after its resume.

**Cause.** 0.4.0 had marked the name as harmless, and such names no longer led to a replay.

**Fix.** A job of under a minute replays from its first step if its last check names any unsaved data, harmless or not.

**Test.** `test_a_short_run_rebuilds_a_count_that_it_only_prints`, and the reproduction.
