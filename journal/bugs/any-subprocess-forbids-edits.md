# After any subprocess, an edit stopped the job

**Found by.** An independent test of the fixes to the loop's end and the program's files. It was in
no release.

**How it showed.** A loop that had once run another program exited 2 when it later imported a module
that had been edited.

**Cause.** Any change after that start counted as possibly the other program's work.

**Fix.** Only a change between that start and the worker's next vote does.

**Test.** `test_a_tool_that_ran_steps_before_an_edit_is_not_suspected`, in
`tests/worker/test_as_launched.py`.

**Cost.** A tool that runs in the background for several steps, and then writes over a module of the
launch, is taken for an edit, so the launch's copy runs.

**What is left.** The case that showed it still exits 2, since it edits in the very pass that ran the
other program. There an edit and that program's work look alike, so the job names the file, and the
manual now says so.
`test_an_edit_in_the_pass_that_ran_a_tool_does_not_stop_the_job`, in `tests/open/test_remainders.py`,
is an expected failure.
