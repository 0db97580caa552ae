# A handler of SIGTERM finished the job

**Found by.** An independent test of suspected bugs in the core.

**How it showed.** With `signal.signal(SIGTERM, lambda *_: sys.exit(0))`, a scheduler's signal gave
"finished after 9 steps" of 40 and exit 0. A handler that set a flag for a `break` did the same.

**Cause.** The program's handler replaced the one by which workers ignore SIGTERM, and any
`sys.exit(0)` or `break` counted as the job's end.

**Fix.** Under a launcher, the program's handler is held back until the job has saved its
checkpoint, and is then called. A loop that is left after any stopping signal that the program did
see is a stop. `../loop-end.md` has the design, and the options that lost.
The leader also takes a `break` for a stop while one is being asked for.

**Test.** `test_a_break_while_a_stop_is_asked_for_is_that_stop`,
`test_a_handler_of_sigterm_runs_after_the_checkpoint`,
`test_a_break_after_a_signal_to_the_workers_is_a_stop` and
`test_a_signal_under_plain_python_leaves_a_job_that_resumes`, in `tests/interface/test_leaving.py`.

**Cost.** Two descriptors in each worker, and a `read` in each step. A SIGTERM that goes to a worker
alone, while it is in the loop, no longer reaches the program's handler. A stop by another signal
saves no checkpoint, so its resume replays.
