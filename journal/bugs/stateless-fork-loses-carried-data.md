# A fork of a job without state begins without its carried data

This bug is open. It was noted as a limit of a fix, and then reproduced on real processes.

## How it showed

A job with `state=None` counted its 12 steps in an array. Its fork at step 6 ended with a count of
6, and exit 0.

## The cause

`check_fork` refuses a fork whose parent carried data, but exempts every job without state.

## The test

`test_a_fork_of_a_job_without_state_keeps_its_carried_data_or_is_refused` in
`tests/open/test_gaps.py`.
