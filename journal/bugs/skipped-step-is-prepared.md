# `--skip` did not keep a bad record from `prepare`

**Found by.** an independent test of the operator's tools.

**How it showed.** A fork that skipped a step whose record hangs `prepare` hung a step or two later.

**Cause.** Workers looked ahead by step number, and were not told which steps are skipped.

**Fix.** The leader sends the skipped runs with `Admit`. The feed's read-ahead and the preparers
both step over them.

**Test.** `test_a_fork_prepares_no_step_that_it_skips` in `tests/interface/test_reading.py`, and
`test_no_record_of_a_skipped_step_is_read_ahead`, in `tests/data/test_second_source.py`.

**Cost.** The runs travel in every directive, at a few bytes each.
