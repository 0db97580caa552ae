# A timer on an object is taken for carried data

This bug is open. It was noted as a limit of a fix, and then reproduced on real processes.

## How it showed

Each pass printed the time since `timer.last`, and set it again. A fork of the job exited 2, naming
`timer.last`, though training does not depend on it. The same check guards the resume of a job too
long to replay, which the test does not run. `--recover lossy` is the way past it.

## The cause

The proof that a value is only a clock's reading, or only printed, covers a function's variables and
no attributes.

## The test

`test_a_timer_on_an_object_is_not_taken_for_carried_data` in `tests/open/test_gaps.py`.
