# `--until` saved a state that the job never had

**Found by.** An independent test of the bugs that the journal and the manual had listed.

**How it showed.** With a state of 32 MiB and an edited decay, `--until 10` on a job at step 30
saved an average of 1189.0 for 469.8, and `verify` passed it.

**Cause.** The job closed at that step whether or not the ledger had a state for it. The average fed
no result.

**Fix.** The checkpoint is held back until the replay has gone on to a recorded state that matches.
With none ahead, an edited program is refused. See `../rebuilt-states.md`.

**Test.** `test_until_saves_only_the_state_that_the_job_had` and
`test_past_the_last_recorded_state_only_the_jobs_own_program_is_trusted`, in
`tests/postmortem/test_rebuilt_states.py`.

**Cost.** Up to about 64 more steps are replayed, with their passes.
