# `status` called a running pool interrupted, and nothing said that a pool needs `resume`

**Found by** independent tests of pools, as leads.

**Cause.** The shared folder's copy cannot show whether the job runs, and `status` said so only in a second line, which
also dated the copy wrongly. The advice to resume was given only after a stop or a failure.

**Fix.** The state's line reads "running or interrupted". `fork`, the runbook and a machine of a finished pool name `samestep resume`.
In JSON the state is still `interrupted`. A machine that finds its pool finished still exits 0, or a scheduler would restart it for ever.

**Test.** None: only words changed.
