# Covering a late machine cancelled the checkpoint

**Found by.** An independent test, on real processes.

**How it showed.** Under `balance`, one rank was late every 25 steps and a write took 3 s. No
checkpoint but the first was recorded in 386 steps. Each file was written and then deleted.

**Cause.** A cover begins a new view, and every view's end dropped the checkpoint that was being
written.

**Fix.** A checkpoint whose step is committed, and on whose state all ranks have agreed, outlasts
the view. Its writers' answers count while they are members. Only one of the current step still
calls followers back.

**Test.** `test_a_slow_write_outlasts_the_view_that_covers_a_late_machine`, in
`tests/simulation/test_checkpoint_stories.py`.

**Cost.** None. A new leader still begins the checkpoint again.
