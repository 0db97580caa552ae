# A replaced rank 0 woke, and was killed while it wrote over its successor's export

**Found by** an independent test of how programs end.

**How it showed.** Rank 0's machine was paused after the loop, and a spare exported the model. The first woke and opened the
same file, and its agent killed it. The job exited 0, and 80 lines had become 50, or 1.

**Cause.** Nothing can keep a worker that wakes from running on until its agent has heard of its replacement. The kill then
came at once, or after five seconds if the job had ended.

**Fix.** A worker that is past the loop is left to end, for one `--deadline`, and so writes the same bytes. A kill is logged.

**Test.** `test_a_replaced_rank_0_ends_the_export_that_it_has_begun`, in `tests/launcher/test_kept_files.py`.

**Cost.** None. The file is still cut if that machine fails again, or takes longer than a deadline, or than the 35 s that its
launcher waits after the job's end. Only the program can rule that out, by writing under another name and renaming.
