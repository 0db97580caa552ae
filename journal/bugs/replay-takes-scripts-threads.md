# `replay` took the script's `OMP_NUM_THREADS` for `--threads`

**Found by.** An independent test of the operator's tools.

**How it showed.** A job ran with `--threads 2`, and its script set the variable to 1 after its
imports. `replay` used one thread, and exited 4.

**Cause.** The ledger recorded the variable as it was at `join`.

**Fix.** It records the value that the process was started with.

**Test.** `test_a_replay_has_the_command_and_the_threads_that_the_job_began_with`, in
`tests/worker/test_as_launched.py`.

**Cost.** None. A ledger of an earlier release keeps the value that it has.
