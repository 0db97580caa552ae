# A refused credential was taken for a lack of checkpoints

**Found by** an independent test of the ledger and the disks.

**How it showed.** A store began to answer 403, and the only worker was killed. The job replayed from step 0
beside sound checkpoints. With no kill, it ran on and saved nothing.

**Cause.** Every error in listing a store was turned into an empty list.

**Fix.** [A listing that fails is an error](listing-error-kills-agents.md), so the recovery waits. The leader writes
to the store every second, and a refusal there halts the job with exit 1, the URL and the cause.

**Test.** `test_a_credential_that_is_refused_in_a_running_job_stops_it`, in `tests/stores/test_tenancy.py`.

**Cost.** A store that answers 403 by mistake, even once, now stops the job. The same command resumes it.
