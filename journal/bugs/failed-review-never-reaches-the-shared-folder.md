# A review that failed in a run's first step was forgotten

**Found by** an independent test of audits in pools. 0.5.0 has it too.

**How it showed.** A resume with `--audit 1` caught a machine in its first step, and the review proved an earlier step wrong. But `verify` of the shared folder exited 0, and the pool's next resume finished with the wrong model.

**Cause.** The shared history takes nothing from a run that has made no progress, and a finding was not progress. [The repeated doubt](pool-repeats-doubt-for-ever.md) had the same root.

**Fix.** A finding and a tie count as progress, so they and the halt after them are shared.

**Cost.** None measured.

**Test.** `test_a_review_that_failed_before_a_runs_first_commit_stops_a_start_on_empty_disks`, which failed before. The script that showed it passes. No test has a tie at that moment.
