# `load_state` on a host that had crashed gave an early model

**Found by** an independent test of the operator's tools.

**How it showed.** With no shared folder, the first host died at step 10, and a spare finished the job's 200 steps.
On that host, `load_state` gave step 4 as the newest and as "best".

**Cause.** Readers refused a ledger only if the host had been told of a longer one, and a killed launcher is told
nothing.

**Fix.** If the folder has a minority of the ledgers, no launcher attends it and its history has no halt,
`load_state` gives a state only by its step. The message lists the steps and the names.

**Test.** `test_a_host_that_died_in_the_job_gives_a_state_only_by_its_step`, in `tests/launcher/test_histories.py`.

**Cost.** After all hosts were killed, the newest state must be asked for by its number, or after a resume.
