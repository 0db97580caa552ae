# A job that had shrunk under `balance` waited for its full size after a restart

**Found by** an independent test of resizes.

**How it showed.** One of two machines was lost for good, and the job went on. The other's agent was restarted, and the job waited for ever.

**Cause and fix.** Those of [pending-resize-blocks-recovery](pending-resize-blocks-recovery.md): a job that has lost every member now recovers
on as many machines as it last had.

**Test.** `test_a_job_that_has_shrunk_under_balance_recovers_at_that_size`.

**Cost.** None.
