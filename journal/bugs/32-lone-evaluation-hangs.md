# A rank that was paused in its own evaluation held the job

**Found by** an independent test of the bugs that the journal and the manual had listed.

**How it showed.** Rank 0 alone evaluated, and got SIGSTOP inside the function. The job sat for 40 deadlines with nothing in `status`,
and SIGTERM did not end it.

**Cause.** A worker with an open evaluation was exempt from every deadline, until another rank had the same call's sums.

**Fix.** The deadline of `31-every-rank-hangs` covers ranks that evaluate, and each part that ends restarts it. The pass is run again, so
an evaluation that was only slow still gives its sums.

**Tests.** `test_a_rank_that_is_paused_in_an_evaluation_is_replaced_and_evaluates_again`, and two in `tests/protocol/test_deadlines.py`.

**Cost.** A replay from the last checkpoint, and see `31`. A rank that is paused inside `job.unhurried()` is named in `status`, and waited for as promised.
