# A caught Ctrl-C finished the job

**Found by.** An independent test of the Python interface.

**How it showed.** Under plain `python`, with `except KeyboardInterrupt` around the loop, Ctrl-C in
a pass gave "finished after 10 steps" and a checkpoint with half an update. The same command then
exited 4.

**Cause.** A caught exception passed for a `break`.

**Fix.** The program's `except` block runs, and the end of the `with` then raises `SystemExit(130)`.
The job stays unfinished. `../loop-end.md` has the design, and the options that lost.

**Test.** `test_a_signal_under_plain_python_leaves_a_job_that_resumes`, in
`tests/interface/test_leaving.py`.

**Cost.** Code after the `with` no longer runs after a Ctrl-C that was caught inside it.
